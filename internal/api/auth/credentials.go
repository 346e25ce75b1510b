// Package auth makes and loads a cluster's credentials, and tells who a request is from.
package auth

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"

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

// Credentials are a node's.
type Credentials struct {
	certificate tls.Certificate // the node's, then the CA's
	roots       *x509.CertPool
	adminHash   [32]byte
}

// Load reads NodeFile from a folder.
func Load(dir string) (*Credentials, error) {
	path := filepath.Join(dir, NodeFile)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("the credentials folder needs the %s that lacuna init made: %w", NodeFile, err)
	}
	c, err := parseCredentials(data)
	if err == nil {
		_, err = c.certificate.Leaf.Verify(x509.VerifyOptions{DNSName: peerName, Roots: c.roots})
	}
	if err != nil {
		return nil, fmt.Errorf("%s cannot be used (copy it again, or run lacuna init to renew it): %w", path, err)
	}
	return c, nil
}

func parseCredentials(data []byte) (*Credentials, error) {
	certificate, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, err
	}
	ca, err := x509.ParseCertificate(certificate.Certificate[len(certificate.Certificate)-1])
	if err != nil {
		return nil, err
	}
	c := &Credentials{certificate: certificate, roots: x509.NewCertPool()}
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
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{c.certificate},
		RootCAs:      c.roots,
		ServerName:   peerName,
		ClientCAs:    c.roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
	}
}

// ServerTLS returns the settings for serving clients.
func (c *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{c.certificate}}
}

// FirstAdmin returns the token of AdminTokenFile, for the inventory.
func (c *Credentials) FirstAdmin() *inventory.Token {
	return &inventory.Token{Name: fmt.Sprintf("init-%x", c.adminHash[:4]), Hash: c.adminHash, Role: inventory.Admin}
}
