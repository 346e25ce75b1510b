// Package localuser tells whose program is at the other end of a loopback connection, and keeps other users out.
// Where the system does not tell, every caller passes for this process's user, so a program must [Check] before it listens.
package localuser

import (
	"context"
	"errors"
	"net"
	"os"
	"slices"
	"sync"
)

// nobody owns a socket that its program has closed.
const nobody = -1

var ownID = os.Geteuid()

func callerOn(c net.Conn) int {
	near, _ := c.LocalAddr().(*net.TCPAddr)
	far, _ := c.RemoteAddr().(*net.TCPAddr)
	if near == nil || far == nil {
		return ownID
	}
	owner, err := ownerOf(far.AddrPort(), near.AddrPort())
	switch {
	case err == nil:
		return owner
	case canTell():
		return nobody
	}
	return ownID
}

// Check refuses to go on where users cannot be told apart, unless the names of the guests say "all".
func Check(names []string) error {
	if canTell() || slices.Contains(names, "all") {
		return nil
	}
	return errors.New("this system does not tell which user a connection is from, so every local user would have all rights: " +
		"pass --allow-user all to accept that")
}

type callerKey struct{}

// WithCaller returns the context for the requests of a connection, which [Guests.Refuse] needs.
func WithCaller(ctx context.Context, c net.Conn) context.Context {
	return context.WithValue(ctx, callerKey{}, sync.OnceValue(func() int { return callerOn(c) }))
}

// Refuse tells whether the user who sent a request is kept out, and names that user if so.
func (g Guests) Refuse(ctx context.Context) (name string, refused bool) {
	caller, connected := ctx.Value(callerKey{}).(func() int)
	if g.everyone || !connected || g.admit(caller()) {
		return "", false
	}
	return nameOf(caller()), true
}

// Listener closes the connections of other users.
type Listener struct{ net.Listener }

// Accept returns the next connection of this process's user, or of root.
func (l Listener) Accept() (net.Conn, error) {
	for {
		c, err := l.Listener.Accept()
		if err != nil || (Guests{}).admit(callerOn(c)) {
			return c, err
		}
		_ = c.Close() // nothing was sent
	}
}
