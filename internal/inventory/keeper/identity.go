package keeper

import (
	"bytes"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

const identityFormat = 1

// identity says whose disk this is. Its file is sealed.
type identity struct {
	Format int    `json:"format"`
	Node   string `json:"node"`
	// Disk is drawn when the folder is first used.
	Disk    string `json:"disk"`
	Cluster string `json:"cluster,omitempty"`
	// MemberAt is a revision at which the node was a member.
	MemberAt uint64 `json:"member_at,omitempty"`
}

func randomID() string { return strings.ToLower(rand.Text()[:16]) }

func identityPath(dir string) string { return filepath.Join(dir, "identity") }

func loadIdentity(disk vfs.FS, dir, node string, log *slog.Logger) (*identity, error) {
	path, id := identityPath(dir), new(identity)
	switch err := readSealed(disk, path, id); {
	case errors.Is(err, fs.ErrNotExist):
		return newIdentity(disk, dir, node)
	case errors.Is(err, errDamaged):
		if err := setIdentityAside(disk, path, node); err != nil {
			return nil, err
		}
		log.Warn("the node's identity is damaged; writing a new one", "moved_to", path+".damaged")
		return newIdentity(disk, dir, node)
	case err != nil:
		return nil, err
	case id.Format != identityFormat:
		return nil, fmt.Errorf("%s: %w", path, inventory.ErrNewerFormat)
	case id.Node != node:
		return nil, fmt.Errorf("%s belongs to node %q, not %q; correct --name or --data", dir, id.Node, node)
	}
	return id, nil
}

// newIdentity is safe in a folder that has data: the ledger names the cluster too, and a new disk id
// only costs the node its standing as a founder.
func newIdentity(disk vfs.FS, dir, node string) (*identity, error) {
	id := &identity{Format: identityFormat, Node: node, Disk: randomID()}
	if err := disk.MkdirAll(dir); err != nil {
		return nil, err
	}
	return id, id.save(disk, dir)
}

var nodeField = regexp.MustCompile(`"node":"([^"]*)","disk"`)

// setIdentityAside refuses a damaged file that still names another node, whose shards this one would
// delete. One flipped bit turns n1 into n3, but then the seal fits the file with the right name put back.
func setIdentityAside(disk vfs.FS, path, node string) error {
	data, err := vfs.ReadFile(disk, path)
	if err != nil {
		return err
	}
	line, sum, _ := bytes.Cut(data, []byte("\n"))
	if at := nodeField.FindSubmatchIndex(line); at != nil {
		named, mended := string(line[at[2]:at[3]]), slices.Concat(line[:at[2]], []byte(node), line[at[3]:])
		if named != node && placement.CheckNodeName(named) == nil && !bytes.Equal(seal(mended), sum) {
			return fmt.Errorf("%s is damaged, and seems to belong to node %q, not %q; correct --name or --data, "+
				"or remove that file if the folder is this node's", path, named, node)
		}
	}
	return disk.Rename(path, path+".damaged")
}

func (id *identity) save(disk vfs.FS, dir string) error {
	return writeSealed(disk, identityPath(dir), id)
}

// removedBy reports whether absence from a snapshot means that the node was removed.
func (id *identity) removedBy(s *inventory.Snapshot) bool {
	return id.MemberAt > 0 && s.Revision > id.MemberAt
}

// remember saves an amended identity, if it differs.
func (k *Keeper) remember(amend func(*identity)) error {
	id := *k.identity.Load()
	if amend(&id); id == *k.identity.Load() {
		return nil
	}
	if err := id.save(k.cfg.FS, k.cfg.Dir); err != nil {
		return err
	}
	k.identity.Store(&id)
	return nil
}
