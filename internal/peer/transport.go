// Package peer carries messages between the nodes of a cluster, over TCP or TLS.
//
// A node dials each peer once for every Lane that it uses, and once more for
// heartbeats, so that bulk copying delays neither a barrier nor the detection
// of a failure. The package never retries: a Call ends with a reply or an
// error, and a Send may be lost when a connection breaks.
//
// A payload handed to the transport must never be changed afterwards, even if
// the call has returned. A payload that is received belongs to the receiver.
package peer

import (
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/base/warm"
)

// Lane is a class of traffic with connections of its own.
type Lane uint8

const (
	// Live is for live readings, barriers and control messages.
	Live Lane = iota
	// Query is for questions and their partial answers.
	Query
	// Bulk is for backlog, copies and repair.
	Bulk

	laneCount = 3
)

// MaxPayload is the size of the largest request, reply or message.
const MaxPayload = 512 << 20

// ErrUnreachable is wrapped by the error of a Call that got no reply because
// of the network or the peer's absence. The handler may or may not have run.
var ErrUnreachable = errors.New("unreachable")

// Handler answers a Call, on a goroutine of its own. Its context ends when the
// caller gives up or goes away. A *wire.Error reaches the caller as such;
// of any other error only the text does.
type Handler func(ctx context.Context, from string, payload []byte) ([]byte, error)

// Receiver takes the messages of Send. It runs on the goroutine that reads the
// connection, so it sees one sender's lane in order, and holds that lane up
// for as long as it blocks.
type Receiver func(from string, payload []byte)

// Config says who a Transport is and how it reaches the network.
type Config struct {
	Name string
	// Listener accepts the peers' connections. The transport closes it.
	Listener net.Listener
	// TLS, if set, secures both accepted and dialed connections.
	TLS *tls.Config
	// Trust, if set, goes with TLS.
	Trust Trust
	// Dial opens a connection to a node. The default dials TCP; tests cut links here.
	Dial   func(ctx context.Context, node, address string) (net.Conn, error)
	Logger *slog.Logger
	// AwaitScreen holds peers' connections back until SetScreen, so that none gets in unscreened.
	AwaitScreen bool
}

// Transport is one node's end of all its links. It is safe for concurrent use.
type Transport struct {
	cfg       Config
	began     time.Time
	ctx       context.Context
	stop      context.CancelFunc
	tasks     sync.WaitGroup
	streams   *streamListener
	gauge     gauge.Gauge
	answerers warm.Pool // run the handlers

	handlers  sync.Map // method → Handler
	lenders   sync.Map // the methods of HandleLent
	receivers sync.Map // method → Receiver
	accepted  sync.Map // node → sharedConn
	trails    sync.Map // node → *trail.Trail

	life       string // tells this process from others of the same name
	twin       chan error
	revoked    chan error
	putBack    chan error
	keyChecks  atomic.Uint64
	screenings atomic.Uint64 // counts the calls of ScreenAgain
	screen     atomic.Pointer[Screen]
	screenSet  chan struct{}
	guests     sync.Map // node → *hello of the heartbeat that it keeps going here

	unscreenedUntil atomic.Int64 // the uptime until which a node of an older version counts as present

	sound    atomic.Bool   // what its echoes say
	loadBits atomic.Uint32 // likewise
	wasReady atomic.Bool
	cluster  atomic.Pointer[string]
	links    atomic.Pointer[map[string]*link]

	mu     sync.Mutex // orders SetPeers, Close and the start of tasks
	closed bool
}

// New starts a transport. Until a method has its handler, calls of it fail as
// unreachable and messages for it are dropped.
func New(cfg Config) *Transport {
	if cfg.Logger == nil {
		cfg.Logger = slog.New(slog.DiscardHandler)
	}
	if cfg.Dial == nil {
		cfg.Dial = func(ctx context.Context, _, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}
	}
	t := &Transport{
		cfg: cfg, began: time.Now(), life: rand.Text(), twin: make(chan error, 1), screenSet: make(chan struct{}),
		revoked: make(chan error, 1), putBack: make(chan error, 1),
	}
	t.ctx, t.stop = context.WithCancel(context.Background())
	t.streams = newStreamListener(t.ctx, cfg.Listener.Addr())
	t.cluster.Store(new(string))
	t.links.Store(&map[string]*link{})
	t.spawn(t.acceptLoop)
	return t
}

// Name returns this node's name.
func (t *Transport) Name() string { return t.cfg.Name }

// Gauge returns the node's one measure of how its peers, and it itself, answer. The transport gives it
// the heartbeats' round trips, and callers what their work took.
func (t *Transport) Gauge() *gauge.Gauge { return &t.gauge }

// Handle makes h answer the calls of a method, such as "query.scan".
func (t *Transport) Handle(method string, h Handler) { t.handlers.Store(method, h) }

// HandleLent is Handle for a handler whose replies are from package buffers, and which keeps nothing of them.
// The transport gives one back once it is sent. Its caller may do so with the reply that it gets.
func (t *Transport) HandleLent(method string, h Handler) {
	t.lenders.Store(method, true)
	t.Handle(method, h)
}

// Receive makes r take the one-way messages of a method.
func (t *Transport) Receive(method string, r Receiver) { t.receivers.Store(method, r) }

// SetCluster records the identity of this node's cluster, once it is known.
// From then on, new connections with nodes of another cluster are refused. A
// node that knows no identity yet talks to anyone.
func (t *Transport) SetCluster(id string) { t.cluster.Store(&id) }

// SetPeers replaces the table of nodes and their addresses; an entry for this
// node is ignored. A node that is not in the table can call this one and get
// replies, which is how it joins, but cannot be called.
func (t *Transport) SetPeers(addresses map[string]string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.closed {
		return
	}
	old := *t.links.Load()
	next := make(map[string]*link, len(addresses))
	for name, address := range addresses {
		switch l := old[name]; {
		case name == t.cfg.Name:
		case l != nil && l.address == address:
			next[name] = l
		default:
			next[name] = newLink(t, name, address)
		}
	}
	t.links.Store(&next)
	// A link spaces its heartbeats by the size of the table, so it starts only once that is stored.
	for name, l := range next {
		if old[name] != l {
			t.tasks.Go(l.watch)
		}
	}
	for name, l := range old {
		if next[name] != l {
			l.stop()
		}
	}
}

// Call asks a node and waits for its reply or the end of ctx. If the node was down, it
// fails as soon as a fresh dial has, or within 250 ms. A call to this node runs the handler directly.
func (t *Transport) Call(ctx context.Context, node string, lane Lane, method string, payload []byte) ([]byte, error) {
	return t.call(ctx, node, lane, method, payload, beatEvery)
}

// LongCall is Call for work that takes a while. It sends fewer heartbeats, and so is slower to
// find that the node has fallen silent.
func (t *Transport) LongCall(
	ctx context.Context, node string, lane Lane, method string, payload []byte,
) ([]byte, error) {
	return t.call(ctx, node, lane, method, payload, slowestBeat)
}

func (t *Transport) call(
	ctx context.Context, node string, lane Lane, method string, payload []byte, due time.Duration,
) ([]byte, error) {
	if node == t.cfg.Name {
		return t.dispatch(ctx, node, method, payload)
	}
	if len(payload) > MaxPayload {
		return nil, errTooLarge(method, len(payload))
	}
	if l := (*t.links.Load())[node]; l != nil {
		l.awaitFreshDial(ctx)
	}
	l, err := t.linkTo(node)
	if err != nil {
		return nil, err
	}
	return l.conn(lane).call(ctx, method, payload, due, l)
}

// Send queues a one-way message for another node, and never blocks. Messages
// of one lane arrive in order while its connection stays, but any may be lost. It returns false if the
// message was dropped already: the node is down, or the lane's queue is full.
func (t *Transport) Send(node string, lane Lane, method string, payload []byte) bool {
	l, err := t.linkTo(node)
	return err == nil && len(payload) <= MaxPayload &&
		l.messageConn(lane).enqueue(frame{kind: kindMessage, method: method, payload: payload})
}

// Healthy reports whether a node answers heartbeats. A dead, frozen or cut-off
// node is suspected about 130 ms into a Call to it, and within 1.6 s without one.
// It is a hint for choosing whom to ask first, never a reason not to ask.
func (t *Transport) Healthy(node string) bool {
	if node == t.cfg.Name {
		return true
	}
	l := (*t.links.Load())[node]
	return l != nil && l.healthy()
}

// Gone reports whether the last dial found nothing listening at a node's address. It is a hint, like Healthy.
func (t *Transport) Gone(node string) bool {
	l := (*t.links.Load())[node]
	if l == nil {
		return false
	}
	down := l.down.Load()
	return down != nil && errors.Is(*down, syscall.ECONNREFUSED)
}

// Quicker reports whether a node is known to answer sooner than another: it is sound, and the other is
// silent, slow or clearly further away. It is a hint, like Healthy.
func (t *Transport) Quicker(node, other string) bool {
	slow := func(node string) bool { return t.gauge.Shunned(node, gauge.SmallQuestion) }
	better := !t.Healthy(other) || slow(other) || !gauge.Near(t.gauge.Distance(other), t.gauge.Distance(node))
	return better && t.Healthy(node) && !slow(node)
}

// Alone reports whether this node has peers, and has suspected all of them for a while. The last of several gets longer:
// it needs this node to serve, so clients would gain nothing by leaving.
func (t *Transport) Alone() bool {
	links, connected := *t.links.Load(), 0
	for _, l := range links {
		if l.down.Load() == nil {
			connected++
		}
	}
	for _, l := range links {
		patience := l.aloneAfter()
		if connected == 1 && len(links) > 1 {
			patience = resendsTake
		}
		if t.uptime() < l.suspectAt.Load()+int64(patience) {
			return false
		}
	}
	return len(links) > 0
}

// Trouble returns why a node cannot be called, or nil if no reason is known.
func (t *Transport) Trouble(node string) error {
	if node == t.cfg.Name {
		return nil
	}
	_, err := t.linkTo(node)
	return err
}

// Refusal returns why some node runs but will not work with this one, or nil. Waiting does not mend that.
func (t *Transport) Refusal() error {
	if t.uptime() < t.unscreenedUntil.Load() {
		return errUnscreened
	}
	for _, l := range *t.links.Load() {
		if down := l.down.Load(); down != nil && errors.As(*down, new(refusal)) {
			return unreachable(l.node, *down)
		}
	}
	return nil
}

// Close breaks every connection and waits for the handlers to return.
func (t *Transport) Close() error {
	t.mu.Lock()
	t.closed = true
	t.mu.Unlock()
	t.stop()
	err := t.cfg.Listener.Close()
	t.tasks.Wait()
	t.answerers.Close()
	return err
}

// spawn runs a task that Close waits for. After Close it runs nothing.
func (t *Transport) spawn(task func()) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.closed {
		t.tasks.Go(task)
	}
	return !t.closed
}

func (t *Transport) linkTo(node string) (*link, error) {
	l := (*t.links.Load())[node]
	if l == nil {
		return nil, unreachable(node, errors.New("it is not a member, or its address is not known here"))
	}
	if down := l.down.Load(); down != nil {
		return nil, unreachable(node, *down)
	}
	return l, nil
}

func (t *Transport) dispatch(ctx context.Context, from, method string, payload []byte) ([]byte, error) {
	h, ok := t.handlers.Load(method)
	if !ok {
		return nil, unreachable(t.cfg.Name, fmt.Errorf("it does not serve %s yet", method))
	}
	return h.(Handler)(ctx, from, payload)
}

func unreachable(node string, cause error) error {
	if errors.Is(cause, ErrOtherCluster) {
		return fmt.Errorf("node %s is %w: %w", node, ErrUnreachable, cause)
	}
	return fmt.Errorf("node %s is %w: %s", node, ErrUnreachable, cause.Error())
}

func errTooLarge(method string, size int) error {
	return fmt.Errorf("%s needs a message of %d bytes, and nodes exchange at most %d; ask for less at a time", method,
		size, MaxPayload)
}
