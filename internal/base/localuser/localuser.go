// Package localuser tells whose program is at the other end of a loopback connection.
package localuser

import (
	"net"
	"os"
)

// IsOther tells whether the other end of a connection may belong to a user who is neither this process's nor root.
// It is false where the system does not tell.
func IsOther(local, remote net.Addr) bool { return isOtherThan(os.Geteuid(), local, remote) }

func isOtherThan(user int, local, remote net.Addr) bool {
	near, _ := local.(*net.TCPAddr)
	far, _ := remote.(*net.TCPAddr)
	if near == nil || far == nil {
		return false
	}
	owner, err := ownerOf(far.AddrPort(), near.AddrPort())
	if err != nil { // its program has closed it, unless no socket can be looked up at all
		return canTell()
	}
	return owner != user && owner != 0
}

// Listener closes the connections of other users.
type Listener struct{ net.Listener }

// Accept returns the next connection of this process's user, or of root.
func (l Listener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil || !IsOther(c.LocalAddr(), c.RemoteAddr()) {
			return c, err
		}
		_ = c.Close() // nothing was sent
	}
}
