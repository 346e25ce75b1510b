package memnet

import (
	"bytes"
	"io"
	"net"
	"os"
	"slices"
	"syscall"
	"time"
)

// segment is the bytes of one write, or the end of the stream if it has none.
type segment struct {
	data []byte
	due  time.Time
}

// conn is one end of a connection. Its buffer has no limit, so a write never waits.
type conn struct {
	process *Process
	address addr
	other   *conn

	incoming []segment
	deadline time.Time
	closed   bool
	changed  chan struct{}
}

func newConn(p *Process, address addr) *conn {
	return &conn{process: p, address: address, changed: make(chan struct{}, 1)}
}

func (c *conn) wake() {
	select {
	case c.changed <- struct{}{}:
	default:
	}
}

// inbound is the link over which this end receives.
func (c *conn) inbound() Link {
	return c.process.network.links[[2]string{c.other.process.host, c.process.host}]
}

func (c *conn) enqueue(data []byte) {
	c.incoming = append(c.incoming, segment{data, time.Now().Add(c.process.network.delay + c.inbound().Delay)})
	if len(c.incoming) == 1 {
		c.wake()
	}
}

func (c *conn) arrival(s segment) time.Time {
	held := c.process.network.held
	return slices.MaxFunc([]time.Time{s.due, held[c.process.host], held[c.other.process.host]}, time.Time.Compare)
}

func (c *conn) dropUndelivered() {
	onItsWay := func(s segment) bool { return c.inbound().Cut || c.arrival(s).After(time.Now()) }
	if first := slices.IndexFunc(c.incoming, onItsWay); first >= 0 {
		c.incoming = c.incoming[:first]
	}
}

func (c *conn) Read(p []byte) (int, error) {
	for {
		n, until, err := c.take(p)
		if n > 0 || err != nil || len(p) == 0 {
			return n, err
		}
		if until.IsZero() {
			<-c.changed
			continue
		}
		timer := time.NewTimer(time.Until(until))
		select {
		case <-c.changed:
			timer.Stop()
		case <-timer.C:
		}
	}
}

// take reads what has arrived. If nothing has, it says when to look again, unless woken earlier.
func (c *conn) take(p []byte) (n int, until time.Time, err error) {
	c.process.network.mu.Lock()
	defer c.process.network.mu.Unlock()
	now, until := time.Now(), c.deadline
	switch {
	case c.closed:
		return 0, until, net.ErrClosed
	case !until.IsZero() && !now.Before(until):
		return 0, until, os.ErrDeadlineExceeded
	case len(c.incoming) == 0 || c.inbound().Cut:
		return 0, until, nil
	}
	next := &c.incoming[0]
	if due := c.arrival(*next); due.After(now) {
		if until.IsZero() || due.Before(until) {
			until = due
		}
		return 0, until, nil
	}
	if next.data == nil {
		return 0, until, io.EOF
	}
	n = copy(p, next.data)
	if next.data = next.data[n:]; len(next.data) == 0 {
		c.incoming = c.incoming[1:]
	}
	return n, until, nil
}

func (c *conn) Write(p []byte) (int, error) {
	c.process.network.mu.Lock()
	defer c.process.network.mu.Unlock()
	switch {
	case c.closed:
		return 0, net.ErrClosed
	case c.other.closed && !c.inbound().Cut:
		return 0, &net.OpError{Op: "write", Net: "tcp", Err: syscall.ECONNRESET}
	case len(p) > 0 && !c.other.closed:
		c.other.enqueue(bytes.Clone(p))
	}
	return len(p), nil
}

func (c *conn) Close() error {
	c.process.network.mu.Lock()
	defer c.process.network.mu.Unlock()
	c.close()
	return nil
}

func (c *conn) close() {
	if c.closed {
		return
	}
	c.closed, c.incoming = true, nil
	delete(c.process.network.conns, c)
	c.wake()
	c.other.enqueue(nil)
}

func (c *conn) SetReadDeadline(t time.Time) error {
	c.process.network.mu.Lock()
	defer c.process.network.mu.Unlock()
	c.deadline = t
	c.wake()
	return nil
}

func (c *conn) SetDeadline(t time.Time) error  { return c.SetReadDeadline(t) }
func (*conn) SetWriteDeadline(time.Time) error { return nil }
func (c *conn) LocalAddr() net.Addr            { return c.address }
func (c *conn) RemoteAddr() net.Addr           { return c.other.address }
