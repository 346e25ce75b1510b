package node

import (
	"container/list"
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/internal/api"
	"github.com/lacuna-archive/lacuna/internal/base/socket"
	"github.com/lacuna-archive/lacuna/internal/memory"
)

const (
	// A connection that has not made its first request after firstRequestAfter is the first to go.
	firstRequestAfter = 3 * time.Second
	// Over crowdOfFresh such connections are a crowd, however young they are.
	crowdOfFresh = 64
	// At the limit, newcomers wait for room: for mostPatience in all, of which each gives patienceEach back.
	// So however the others stall, hundreds a second come in.
	mostPatience, patienceEach = 2 * time.Second, 4 * time.Millisecond
	// freeHeadBytes is how much may arrive ahead of a request, handshake and headers together, before
	// it counts on the account of memory. Each further byte may take headByteBytes once it is parsed.
	freeHeadBytes, headByteBytes = 64 << 10, 16
)

// connections is a listener that bounds the clients' open connections, so that they cannot use up the
// descriptors that the log and the peers need. At the limit it waits for replies to end their connections, which
// breaks nothing. If that takes long it closes one, since clients that do nothing could otherwise keep all others out.
type connections struct {
	net.Listener
	limit   int
	account *memory.Account
	// left tells Accept that a connection has ended, or may be shed.
	left chan struct{}

	mu sync.Mutex
	// Each holds the connections in one state, in the order in which they entered it. Queued ones are those
	// of the Go client's producers that wait for a handshake. Others are fresh until their first request.
	fresh, queued, idle, active list.List
	evicted                     int
	parting                     int // how many of the active ones end with their requests
	patience                    time.Duration
}

func limitConnections(l net.Listener, limit int, account *memory.Account) *connections {
	return &connections{Listener: l, limit: limit, account: account, left: make(chan struct{}, 1), patience: mostPatience}
}

// clientConn is one of the connections.
type clientConn struct {
	net.Conn
	all  *connections
	host string
	// head counts the bytes that have arrived ahead of the next request. It is -1 while one is served.
	head       atomic.Int64
	headMemory *memory.Reservation

	// Guarded by all.mu. state is nil once the connection is closed.
	state   *list.List
	place   *list.Element
	since   time.Time // it has been in that state
	parting bool
	// shed ends the wait of a queued connection.
	shed func()
}

func (cs *connections) Accept() (net.Conn, error) {
	conn, err := cs.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &clientConn{Conn: socket.Quiet(conn), all: cs}
	c.host, _, _ = net.SplitHostPort(conn.RemoteAddr().String())
	c.headMemory = cs.account.Open(context.Background(), c.host)
	var victim *clientConn
	cs.mu.Lock()
	cs.awaitRoom()
	if cs.count() >= cs.limit {
		victim = cs.leastNeeded(time.Now())
		victim.moveTo(nil)
		cs.evicted++
	}
	c.moveTo(&cs.fresh)
	cs.mu.Unlock()
	if victim != nil {
		if victim.shed != nil {
			victim.shed()
		}
		_ = victim.Close() // its goroutine finds that out, and does the rest
	}
	return c, nil
}

func (cs *connections) count() int {
	return cs.fresh.Len() + cs.queued.Len() + cs.idle.Len() + cs.active.Len()
}

// arriving returns how many producers wait for their handshakes.
func (cs *connections) arriving() int {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	return cs.queued.Len()
}

// newcomers returns how many are about to make their first request, up to some number. Many of a flood never make one.
func (cs *connections) newcomers(most int) (n int) {
	const young = 50 * time.Millisecond
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for e := cs.fresh.Back(); e != nil && n < most && time.Since(e.Value.(*clientConn).since) < young; e = e.Prev() {
		n++
	}
	return n
}

// awaitRoom waits, while patience lasts, until a newcomer can come in without breaking a request. cs.mu is held,
// except while it waits.
func (cs *connections) awaitRoom() {
	const lookEvery = 10 * time.Millisecond
	for cs.count() >= cs.limit && cs.patience > 0 && cs.needless(time.Now()) == nil {
		began := time.Now()
		cs.mu.Unlock()
		select {
		case <-cs.left:
		case <-time.After(lookEvery):
		}
		cs.mu.Lock()
		cs.patience -= min(time.Since(began), 2*lookEvery) // beyond that, this process has stalled
	}
	cs.patience = min(cs.patience+patienceEach, mostPatience)
}

func oldest(state *list.List) *clientConn { return state.Front().Value.(*clientConn) }

// needless returns a connection on which no request is to be expected, if there is one.
func (cs *connections) needless(now time.Time) *clientConn {
	switch {
	case cs.idle.Len() > 0 && now.Sub(oldest(&cs.idle).since) > abandonedAfter:
		return oldest(&cs.idle)
	case cs.queued.Len() > 0: // it can be told to stay away, while a silent one would dial again at once
		return oldest(&cs.queued)
	case cs.fresh.Len() > 0 && now.Sub(oldest(&cs.fresh).since) > firstRequestAfter:
		return oldest(&cs.fresh)
	}
	return nil
}

// leastNeeded chooses the connection to close: one that never made a request, else the longest idle.
// Young ones go only if they are many, or else each newcomer would close the one before.
func (cs *connections) leastNeeded(now time.Time) *clientConn {
	if c := cs.needless(now); c != nil {
		return c
	}
	switch {
	case cs.fresh.Len() > max(cs.limit/8, crowdOfFresh):
		return oldest(&cs.fresh)
	case cs.idle.Len() > 0:
		return oldest(&cs.idle)
	case cs.fresh.Len() > cs.limit/8:
		return oldest(&cs.fresh)
	}
	// Nearly all are busy. A sample of the oldest requests shows whose are the most.
	const sample = 256
	var victim *clientConn
	counts := map[string]int{}
	for e, n := cs.active.Front(), 0; e != nil && n < sample; e, n = e.Next(), n+1 {
		c := e.Value.(*clientConn)
		if counts[c.host]++; victim == nil || counts[c.host] > counts[victim.host] {
			victim = c
		}
	}
	return victim
}

// moveTo puts a connection last in a state. c.all.mu is held.
func (c *clientConn) moveTo(state *list.List) {
	if c.state != nil {
		c.state.Remove(c.place)
	}
	if c.parting {
		c.parting = false
		c.all.parting--
	}
	if c.state = state; state != nil {
		c.place, c.since = state.PushBack(c), time.Now()
	}
}

// queue has a connection count as queued until done is called. Meanwhile it may be shed, to make room.
func (c *clientConn) queue(shed func()) (done func()) {
	move := func(state *list.List, shed func()) {
		c.all.mu.Lock()
		defer c.all.mu.Unlock()
		if c.state != nil {
			c.shed = shed
			c.moveTo(state)
		}
	}
	move(&c.all.queued, shed)
	c.all.wake()
	return func() { move(&c.all.fresh, nil) }
}

// track is for [http.Server.ConnState].
func (cs *connections) track(conn net.Conn, state http.ConnState) {
	c := underlying(conn)
	var next *list.List
	switch state {
	case http.StateActive:
		next = &cs.active
		c.head.Store(-1)
	case http.StateIdle:
		next = &cs.idle
		c.headMemory.Release()
		c.head.Store(0)
	case http.StateClosed:
		c.headMemory.Release()
	default:
		return
	}
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if c.state != nil {
		c.moveTo(next)
	}
	if next == nil {
		cs.wake()
	}
}

func (cs *connections) wake() {
	select {
	case cs.left <- struct{}{}:
	default:
	}
}

// Read accounts for long headers, which the HTTP server gathers before any handler sees the request.
func (c *clientConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	if c.head.Load() >= 0 && c.head.Add(int64(n)) > freeHeadBytes {
		if err := c.headMemory.TryGrow(int64(n) * headByteBytes); err != nil {
			return 0, err
		}
	}
	return n, err
}

// CloseWrite lets the HTTP server deliver a refusal to a client that is still sending.
func (c *clientConn) CloseWrite() error {
	if tcp, ok := socket.TCP(c.Conn); ok {
		return tcp.CloseWrite()
	}
	return nil
}

var (
	connectionsDesc = prometheus.NewDesc("lacuna_connections",
		"Open connections of clients.", nil, nil)
	connectionLimitDesc = prometheus.NewDesc("lacuna_connections_limit",
		"The most connections of clients that the node keeps open.", nil, nil)
	evictedDesc = prometheus.NewDesc("lacuna_connections_evicted_total",
		"Connections that were closed to make room for new ones.", nil, nil)
)

func (cs *connections) collect(out chan<- prometheus.Metric) {
	cs.mu.Lock()
	open, evicted := cs.count(), cs.evicted
	cs.mu.Unlock()
	out <- prometheus.MustNewConstMetric(connectionsDesc, prometheus.GaugeValue, float64(open))
	out <- prometheus.MustNewConstMetric(connectionLimitDesc, prometheus.GaugeValue, float64(cs.limit))
	out <- prometheus.MustNewConstMetric(evictedDesc, prometheus.CounterValue, float64(evicted))
}

// underlying returns the connection that was accepted, given the one that the HTTP server has.
func underlying(conn net.Conn) *clientConn {
	c, ours := conn.(*clientConn)
	for ; !ours; c, ours = conn.(*clientConn) {
		conn = conn.(interface{ NetConn() net.Conn }).NetConn() // TLS lies on top
	}
	return c
}

// withDistance tells the API how far away a connection's client is.
func withDistance(ctx context.Context, conn net.Conn) context.Context {
	own := underlying(conn).Conn
	return api.WithRoundTrip(ctx, func() (time.Duration, bool) { return roundTrip(own) })
}
