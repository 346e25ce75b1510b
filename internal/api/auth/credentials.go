// Package auth makes and loads a cluster's credentials, and tells who a request is from.
package auth

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/reread"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// The files that Init writes.
const (
	CAFile         = "ca.pem"      // for clients; public
	CAKeyFile      = "ca.key"      // for issuing again; no node needs it
	NodeFile       = "node.pem"    // all that a node needs
	AdminTokenFile = "admin.token" // for the operator
	nodesFolder    = "nodes"       // has a folder for each node with a NodeFile of its own
)

const (
	// peerName is the name by which nodes verify each other, whatever their addresses.
	peerName = "node.lacuna.invalid"
	// adminBlock is the PEM block of NodeFile that holds the hash of the first admin token.
	adminBlock = "LACUNA ADMIN TOKEN HASH"
	// While the CA is being changed, one of these blocks holds the one that is trusted but does not sign.
	nextBlock, previousBlock = "LACUNA NEXT CA", "LACUNA PREVIOUS CA"
)

// Credentials are a node's. They follow its NodeFile when that is renewed.
type Credentials struct {
	file    *reread.Files[*issued]
	dropped atomic.Uint64
	node    atomic.Pointer[string]          // that uses them
	public  *reread.Files[*tls.Certificate] // mostly nil
}

// issued is the content of a NodeFile.
type issued struct {
	certificate tls.Certificate     // the node's, then the CA's
	authorities []*x509.Certificate // that CA, and during a change the other one
	roots       *x509.CertPool      // of those
	switched    bool                // the other one is the older
	adminHash   [32]byte
}

// Load reads NodeFile from a folder.
func Load(dir string) (*Credentials, error) {
	c, path := new(Credentials), filepath.Join(dir, NodeFile)
	var last *issued
	var err error
	c.file, err = reread.New(func(contents [][]byte) (*issued, error) {
		next, err := parseCredentials(contents[0])
		if err != nil {
			return nil, fmt.Errorf("%s cannot be used (copy it again, or run lacuna init to renew it): %w", path, err)
		}
		// Another cluster's file, copied here by mistake, would cut the node off.
		if last != nil && !slices.ContainsFunc(last.authorities, next.trusts) {
			return nil, fmt.Errorf("%s is not used, since it shares no CA with the file before; "+
				"if it is the right one, restart the node", path)
		}
		if last != nil && last.holder() != "" && last.holder() != next.holder() {
			return nil, fmt.Errorf("%s is not used, since it is not that of node %s; copy the right one", path, last.holder())
		}
		if name := c.node.Load(); name != nil {
			if err := next.checkHolder(*name); err != nil {
				return nil, err
			}
		}
		dropped := func(ca *x509.Certificate) bool { return !next.trusts(ca) }
		if last != nil && slices.ContainsFunc(last.authorities, dropped) {
			c.dropped.Add(1)
		}
		last = next
		return next, nil
	}, path)
	if errors.As(err, new(*fs.PathError)) {
		return nil, fmt.Errorf("the credentials folder needs the %s that lacuna init made for this node: %w", NodeFile, err)
	} else if err != nil {
		return nil, err
	}
	return c, nil
}

func (i *issued) trusts(ca *x509.Certificate) bool {
	return slices.ContainsFunc(i.authorities, ca.Equal)
}

// DroppedCAs returns how often a CA has lost the node's trust. It does not look at the file, so it is quick.
func (c *Credentials) DroppedCAs() uint64 { return c.dropped.Load() }

// Holder returns the one node that may show a certificate, or "" if it is shared.
func (*Credentials) Holder(leaf *x509.Certificate) string { return holderOf(leaf) }

func holderOf(leaf *x509.Certificate) string {
	return strings.TrimSpace(strings.TrimPrefix(leaf.Subject.CommonName, wire.NodeSubject("")))
}

func (i *issued) holder() string { return holderOf(i.certificate.Leaf) }

func (i *issued) checkHolder(node string) error {
	if i.holder() != "" && i.holder() != node {
		return fmt.Errorf("this %s is that of node %s; give node %s its own, which lacuna init --node %[3]s makes", NodeFile, i.holder(), node)
	}
	return nil
}

// CheckHolder refuses another node's file, now and when it is renewed.
func (c *Credentials) CheckHolder(node string) error {
	c.node.Store(&node)
	return c.file.Get().checkHolder(node)
}

// Key tells whether the node's key is its own.
func (c *Credentials) Key() placement.Key {
	if c.file.Get().holder() == "" {
		return placement.SharedKey
	}
	return placement.OwnKey
}

// Expiry returns when the node's certificate ends, or its CA's if that is earlier.
func (c *Credentials) Expiry() time.Time {
	i := c.file.Get()
	return slices.MinFunc([]time.Time{i.certificate.Leaf.NotAfter, i.authorities[0].NotAfter}, time.Time.Compare)
}

// Expired returns an error that names the mend if the node's certificate, or its CA, has ended by some time.
func (c *Credentials) Expired(now time.Time) error {
	ca, expiry := c.file.Get().authorities[0], c.Expiry()
	switch {
	case now.After(ca.NotAfter):
		return fmt.Errorf("the CA expired on %s; replace it with lacuna init --change-ca", ca.NotAfter.Format(time.DateOnly))
	case now.After(expiry):
		return fmt.Errorf("%s expired on %s; run lacuna init again, and hand out the new file", NodeFile, expiry.Format(time.DateOnly))
	}
	return nil
}

// expiryWarning is how long before its certificate ends a node says so.
const expiryWarning = 60 * 24 * time.Hour

// Trouble returns what the operator has to do about the credentials at some time, or nil.
func (c *Credentials) Trouble(now time.Time) error {
	i, expiry := c.file.Get(), c.Expiry()
	switch ca, err := i.authorities[0], c.file.Err(); {
	case err != nil:
		return err
	case now.After(expiry):
		return c.Expired(now)
	case i.switched:
		return fmt.Errorf("%s is at the step switch; once every node is, run lacuna init --change-ca drop", NodeFile)
	case len(i.authorities) > 1:
		return fmt.Errorf("%s is at the step add; once every node is, and every client has the new %s, "+
			"run lacuna init --change-ca switch", NodeFile, CAFile)
	case ca.NotAfter.Sub(now) <= expiryWarning:
		return fmt.Errorf("the CA expires on %s; run lacuna init --change-ca add", ca.NotAfter.Format(time.DateOnly))
	case expiry.Sub(now) <= expiryWarning:
		return fmt.Errorf("%s expires on %s; run lacuna init again, and hand out the new file",
			NodeFile, expiry.Format(time.DateOnly))
	}
	return c.publicTrouble(now)
}

func parseCredentials(data []byte) (*issued, error) {
	certificate, err := tls.X509KeyPair(data, data)
	if err != nil {
		return nil, err
	}
	c := &issued{certificate: certificate, roots: x509.NewCertPool()}
	encoded := [][]byte{certificate.Certificate[len(certificate.Certificate)-1]}
	if other := cmp.Or(string(findPEM(data, nextBlock)), string(findPEM(data, previousBlock))); other != "" {
		encoded = append(encoded, []byte(other))
	}
	for _, der := range encoded {
		ca, err := x509.ParseCertificate(der)
		if err != nil {
			return nil, err
		}
		c.authorities = append(c.authorities, ca)
		c.roots.AddCert(ca)
	}
	hash := findPEM(data, adminBlock)
	if len(hash) != len(c.adminHash) {
		return nil, errors.New("it lacks the hash of the admin token")
	}
	c.adminHash, c.switched = [32]byte(hash), findPEM(data, previousBlock) != nil
	return c, c.verify(certificate.Leaf)
}

// verify accepts only a node certificate of a trusted CA.
func (i *issued) verify(leaf *x509.Certificate) error {
	_, err := leaf.Verify(x509.VerifyOptions{DNSName: peerName, Roots: i.roots})
	return err
}

// PeerTLS returns the settings for both ends of a connection between nodes. Each end must show a
// node certificate of this cluster.
func (c *Credentials) PeerTLS() *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetCertificate:       c.serverCertificate,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return c.serverCertificate(nil) },
		ServerName:           peerName,
		// The library's own checks take a fixed list of CAs. VerifyConnection makes them with today's.
		InsecureSkipVerify: true,
		ClientAuth:         tls.RequireAnyClientCert,
		VerifyConnection: func(state tls.ConnectionState) error {
			if err := c.file.Get().verify(state.PeerCertificates[0]); err != nil {
				return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
			}
			return nil
		},
	}
}

// ServerTLS returns the settings for serving clients.
func (c *Credentials) ServerTLS() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS12, GetCertificate: c.clientsCertificate}
}

func (c *Credentials) serverCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	return &c.file.Get().certificate, nil
}

// FirstAdmin returns the token of AdminTokenFile, for the inventory.
func (c *Credentials) FirstAdmin() *inventory.Token {
	hash := c.file.Get().adminHash
	return &inventory.Token{Name: fmt.Sprintf("init-%x", hash[:4]), Hash: hash, Role: inventory.Admin}
}
