package peer

import (
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"time"
)

// Trust says what TLS alone cannot about the peers' certificates.
type Trust interface {
	// DroppedCAs counts the CAs that TLS has stopped trusting. Each rise ends all connections.
	DroppedCAs() uint64
	// Holder returns the one node that may show a certificate, or "" if it is shared.
	Holder(*x509.Certificate) string
}

var errDistrusted = errors.New("the connection was made under a CA that is no longer trusted")

// alertBadCertificate is the text of the alert with which TLS refuses a certificate. Its type is not exported.
const alertBadCertificate = "tls: bad certificate"

// certificateRefusal names the cause and the mend if a dial has failed on either end's certificate, and is nil otherwise.
func certificateRefusal(err error) error {
	alert, isAlert := errors.AsType[*net.OpError](err)
	if isAlert && alert.Op == "remote error" && alert.Err.Error() == alertBadCertificate {
		return refusal("it refuses this node's certificate; check that this node's node.pem has not expired, " +
			"that both are of one CA, and that both clocks are right")
	}
	unverified, isUnverified := errors.AsType[*tls.CertificateVerificationError](err)
	if !isUnverified {
		return nil
	}
	invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](unverified.Err)
	switch {
	case !isInvalid || invalid.Reason != x509.Expired:
		return refusal("its certificate is not that of a node under a CA that this node trusts; " +
			"check its address, and that both have a node.pem from the same lacuna init")
	case time.Now().Before(invalid.Cert.NotBefore):
		return refusal(fmt.Sprintf("its certificate is not valid until %s; check the clocks of this node and of the machine that ran lacuna init",
			invalid.Cert.NotBefore.Format(time.RFC3339)))
	case invalid.Cert.IsCA:
		return refusal(fmt.Sprintf("the CA of its certificate expired on %s; replace it with lacuna init --change-ca", invalid.Cert.NotAfter.Format(time.DateOnly)))
	}
	return refusal(fmt.Sprintf("its certificate expired on %s; run lacuna init again, and hand out the new node.pem",
		invalid.Cert.NotAfter.Format(time.DateOnly)))
}

// trusted is a connection that ends once a CA is dropped, or its key revoked. TLS checks a certificate only in the
// handshake, so whoever has such a key could otherwise stay for good. Nodes simply connect again.
type trusted struct {
	*tls.Conn
	t *Transport
	// dropped and checked are the transport's counts when the connection was last found sound.
	dropped, checked uint64
	// node is the other end, once it has greeted.
	node   string
	ownKey bool
	proved ed25519.PublicKey
}

// whileTrusted takes a connection whose TLS handshake has yet to begin.
func (t *Transport) whileTrusted(c *tls.Conn) net.Conn {
	if t.cfg.Trust == nil {
		return c
	}
	return &trusted{Conn: c, t: t, dropped: t.cfg.Trust.DroppedCAs()}
}

func (c *trusted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.t.cfg.Trust.DroppedCAs() != c.dropped {
		return 0, errDistrusted
	}
	if c.node != "" && c.t.keyChecks.Load() != c.checked {
		if _, err := c.checkKey(); err != nil {
			return 0, err
		}
	}
	return n, err
}

func (c *trusted) checkKey() (revoked bool, err error) {
	checks := c.t.keyChecks.Load()
	if s := c.t.screen.Load(); s != nil {
		if revoked, err = (*s).Certified(c.node, c.ownKey, c.proved); err != nil {
			return revoked, refusal(err.Error())
		}
	}
	c.checked = checks
	return false, nil
}

// certify returns why the other end's certificate does not entitle it to the name in its greeting.
func (t *Transport) certify(socket net.Conn, theirs hello) (revoked bool, _ error) {
	c, secured := socket.(*trusted)
	if !secured {
		return false, nil
	}
	node, holder := theirs.From, t.cfg.Trust.Holder(c.ConnectionState().PeerCertificates[0])
	if node == "" || holder != "" && holder != node {
		return false, refusal(fmt.Sprintf("node %q shows the certificate of node %q; give it its own node.pem", node, holder))
	}
	c.node, c.ownKey = node, holder != ""
	if len(theirs.Key) == ed25519.PublicKeySize && ed25519.Verify(theirs.Key, c.challenge(node), theirs.Proof) {
		c.proved = theirs.Key
	}
	return c.checkKey()
}

// prove signs a greeting, so that it is good for this connection alone.
func (t *Transport) prove(socket net.Conn, ours *hello) error {
	c, secured := socket.(*trusted)
	s := t.screen.Load()
	if !secured || s == nil || (*s).Signer() == nil {
		return nil
	}
	if err := c.Handshake(); err != nil {
		return err
	}
	key := (*s).Signer()
	ours.Key, ours.Proof = key.Public().(ed25519.PublicKey), ed25519.Sign(key, c.challenge(ours.From))
	return nil
}

func (c *trusted) challenge(signer string) []byte {
	state := c.ConnectionState()
	bytes, _ := state.ExportKeyingMaterial("EXPERIMENTAL lacuna peer", []byte(signer), 32) // it cannot fail in TLS 1.3
	return bytes
}

// CheckKeysAgain has each connection put its key to the Screen again, before it delivers anything more.
func (t *Transport) CheckKeysAgain() { t.keyChecks.Add(1) }

// Revoked delivers an error once a peer has said that this node's key is revoked.
func (t *Transport) Revoked() <-chan error { return t.revoked }

func (t *Transport) foundRevoked(err error) error {
	select {
	case t.revoked <- err:
	default:
	}
	return err
}
