// Package cork sends many TLS records in one system call. By itself crypto/tls makes one for each 16 KiB, and
// each may wake the reader. journal/answer-cost.md has the measurements.
package cork

import (
	"io"
	"net"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
)

const (
	recordBytes = 16 << 10
	// gatherBytes is the most plain text that is sent at once. It stays in the core's cache.
	gatherBytes = 256 << 10
)

// Conn is a connection to lay TLS on.
type Conn struct {
	net.Conn
	// mu is never held while sending, or closing the TLS connection would wait for a peer that does not read.
	mu       sync.Mutex
	corked   bool
	gathered []byte
}

// NetConn returns the connection underneath, as that of a tls.Conn does.
func (c *Conn) NetConn() net.Conn { return c.Conn }

func (c *Conn) Write(b []byte) (int, error) {
	c.mu.Lock()
	if !c.corked {
		c.mu.Unlock()
		return c.Conn.Write(b)
	}
	defer c.mu.Unlock()
	c.gathered = append(c.gathered, b...)
	return len(b), nil
}

// gather sends together what write causes to be written to c.
func (c *Conn) gather(w io.Writer, b []byte) (int, error) {
	c.mu.Lock()
	c.corked, c.gathered = true, buffers.Get(len(b)+recordBytes)
	c.mu.Unlock()
	n, err := w.Write(b)
	// TLS also writes while it reads, and its records must keep their order. So the cork stays until nothing is left.
	for {
		c.mu.Lock()
		out := c.gathered
		c.corked, c.gathered = len(out) > 0, nil
		c.mu.Unlock()
		if len(out) == 0 {
			return n, err
		}
		if _, failure := c.Conn.Write(out); failure != nil {
			// TLS takes those records for sent, so nothing may follow them.
			n, err = 0, failure
			_ = c.Close()
		}
		buffers.Put(out)
	}
}

// Writer returns a writer to w, whose bytes end up on conn. It gathers records if a [Conn] lies under conn, and
// is w otherwise. Only one goroutine at a time may write to a connection in this way.
func Writer(w io.Writer, conn net.Conn) io.Writer {
	for {
		switch c := conn.(type) {
		case *Conn:
			return writer{w, c}
		case interface{ NetConn() net.Conn }:
			conn = c.NetConn()
		default:
			return w
		}
	}
}

type writer struct {
	to   io.Writer
	conn *Conn
}

func (w writer) Write(b []byte) (written int, err error) {
	if len(b) <= recordBytes {
		return w.to.Write(b)
	}
	for written < len(b) && err == nil {
		var n int
		n, err = w.conn.gather(w.to, b[written:min(written+gatherBytes, len(b))])
		written += n
	}
	return written, err
}
