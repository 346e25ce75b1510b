package peer

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
)

// Trust says what TLS alone cannot about the peers' certificates.
type Trust interface {
	// DroppedCAs counts the CAs that TLS has stopped trusting. Each rise ends all connections.
	DroppedCAs() uint64
	// Holder returns the one node that may show a certificate, or "" if it is shared.
	Holder(*x509.Certificate) string
}

var errDistrusted = errors.New("the connection was made under a CA that is no longer trusted")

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
		if revoked, err = (*s).Certified(c.node, c.ownKey); err != nil {
			return revoked, refusal(err.Error())
		}
	}
	c.checked = checks
	return false, nil
}

// certify returns why the other end's certificate does not entitle it to the name in its greeting.
func (t *Transport) certify(socket net.Conn, node string) (revoked bool, _ error) {
	c, secured := socket.(*trusted)
	if !secured {
		return false, nil
	}
	holder := t.cfg.Trust.Holder(c.ConnectionState().PeerCertificates[0])
	if node == "" || holder != "" && holder != node {
		return false, refusal(fmt.Sprintf("node %q shows the certificate of node %q; give it its own node.pem", node, holder))
	}
	c.node, c.ownKey = node, holder != ""
	return c.checkKey()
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
