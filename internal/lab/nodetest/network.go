package nodetest

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
)

// network keeps a cluster's ports while their nodes are stopped, so that no
// other test can take them, and silences links on request.
type network struct {
	sockets sockets

	mu    sync.Mutex
	ports map[string]*port
	cuts  map[[2]string]bool
}

func newNetwork(s sockets) *network {
	return &network{sockets: s, ports: map[string]*port{}, cuts: map[[2]string]bool{}}
}

// sockets are the system's, or those of a network in memory.
type sockets struct {
	// listen takes a free address.
	listen func() (net.Listener, error)
	dial   func(ctx context.Context, network, address string) (net.Conn, error)
}

// port passes connections to its current listener, and closes them while there is none.
type port struct {
	socket  net.Listener
	current atomic.Pointer[listener]
}

func (n *network) reserve(t testing.TB) string {
	socket, err := n.sockets.listen()
	if err != nil {
		t.Fatal(err)
	}
	p := &port{socket: socket}
	n.ports[socket.Addr().String()] = p
	go func() {
		for {
			conn, err := socket.Accept()
			if err != nil {
				return
			}
			if l := p.current.Load(); l == nil || !l.offer(conn) {
				conn.Close()
			}
		}
	}()
	return socket.Addr().String()
}

func (n *network) bind(address string) (net.Listener, error) {
	p := n.ports[address]
	l := &listener{address: p.socket.Addr(), conns: make(chan net.Conn)}
	l.ctx, l.stop = context.WithCancel(context.Background())
	p.current.Store(l)
	return l, nil
}

func (n *network) close() {
	for _, p := range n.ports {
		p.socket.Close()
	}
}

type listener struct {
	ctx     context.Context
	stop    context.CancelFunc
	address net.Addr
	conns   chan net.Conn
}

func (l *listener) offer(conn net.Conn) bool {
	select {
	case l.conns <- conn:
		return true
	case <-l.ctx.Done():
		return false
	}
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.conns:
		return conn, nil
	case <-l.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.stop()
	return nil
}

func (l *listener) Addr() net.Addr { return l.address }

func (n *network) cut(a, b string) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cuts[[2]string{a, b}], n.cuts[[2]string{b, a}] = true, true
}

func (n *network) heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.cuts)
}

func (n *network) isCut(link [2]string) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.cuts[link]
}

func (n *network) dialer(from string) func(ctx context.Context, to, address string) (net.Conn, error) {
	return func(ctx context.Context, to, address string) (net.Conn, error) {
		conn, err := n.sockets.dial(ctx, "tcp", address)
		if err != nil {
			return nil, err
		}
		return &cuttable{Conn: conn, network: n, link: [2]string{from, to}}, nil
	}
}

// cuttable loses what passes while its link is cut. Having lost something, it
// breaks at its first use after the link is mended, as a stream has no holes.
type cuttable struct {
	net.Conn
	network *network
	link    [2]string
	lossy   atomic.Bool
}

func (c *cuttable) passes() bool {
	if c.network.isCut(c.link) {
		c.lossy.Store(true)
		return false
	}
	if c.lossy.Load() {
		c.Close()
		return false
	}
	return true
}

func (c *cuttable) Write(p []byte) (int, error) {
	if !c.passes() {
		return len(p), nil
	}
	return c.Conn.Write(p)
}

func (c *cuttable) Read(p []byte) (int, error) {
	for {
		n, err := c.Conn.Read(p)
		if c.passes() {
			return n, err
		}
		if err != nil {
			return 0, err
		}
	}
}
