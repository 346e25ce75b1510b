package auth

import (
	"crypto/tls"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
)

// Step is one of the three steps by which the CA is changed. Each is handed out to everybody before the
// next begins, so nobody is ever shown a certificate that they do not trust yet, or any more.
type Step string

// The steps, in order.
const (
	AddCA    Step = "add"    // a new CA is trusted too
	SwitchCA Step = "switch" // it signs the nodes' certificate
	DropCA   Step = "drop"   // the old one is no longer trusted
)

// These files tell how far a change has come. Each stays until the next step.
const (
	nextCAFile     = "ca.next.key"
	previousCAFile = "ca.previous.pem"
)

// ChangeCA takes a step in a folder of credentials, for which Init must then issue the files. Repeating the
// latest step changes nothing, so one that was interrupted can be run again.
func ChangeCA(dir string, step Step) error {
	path := func(name string) string { return filepath.Join(dir, name) }
	current, err := tls.LoadX509KeyPair(path(CAKeyFile), path(CAKeyFile))
	if err != nil {
		return fmt.Errorf("the CA can be changed only in the folder where lacuna init made it: %w", err)
	}
	added, switched := exists(path(nextCAFile)), exists(path(previousCAFile))
	switch {
	case step == AddCA && switched:
		return errors.New("the last change of the CA is not finished: run lacuna init --change-ca drop first")
	case step == AddCA:
		_, err = keepOrMake(path(nextCAFile), newAuthority)
	case step == SwitchCA && added:
		if err = vfs.WriteFile(vfs.OS, path(previousCAFile), encodePEM("CERTIFICATE", current.Leaf.Raw)); err == nil {
			err = os.Rename(path(nextCAFile), path(CAKeyFile))
		}
	case step == SwitchCA && !switched:
		return errors.New("there is no new CA to switch to: run lacuna init --change-ca add first")
	case step == DropCA && added:
		return errors.New("the old CA still signs the nodes' certificate: run lacuna init --change-ca switch first")
	case step == DropCA:
		err = os.RemoveAll(path(previousCAFile))
	}
	return err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// otherCA returns the certificate of the CA that is trusted but does not sign, as a block for NodeFile,
// or nil if no change is under way.
func otherCA(dir string) (*pem.Block, error) {
	name, kind := nextCAFile, nextBlock
	if !exists(filepath.Join(dir, name)) {
		name, kind = previousCAFile, previousBlock
	}
	data, err := os.ReadFile(filepath.Join(dir, name))
	switch certificate := findPEM(data, "CERTIFICATE"); {
	case errors.Is(err, fs.ErrNotExist):
		return nil, nil
	case err != nil:
		return nil, err
	case certificate != nil:
		return &pem.Block{Type: kind, Bytes: certificate}, nil
	}
	return nil, fmt.Errorf("%s holds no certificate", filepath.Join(dir, name))
}
