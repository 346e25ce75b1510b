package peer

import (
	"crypto/tls"
	"net"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/socket"
)

// spillConn lets a goroutine that must never wait write to a socket, even through TLS. After begin, what the
// kernel does not take at once is kept for drain.
type spillConn struct {
	net.Conn
	begun atomic.Bool

	mu   sync.Mutex
	rest []byte
	// gathers leaves all to drain.
	gathers bool
}

func newSpillConn(c net.Conn) *spillConn { return &spillConn{Conn: socket.Quiet(c)} }

// beneath returns the one that a connection of the transport was made on.
func beneath(c net.Conn) *spillConn {
	switch c := c.(type) {
	case *trusted:
		return beneath(c.Conn)
	case *tls.Conn:
		return beneath(c.NetConn())
	}
	return c.(*spillConn)
}

func (s *spillConn) begin() { s.begun.Store(true) }

func (s *spillConn) Write(b []byte) (int, error) {
	if !s.begun.Load() {
		return s.Conn.Write(b)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	taken := 0
	if len(s.rest) == 0 && !s.gathers {
		taken = writeAtOnce(s.Conn, b)
	}
	s.rest = append(s.rest, b[taken:]...)
	return len(b), nil
}

// gather keeps all that a function writes, so that drain sends many records of TLS in one system call.
func (s *spillConn) gather(write func() error) error {
	set := func(gathers bool) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.gathers = gathers
	}
	set(true)
	defer set(false)
	return write()
}

func (s *spillConn) pending() bool { return len(s.after(0)) > 0 }

// drain waits until the kernel has taken all. Only one goroutine at a time may call it.
func (s *spillConn) drain() error {
	for rest := s.after(0); len(rest) > 0; rest = s.after(len(rest)) {
		if _, err := s.Conn.Write(rest); err != nil {
			return err
		}
	}
	return nil
}

// after drops some bytes that have been sent, and returns the others.
func (s *spillConn) after(sent int) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rest = append(s.rest[:0], s.rest[sent:]...)
	return s.rest
}
