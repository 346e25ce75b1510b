// Package memnet is a network in memory that behaves as TCP does, and waits only in ways that
// testing/synctest understands. A link that is cut holds its bytes back, and loses none.
package memnet

import (
	"context"
	"net"
	"sync"
	"syscall"
	"time"
)

// Network connects hosts. It is safe for concurrent use.
type Network struct {
	// mu guards the network and everything on it.
	mu        sync.Mutex
	delay     time.Duration
	listeners map[string]*listener
	links     map[[2]string]Link
	held      map[string]time.Time
	conns     map[*conn]struct{}
}

// Link is the state of one direction between two hosts. The zero value is sound.
type Link struct {
	Cut bool
	// Delay comes on top of the network's own.
	Delay time.Duration
}

// New returns a network on which bytes take the given time.
func New(delay time.Duration) *Network {
	return &Network{
		delay: delay, listeners: map[string]*listener{}, links: map[[2]string]Link{},
		held: map[string]time.Time{}, conns: map[*conn]struct{}{},
	}
}

// SetLink changes what happens to bytes on their way from one host to another.
func (n *Network) SetLink(from, to string, l Link) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.links[[2]string{from, to}] = l
	n.wakeAll()
}

// Hold keeps bytes from reaching a host, or coming from it, for some time.
func (n *Network) Hold(host string, d time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.held[host] = time.Now().Add(d)
	n.wakeAll()
}

// Heal makes every link sound.
func (n *Network) Heal() {
	n.mu.Lock()
	defer n.mu.Unlock()
	clear(n.links)
	clear(n.held)
	n.wakeAll()
}

func (n *Network) wakeAll() {
	for c := range n.conns {
		c.wake()
	}
}

// Process is one program on a host, and owns its sockets.
type Process struct {
	network *Network
	host    string
	dead    bool
}

// Start begins a process on a host.
func (n *Network) Start(host string) *Process { return &Process{network: n, host: host} }

// Kill closes the process's sockets, and lets it open no more. What it has sent that is still on
// its way is lost, as it is when a socket is reset.
func (p *Process) Kill() {
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	p.dead = true
	for _, l := range n.listeners {
		if l.process == p {
			l.close()
		}
	}
	for c := range n.conns {
		if c.process == p {
			c.other.dropUndelivered()
			c.close()
		}
	}
}

// Dial connects to an address at once. Over a link that is cut, the connection then stays silent.
func (p *Process) Dial(ctx context.Context, address string) (net.Conn, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	l := n.listeners[address]
	if l == nil || p.dead {
		return nil, &net.OpError{Op: "dial", Net: "tcp", Err: syscall.ECONNREFUSED}
	}
	near, far := newConn(p, addr("127.0.0.1:0")), newConn(l.process, l.address)
	near.other, far.other = far, near
	n.conns[near], n.conns[far] = struct{}{}, struct{}{}
	l.waiting = append(l.waiting, far)
	l.arrived.Signal()
	return near, nil
}

// Listen takes an address, which must be free in the whole network.
func (p *Process) Listen(address string) (net.Listener, error) {
	n := p.network
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.listeners[address] != nil || p.dead {
		return nil, &net.OpError{Op: "listen", Net: "tcp", Err: syscall.EADDRINUSE}
	}
	l := &listener{process: p, address: addr(address), arrived: sync.NewCond(&n.mu)}
	n.listeners[address] = l
	return l, nil
}

type addr string

func (addr) Network() string  { return "tcp" }
func (a addr) String() string { return string(a) }

type listener struct {
	process *Process
	address addr
	waiting []*conn
	arrived *sync.Cond
	closed  bool
}

func (l *listener) Addr() net.Addr { return l.address }

func (l *listener) Accept() (net.Conn, error) {
	l.arrived.L.Lock()
	defer l.arrived.L.Unlock()
	for len(l.waiting) == 0 && !l.closed {
		l.arrived.Wait()
	}
	if l.closed {
		return nil, net.ErrClosed
	}
	c := l.waiting[0]
	l.waiting = l.waiting[1:]
	return c, nil
}

func (l *listener) Close() error {
	l.arrived.L.Lock()
	defer l.arrived.L.Unlock()
	l.close()
	return nil
}

func (l *listener) close() {
	if l.closed {
		return
	}
	l.closed = true
	delete(l.process.network.listeners, string(l.address))
	for _, c := range l.waiting {
		c.close()
	}
	l.arrived.Broadcast()
}
