package client

import (
	"context"
	"crypto/tls"
	"math/rand/v2"
	"net/http/httptrace"
	"net/textproto"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

// A client is busy once it has made more than busyCalls calls in busyWindow, and until a window has
// passed with fewer. An agent never is: it makes about six calls at its start, and then one a period.
const (
	busyCalls  = 40
	busyWindow = 5 * time.Second
)

const (
	// promptGrace is how much longer than twice the usual a small live write may take.
	promptGrace = 150 * time.Millisecond
	// connectWait is how long a producer waits for a new connection, and for the first reply on it.
	// A living node serves a handshake sooner, or says that it is queued.
	connectWait = 3500 * time.Millisecond
	// For arrivalFor after connecting, a producer may be one of a crowd. It then leaves a call alone
	// for crowdWait, which is longer than a living node holds a backlog, and at other times for probePause.
	arrivalFor = 30 * time.Second
	crowdWait  = 6 * time.Second
	probePause = 250 * time.Millisecond
	// An arrival that took longer than crowdedArrival shows that there is a crowd. A live write is then
	// slow at every node, and a hedge would only add a handshake.
	crowdedArrival = 300 * time.Millisecond
	// After a node has hung up on its handshake, a producer dials none for about firstAbsence. That doubles twice.
	firstAbsence = 8 * time.Second
)

// home keeps a quiet producer on one connection to one node. A federation has tens of thousands of
// them, and a handshake costs more than a write, so they cannot take turns among the nodes or probe
// on a second connection, as askers and busy clients do.
//
// Each client ranks the nodes at random, and uses the first that has not failed it. So producers
// spread evenly, those of a lost node spread over all others, and they drift back when it returns.
type home struct {
	order []int

	mu sync.Mutex
	// calls counts those since window began, and before those of the window before.
	window        time.Time
	calls, before int
	// usual is about the least that a small live write has lately taken, at any node.
	usual time.Duration
	// arrived is when a call last went out on a new TLS connection, and arrival how long that call
	// took, with the wait for its handshake.
	arrived time.Time
	arrival time.Duration
	// hangUps counts those since the last good reply. The last, hangUp, keeps all calls away until back.
	hangUps int
	hangUp  error
	back    time.Time
}

// stayAway notes a hang-up, and returns how many there have been in a row.
func (h *home) stayAway(hangUp error, now time.Time) int {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.hangUp, h.back = hangUp, now.Add(scatter(firstAbsence<<min(h.hangUps, 2)))
	h.hangUps++
	return h.hangUps
}

// away tells until when the producer stays away from all nodes, and why.
func (h *home) away() (until time.Time, why error) {
	h.mu.Lock()
	defer h.mu.Unlock()
	return h.back, h.hangUp
}

// quiet counts a call, and reports whether the client makes few.
func (h *home) quiet(now time.Time) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if age := now.Sub(h.window); age >= 2*busyWindow {
		h.window, h.calls, h.before = now, 0, 0
	} else if age >= busyWindow {
		h.window, h.calls, h.before = now, 0, h.calls
	}
	h.calls++
	return max(h.calls, h.before) <= busyCalls
}

// isInCrowd tells whether the producer has lately had to wait for a connection. h.mu is held.
func (h *home) isInCrowd(now time.Time) bool {
	return now.Sub(h.arrived) < arrivalFor && h.arrival > crowdedArrival+3*h.usual
}

// fewAndLive reports whether a write is one that a node saves at once, and cheaply.
func fewAndLive(w *Write, now time.Time) bool {
	first := &Write{Runs: w.Runs[:min(1, len(w.Runs))]}
	if len(w.Runs) == 0 {
		first.Marks = w.Marks[:min(1, len(w.Marks))]
	}
	// A node may hold back anything that begins older.
	return max(len(w.Runs)+len(w.Marks), w.Readings()) <= wire.FewReadings && !hasOlder(first, now.Add(-2*time.Minute))
}

// link tells how far an attempt has got with its connection. The home's mutex guards it.
type link struct {
	connecting bool
	// queued says that the node has said that the handshake waits for its turn.
	queued bool
	// working says that the node has said that it is working on the request.
	working bool
	// fresh says that the connection took a TLS handshake.
	fresh bool
	since time.Time
}

// trace follows the connection of the attempt that is made with the context that it returns.
func (k *call) trace(ctx context.Context, n *node) (context.Context, *link) {
	h, l := &k.client.home, &link{since: time.Now()}
	ctx = context.WithValue(ctx, queuedKey{}, func() {
		n.replied()
		h.mu.Lock()
		defer h.mu.Unlock()
		l.queued, l.since = true, time.Now()
	})
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		GetConn: func(string) {
			h.mu.Lock()
			defer h.mu.Unlock()
			l.connecting = true
		},
		Got1xxResponse: func(int, textproto.MIMEHeader) error {
			n.replied()
			h.mu.Lock()
			defer h.mu.Unlock()
			l.working = true
			return nil
		},
		GotConn: func(info httptrace.GotConnInfo) {
			_, secure := info.Conn.(*tls.Conn)
			h.mu.Lock()
			defer h.mu.Unlock()
			if *l = (link{fresh: secure && !info.Reused, since: time.Now()}); l.fresh {
				h.arrived = l.since
			}
			select {
			case k.connected <- struct{}{}:
			default:
			}
		},
	}), l
}

// watchQuietly reports whether a quiet call's attempt at node i is overdue, and how long nothing
// can change about that. A connection and a small live write are judged by their time alone, which
// also finds a node that is merely slow. Each hedge doubles the wait for the next, so that slowness
// everywhere adds little load. Only what may rightly take long is worth a probe's second connection.
func (k *call) watchQuietly(i int, now time.Time) (overdue bool, look time.Duration) {
	h := &k.client.home
	h.mu.Lock()
	l, usual, arriving := *k.attempts[i].link, h.usual, now.Sub(h.arrived) < arrivalFor
	crowded := h.isInCrowd(now)
	h.mu.Unlock()

	waited, limit := now.Sub(l.since), time.Duration(0)
	switch {
	case l.queued:
		limit = wire.StillQueuedEvery * 3 / 2
	case l.connecting, k.req.prompt && (l.fresh || l.working || crowded):
		limit = connectWait << min(k.hedges, 2)
	case k.req.prompt:
		limit = (promptGrace + 2*usual) << min(2*k.hedges, 6)
	}
	if limit > waited {
		return false, limit - waited
	}
	probeFrom := probePause
	if limit > 0 || arriving || l.working {
		probeFrom = min(crowdWait, k.client.silenceLimit()-time.Second)
	}
	if l.connecting || waited < probeFrom {
		return limit > 0, probePause
	}
	suspect := k.client.nodes[i].watch(now, min(max(probePause, waited/4), time.Second))
	return suspect || limit > 0, watchEvery
}

// settle makes node i the home of a quiet producer, which it has served ahead of any that are overdue.
func (k *call) settle(i int, now time.Time) {
	k.client.nodes[i].served()
	for j, a := range k.attempts {
		if a.cancel != nil && a.began.Before(k.attempts[i].began) {
			k.client.nodes[j].outrun(now)
		}
	}
	h := &k.client.home
	h.mu.Lock()
	defer h.mu.Unlock()
	h.hangUps, h.back = 0, time.Time{}
	if a := &k.attempts[i]; a.link.fresh {
		h.arrival = now.Sub(a.began)
	}
	// A probe costs a handshake, so only a producer that is served promptly looks for the nodes that it prefers.
	if !h.isInCrowd(now) {
		for _, preferred := range h.order[:slices.Index(h.order, i)] {
			k.client.nodes[preferred].lookBack(now)
		}
	}
	if !k.req.prompt {
		return
	}
	// It falls at once and rises slowly, so that it follows a longer route but not a sick node.
	if took := now.Sub(k.attempts[i].link.since); h.usual == 0 {
		h.usual = took
	} else {
		h.usual = min(took, h.usual*5/4+time.Millisecond)
	}
}

// scatter returns a time from half of d to one and a half, so that producers do not move in step.
func scatter(d time.Duration) time.Duration { return d/2 + rand.N(d) }
