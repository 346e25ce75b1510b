// Package auth makes and loads a cluster's credentials, and tells who a request is from.
package auth

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/reread"
	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// The files that Init writes.
const (
	CAFile         = "ca.pem"      // for clients; public
	CAKeyFile      = "ca.key"      // for issuing again; no node needs it
	NodeFile       = "node.pem"    // all that a node needs
	AdminTokenFile = "admin.token" // for the operator
)

const (
	// peerName is the name by which nodes verify each other, whatever their addresses.
	peerName = "node.lacuna.invalid"
	// adminBlock is the PEM block of NodeFile that holds the hash of the first admin token.
	adminBlock = "LACUNA ADMIN TOKEN HASH"
)

// Credentials are a node's. They follow its NodeFile when that is renewed.
type Credentials struct {
	file *reread.Files[*issued]
}

// issued is the content of a NodeFile.
type issued struct {
	certificate tls.Certificate // the node's, then the CA's
	roots       *x509.CertPool
	adminHash   [32]byte
}

// Load reads NodeFile from a folder.
func Load(dir string) (*Credentials, error) {
	path := filepath.Join(dir, NodeFile)
	var first *issued
	file, err := reread.New(func(contents [][]byte) (*issued, error) {
		c, err := parseCredentials(contents[0])
		if err == nil {
			first = cmp.Or(first, c)
			// Connections made under the first CA stay open, so only a restart can end the trust in it.
			_, err = c.certificate.Leaf.Verify(x509.VerifyOptions{DNSName: peerName, Roots: first.roots})
		}
		if err != nil {
			return nil, fmt.Errorf("%s cannot be used (copy it again, or run lacuna init to renew it; "+
				"another CA takes a restart of all nodes): %w", path, err)
		}
		return c, nil
	}, path)
	if errors.As(err, new(*fs.PathError)) {
		return nil, fmt.Errorf("the credentials folder needs the %s that lacuna init made: %w", NodeFile, err)
	} else if err != nil {
		return nil, err
	}
	return &Credentials{file}, nil
}

// Expiry returns when the node's certificate ends.
func (c *Credentials) Expiry() time.Time { return c.file.Get().certificate.Leaf.NotAfter }

// expiryWarning is how long before its certificate ends a node says so.
const expiryWarning = 60 * 24 * time.Hour

// Trouble returns why a renewed file is not in use, or that the certificate ends soon, or nil.
func (c *Credentials) Trouble() error {
	expiry := c.Expiry()
	if err := c.file.Err(); err != nil || time.Until(expiry) > expiryWarning {
		return err
	}
	return fmt.Errorf("%s expires on %s; run lacuna init again, and hand out the new file",
		NodeFile, expiry.Format(time.DateOnly))
}

func parseCredentials(data []byte) (*issued, error) {
	certificate, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, err
	}
	ca, err := x509.ParseCertificate(certificate.Certificate[len(certificate.Certificate)-1])
	if err != nil {
		return nil, err
	}
	c := &issued{certificate: certificate, roots: x509.NewCertPool()}
	c.roots.AddCert(ca)
	for block, rest := pem.Decode(data); block != nil; block, rest = pem.Decode(rest) {
		if block.Type == adminBlock && len(block.Bytes) == len(c.adminHash) {
			c.adminHash = [32]byte(block.Bytes)
			return c, nil
		}
	}
	return nil, errors.New("it lacks the hash of the admin token")
}

// PeerTLS returns the settings for both ends of a connection between nodes. Each end must show a
// node certificate of this cluster.
func (c *Credentials) PeerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetCertificate:       c.serverCertificate,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.serverCertificate(nil) },
		RootCAs:              c.file.Get().roots,
		ServerName:           peerName,
		ClientCAs:            c.file.Get().roots,
		ClientAuth:           tls.RequireAndVerifyClientCert,
	}
}

// ServerTLS returns the settings for serving clients.
func (c *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: c.serverCertificate}
}

func (c *Credentials) serverCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &c.file.Get().certificate, nil
}

// FirstAdmin returns the token of AdminTokenFile, for the inventory.
func (c *Credentials) FirstAdmin() *inventory.Token {
	hash := c.file.Get().adminHash
	return &inventory.Token{Name: fmt.Sprintf("init-%x", hash[:4]), Hash: hash, Role: inventory.Admin}
}
