package socket

import (
	"cmp"
	"io"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
)

// gathered is the most bytes that a [Gatherer] holds.
const gathered = 128 << 10

// Gatherer lies beneath TLS, which makes a system call for each 16 KB. Joining those saves over a quarter of the time for sending,
// and for receiving too. It is safe for concurrent use.
type Gatherer struct {
	To io.Writer

	mu   sync.Mutex
	held []byte // nil unless it gathers
	err  error  // which lasts, since TLS takes the held bytes for sent
}

// Gather calls write, which must not wait for the other end to read, and then sends what is held of all that was written meanwhile.
func (g *Gatherer) Gather(write func() error) (err error) {
	g.mu.Lock()
	if g.held == nil {
		g.held = buffers.Get(gathered)
	}
	g.mu.Unlock()
	defer func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		g.send()
		buffers.Put(g.held)
		g.held, err = nil, cmp.Or(err, g.err)
	}()
	return write()
}

func (g *Gatherer) Write(b []byte) (int, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if len(g.held)+len(b) > cap(g.held) {
		g.send()
	}
	switch {
	case g.err != nil:
		return 0, g.err
	case len(b) > cap(g.held):
		return g.To.Write(b)
	}
	g.held = append(g.held, b...)
	return len(b), nil
}

func (g *Gatherer) send() {
	if len(g.held) > 0 && g.err == nil {
		_, g.err = g.To.Write(g.held)
	}
	g.held = g.held[:0]
}
