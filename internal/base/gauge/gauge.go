// Package gauge measures how each node of a cluster really answers, so that one which is far away, or
// alive but slow, can be passed by.
//
// A node is only ever late beside others that did like work at the same time. If all are slow the
// cluster is busy, and moving work about would make it busier. A node that is late again and again
// is shunned: it gets work only if no other can do it. It returns through trials, which are copies of
// work that others do, so that nobody waits for them. journal/sick-node.md has the designs that lost.
package gauge

import (
	"context"
	"slices"
	"sync"
	"time"
)

// Kind is a sort of work. A slow disk may hold up one kind and not another, so each is judged apart.
type Kind uint8

// The kinds of work.
const (
	SmallQuestion Kind = iota
	WideQuestion
	LiveWrite
	Backlog

	kinds
)

const (
	// A reply is late once it takes lateFactor times the usual, and lateSlack more.
	lateFactor = 3
	lateSlack  = 20 * time.Millisecond
	// A late reply adds a strike, and a very late one two. A timely one takes one away.
	shunAt = 5
	// Trials are leastRest apart. That doubles with each failure.
	leastRest, mostRest = 100 * time.Millisecond, 3200 * time.Millisecond
	trialLimit          = 3 * time.Second
	// A node returns after one good trial, or after passesAfterFailure in a row once it has failed
	// one. If it is shunned again within relapseWithin, it needs twice as many as the last time.
	passesAfterFailure, mostPasses = 3, 16
	relapseWithin                  = 10 * time.Second
	// lapseAfter ends a verdict on a kind of work that has stopped coming, and so has no trials.
	lapseAfter = 15 * time.Second
	// sameSite is the round trip below which distance cannot be told from the noise of a busy node.
	sameSite = 5 * time.Millisecond
)

// Gauge holds what one node, or one client, knows of the nodes. The zero value is ready, and it is
// safe for concurrent use.
type Gauge struct {
	mu    sync.Mutex
	nodes map[string]*record
}

type record struct {
	trips    []time.Duration // the latest round trips
	distance time.Duration
	load     float64
	standing [kinds]standing
}

// standing is how a node does one kind of work.
type standing struct {
	strikes int
	struck  time.Time // when the last reply that earned a strike ended
	// until is when a shun lapses, or when the last one ended.
	until time.Time
	// confirmed says that the node has failed a trial during this shun.
	confirmed      bool
	passes, needed int
	rest           time.Duration
	nextTrial      time.Time
	shuns          int
}

func (g *Gauge) record(node string) *record {
	r := g.nodes[node]
	if r == nil {
		if r = new(record); g.nodes == nil {
			g.nodes = map[string]*record{}
		}
		g.nodes[node] = r
	}
	return r
}

// Pinged takes in the round trip of a message that needs no work.
func (g *Gauge) Pinged(node string, trip time.Duration) {
	const kept = 5
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.record(node)
	r.trips = append(r.trips[max(0, len(r.trips)+1-kept):], trip)
	if r.distance = slices.Min(r.trips); r.distance < sameSite {
		r.distance = 0
	}
}

// Distance returns the least round trip that a node has lately had, or 0 within one data centre.
func (g *Gauge) Distance(node string) time.Duration {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.record(node).distance
}

// Loaded takes in how busy a node says that it is, where 1 is all its cores, and 0 is unknown.
func (g *Gauge) Loaded(node string, load float64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.record(node).load = load
}

// Load returns the last load of a node.
func (g *Gauge) Load(node string) float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.record(node).load
}

// Near tells whether a distance is about as good as the least that is to be had.
func Near(distance, least time.Duration) bool { return distance <= least+least/4+sameSite }

// Reply is how one request went.
type Reply struct {
	// Took is the time until now, and Usual what other nodes take for such work.
	Took, Usual time.Duration
	// Outrun says that it has not ended, and that another node, asked later, has answered.
	Outrun bool
}

func (r *record) strikes(reply Reply) int {
	switch limit := lateFactor*reply.Usual + lateSlack + r.distance; {
	case reply.Outrun || reply.Took > 2*limit:
		return 2
	case reply.Took > limit:
		return 1
	}
	return 0
}

// Report takes in a request that has just ended.
func (g *Gauge) Report(node string, kind Kind, reply Reply) {
	now := time.Now()
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.record(node)
	s, strikes := &r.standing[kind], r.strikes(reply)
	// Backlog is hedged late, while its senders all come to wait. Any origin does it as well.
	if kind == Backlog && reply.Outrun {
		strikes = shunAt
	}
	switch {
	case now.Before(s.until):
	case strikes == 0:
		s.strikes = max(0, s.strikes-1)
	case now.Add(-reply.Took).Before(s.struck): // one stall holds up all that is under way, and counts once
	default:
		s.strikes, s.struck = min(s.strikes+strikes, shunAt), now
		if s.strikes == shunAt && g.mayShun(r, now) {
			s.shun(now)
		}
	}
}

// mayShun keeps two thirds of the nodes in use, whatever they do: the rest could not bear the load.
func (g *Gauge) mayShun(r *record, now time.Time) bool {
	others := 0
	for _, other := range g.nodes {
		if other != r && slices.ContainsFunc(other.standing[:], func(s standing) bool { return now.Before(s.until) }) {
			others++
		}
	}
	return others < max(1, len(g.nodes)/3)
}

func (s *standing) shun(now time.Time) {
	needed := 1
	if now.Sub(s.until) < relapseWithin {
		needed = min(2*s.needed, mostPasses)
	}
	*s = standing{
		until: now.Add(lapseAfter), needed: needed, rest: leastRest, nextTrial: now.Add(leastRest), shuns: s.shuns + 1,
	}
}

// Shunned tells whether a kind of work should pass a node by. Once the node has failed a trial, all
// kinds do, so that what frequent writes have found spares the rare wide question too.
func (g *Gauge) Shunned(node string, kind Kind) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	r := g.record(node)
	for k := range kinds {
		if s := &r.standing[k]; (k == kind || s.confirmed) && !s.until.IsZero() && time.Now().Before(s.until) {
			return true
		}
	}
	return false
}

// Shuns returns how often a node has been shunned, and whether it is now, for any kind of work.
func (g *Gauge) Shuns(node string) (n int, now bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, s := range g.record(node).standing {
		n, now = n+s.shuns, now || time.Now().Before(s.until)
	}
	return n, now
}

// Trial is a copy of some work, given to a shunned node to see whether it has recovered.
type Trial struct {
	gauge *Gauge
	node  string
	kind  Kind
	began time.Time
	usual chan time.Duration
}

// Trial returns nil unless a node is due for one. The caller must then call Start and Compare.
// A node has one trial of a kind at a time.
func (g *Gauge) Trial(node string, kind Kind) *Trial {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := &g.record(node).standing[kind]
	if s.until.IsZero() {
		return nil
	}
	now := time.Now()
	if !now.Before(s.until) || now.Before(s.nextTrial) {
		return nil
	}
	s.nextTrial = now.Add(lapseAfter)
	return &Trial{gauge: g, node: node, kind: kind, began: now, usual: make(chan time.Duration, 1)}
}

// Start runs the copy in the background. It tells whether the node did the work.
func (t *Trial) Start(work func(context.Context) bool) {
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), trialLimit)
		defer cancel()
		done := work(ctx)
		took := time.Since(t.began)
		t.judge(done, Reply{Took: took, Usual: <-t.usual})
	}()
}

// Compare says how long the real work took.
func (t *Trial) Compare(took time.Duration) { t.usual <- took }

func (t *Trial) judge(done bool, reply Reply) {
	now := time.Now()
	t.gauge.mu.Lock()
	defer t.gauge.mu.Unlock()
	r := t.gauge.record(t.node)
	s := &r.standing[t.kind]
	switch {
	case !now.Before(s.until):
	case done && r.strikes(reply) == 0:
		if s.passes++; s.passes >= s.needed {
			s.until = now
		}
		s.nextTrial = now.Add(leastRest)
	case !done && reply.Usual > trialLimit/lateFactor: // the work was too long to tell
		s.nextTrial = now.Add(s.rest)
	default:
		s.confirmed, s.passes, s.needed = true, 0, max(s.needed, passesAfterFailure)
		s.rest = min(2*s.rest, mostRest)
		s.nextTrial, s.until = now.Add(s.rest), now.Add(lapseAfter)
	}
}
