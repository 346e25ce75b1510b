package node

import (
	"container/list"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/api"
	"github.com/lacuna-archive/lacuna/internal/base/priority"
	"github.com/lacuna-archive/lacuna/internal/base/socket"
	"github.com/lacuna-archive/lacuna/wire"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"
)

const (
	// staleAfter is how long a handshake may wait in silence. By then its client has tried other
	// nodes, and usually needs this connection no more.
	staleAfter = 2 * time.Second
	// maxReassurances is how often a producer that understands it is told instead to wait on. After
	// that, 30 s in all, it does better to try a node that has worked off its crowd sooner.
	maxReassurances = 7
	// maxWaitingHandshakes bounds each queue, at about 20 KB and a descriptor for each.
	maxWaitingHandshakes = 16384
	// crowdedPause lengthens a turn while the node has live writes enough from those that it let in.
	crowdedPause = 4 * time.Millisecond
	// floodHandshakesEachCore is how many a second, for the addresses of a flood, take about a sixth of a core.
	floodHandshakesEachCore = 500
	// A producer that makes up to fewWrites a second is in no hurry.
	fewWrites = 2
	// handshakeTimeout bounds the rest of a handshake that has waited.
	handshakeTimeout = 10 * time.Second
)

// shedAlert is the TLS record that errHandshakeShed causes: the fatal alert internal_error. From it, the Go client
// knows that the node lives, and stays away for a while.
const shedAlert = "\x15\x03\x03\x00\x02\x02\x50"

var errHandshakeShed = errors.New("too many TLS handshakes are waiting")

// listenTLS serves TLS to clients, of which tens of thousands may come at once.
//
// It accepts at full speed, because the kernel's queue cannot tell a question from a producer, and
// makes the costly part of each handshake wait for a turn. Only the ClientHello is known by then.
// Producers name [wire.ProducerProtocol] in it, or no application protocol at all if they are of the
// first release. Browsers, curl, Grafana and the Go client's questions name others. Each kind has its
// own queue. Nothing rests on the honesty of that sign but the order of handshakes.
//
// The handshake is the cheapest place for a producer to wait, so they come in slowly while crowded is true,
// and yield while starved is.
// Askers whose address is being refused come in slowly while crowdedByQuestions is true. The result counts the askers that wait.
func listenTLS(l net.Listener, config *tls.Config, cores int, crowded, starved, crowdedByQuestions func() bool,
	excess *api.Excess, registerer prometheus.Registerer) (_ net.Listener, arriving func() int) {
	outcomes := promauto.With(registerer).NewCounterVec(prometheus.CounterOpts{
		Name: "lacuna_tls_handshakes_total",
		Help: "TLS handshakes of clients, by queue, and by whether they were served or shed for waiting too long.",
	}, []string{"queue", "outcome"})
	newQueue := func(name string, turns int) *handshakeQueue {
		return &handshakeQueue{
			free:   max(turns, 1),
			served: outcomes.WithLabelValues(name, "served"), shed: outcomes.WithLabelValues(name, "shed"),
		}
	}
	// A producer's live write costs about as much as its handshake, so this lets in what the node can serve.
	askers, producers := newQueue("askers", cores), newQueue("producers", cores/2)

	floodPace := rate.NewLimiter(rate.Limit(floodHandshakesEachCore*cores), floodHandshakesEachCore*cores)

	queued := config.Clone()
	queued.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		queue, patient := askers, slices.Contains(hello.SupportedProtos, wire.ProducerProtocol)
		if patient || len(hello.SupportedProtos) == 0 {
			queue = producers
		}
		host, _, _ := net.SplitHostPort(hello.Conn.RemoteAddr().String())
		if !hello.Conn.(*queuedConn).awaitTurn(queue, patient) {
			if queue == askers {
				excess.Note(host)
			}
			return nil, errHandshakeShed
		}
		if queue == producers {
			if priority.Yield(hello.Context(), starved); crowded() {
				time.Sleep(crowdedPause)
			}
		} else if excess.HasRefused(host) && crowdedByQuestions() {
			time.Sleep(floodPace.Reserve().Delay())
		}
		if config.GetConfigForClient == nil {
			return nil, nil
		}
		return config.GetConfigForClient(hello)
	}
	return tls.NewListener(queuedListener{l}, queued), askers.len
}

type queuedListener struct{ net.Listener }

func (l queuedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &queuedConn{Conn: conn, writes: rate.NewLimiter(fewWrites, fewWrites), out: socket.Gatherer{To: conn}}, nil
}

// queuedConn holds a turn from its ClientHello to its first reply, which is the key exchange and the
// signature, or an alert. So a turn covers processor time alone, and no slow client can keep one.
type queuedConn struct {
	net.Conn
	// patient says that the client has named wire.ProducerProtocol.
	patient bool
	// writes runs dry if the client makes many.
	writes  *rate.Limiter
	holding atomic.Pointer[handshakeQueue]
	out     socket.Gatherer
}

func (c *queuedConn) awaitTurn(q *handshakeQueue, patient bool) bool {
	c.patient = patient
	reassured := 0
	waitOn := func() bool {
		reassured++
		if !patient || reassured > maxReassurances {
			return false
		}
		_ = c.SetDeadline(time.Now().Add(handshakeTimeout)) // if the connection is closed, the write fails too
		_, err := io.WriteString(c.Conn, wire.StillQueued)
		return err == nil
	}
	evicted := make(chan struct{})
	if counted, ok := c.Conn.(*clientConn); ok && patient {
		defer counted.queue(func() {
			_, _ = io.WriteString(c.Conn, shedAlert) // it is closed either way
			close(evicted)
		})()
	}
	if !q.enter(waitOn, evicted) {
		return false
	}
	c.holding.Store(q)
	// A turn is handed from goroutine to goroutine, which Go runs ahead of all that wait. Going to
	// the back instead makes handshakes slow down by themselves when the node has other work.
	runtime.Gosched()
	return true
}

func (c *queuedConn) endTurn() {
	if q := c.holding.Swap(nil); q != nil {
		q.leave()
	}
}

func (c *queuedConn) Write(p []byte) (int, error) {
	c.endTurn()
	return c.out.Write(p)
}

// withGathering lets the API join the records of a large reply, if a connection has TLS.
func withGathering(ctx context.Context, conn net.Conn) context.Context {
	secure, ok := conn.(*tls.Conn)
	if !ok {
		return ctx
	}
	queued, ok := secure.NetConn().(*queuedConn)
	if !ok {
		return ctx
	}
	return api.WithGatherer(ctx, &queued.out)
}

func (c *queuedConn) Read(p []byte) (int, error) {
	c.endTurn()
	return c.Conn.Read(p)
}

// NetConn returns the connection that was accepted, as that of a tls.Conn does.
func (c *queuedConn) NetConn() net.Conn { return c.Conn }

func (c *queuedConn) Close() error {
	c.endTurn()
	return c.Conn.Close()
}

// handshakeQueue gives out a fixed number of turns, newest first: under a crowd, the newest client is
// the one most sure to be waiting still, and one that comes after the crowd does not wait behind it.
type handshakeQueue struct {
	served, shed prometheus.Counter

	mu   sync.Mutex
	free int
	// waiting holds a chan bool for each handshake, which tells whether it got a turn.
	waiting list.List
}

// enter waits for a turn, and reports whether it got one before it was stale. That is after
// staleAfter, unless waitOn then says, now and then, to wait on.
func (q *handshakeQueue) enter(waitOn func() bool, evicted <-chan struct{}) bool {
	granted := make(chan bool, 1)
	q.mu.Lock()
	place := q.waiting.PushBack(granted)
	if q.free > 0 {
		q.free--
		q.decide(place, true)
	} else if q.waiting.Len() > maxWaitingHandshakes {
		q.decide(q.waiting.Front(), false)
	}
	q.mu.Unlock()
	for wait := staleAfter; ; wait = wire.StillQueuedEvery {
		select {
		case turn := <-granted:
			return turn
		case <-time.After(wait):
			if waitOn() {
				continue
			}
		case <-evicted:
		}
		q.mu.Lock()
		q.decide(place, false)
		q.mu.Unlock()
		return <-granted
	}
}

func (q *handshakeQueue) len() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.waiting.Len()
}

func (q *handshakeQueue) leave() {
	q.mu.Lock()
	defer q.mu.Unlock()
	if newest := q.waiting.Back(); newest != nil {
		q.decide(newest, true)
	} else {
		q.free++
	}
}

// decide ends a handshake's wait, unless that has ended already. q.mu is held.
func (q *handshakeQueue) decide(place *list.Element, granted bool) {
	if place.Value == nil {
		return
	}
	q.waiting.Remove(place).(chan bool) <- granted
	place.Value = nil
	if granted {
		q.served.Inc()
	} else {
		q.shed.Inc()
	}
}

// crowded reports whether the node has more live writes waiting than it can soon take.
func (n *Node) crowded() bool { return n.ingest.Crowded() }

// starved reports whether the node's wide questions get less than their share of the cores.
func (n *Node) starved() bool { return n.queries.Starved() }

// crowdedByQuestions reports whether even small questions wait for slots.
func (n *Node) crowdedByQuestions() bool { return n.queries.Waiting() > 0 }
