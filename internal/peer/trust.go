package peer

import (
	"errors"
	"net"
)

var errDistrusted = errors.New("the connection was made under a CA that is no longer trusted")

// trusted is a connection that ends once a CA is dropped. TLS checks a certificate only in the handshake, so
// whoever has a key of the old CA could otherwise stay for good. Nodes simply connect again.
type trusted struct {
	net.Conn
	dropped func() uint64
	before  uint64
}

// whileTrusted takes a connection whose TLS handshake has yet to begin.
func (t *Transport) whileTrusted(c net.Conn) net.Conn {
	if t.cfg.DroppedCAs == nil {
		return c
	}
	return &trusted{c, t.cfg.DroppedCAs, t.cfg.DroppedCAs()}
}

func (c *trusted) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.dropped() != c.before {
		return 0, errDistrusted
	}
	return n, err
}
