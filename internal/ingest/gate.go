package ingest

import (
	"container/heap"
	"context"
	"sync"
	"sync/atomic"
)

// gate admits the requests of one lane. A request first takes room, which
// bounds the memory of all that wait or run, and then waits for its turn.
// Turns go by self-clocked fair queueing: sites that have work waiting get
// equal shares, and a small request overtakes large ones. A site that is refused
// keeps its place, so that a large request gets its turn at a later try.
type gate struct {
	room   int64        // bytes of bodies
	window atomic.Int64 // cost of the requests that run at once
	slots  int          // their number
	least  int64        // room that any request takes, which bounds the number of all
	// While over longest wait, if that is set, a site gets no more than its share of so many places.
	longest int

	mu       sync.Mutex
	occupied int64
	running  int64
	runners  int
	clock    int64 // the finish tag of the latest request to get its turn
	sites    map[string]*siteShare
	waiting  permitHeap
	places   places
	// overdrawn is the room that requests hold beyond the gate's, because their turn was overdue.
	overdrawn int64
}

type siteShare struct {
	permits  int
	occupied int64
	finish   int64 // the finish tag of the site's latest request
}

// permit is one request's place in a gate.
type permit struct {
	gate       *gate
	site       string
	size, cost int64
	finish     int64
	index      int // in the heap, while it waits
	turn       chan struct{}
	running    bool
	overdrawn  bool
}

func newGate(room, window int64, slots int) *gate {
	g := &gate{room: room, slots: slots, sites: map[string]*siteShare{}, places: newPlaces()}
	g.window.Store(window)
	return g
}

// resize changes the window. What is running goes on.
func (g *gate) resize(window int64) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.window.Store(window)
	g.admit()
}

// full tells whether the window has no space.
func (g *gate) full() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.running >= g.window.Load()
}

// queued returns how many requests wait for their turn.
func (g *gate) queued() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return len(g.waiting)
}

// enter takes room for a body, or returns nil. The second half of the room is
// only for sites below their share of the first, so that a large site cannot
// keep a small one out, and the last eighth is only for small requests. One that
// is alone always fits. Smaller requests take each bit of room as it comes free, so
// a site whose turn is overdue may overdraw, until that adds an eighth.
func (g *gate) enter(site string, size int64) *permit {
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.sites[site]
	if s == nil {
		s = &siteShare{}
	}
	cost := max(size-bodyOverhead, 0) / bytesPerCost
	size = max(size, g.least)
	t := &permit{gate: g, site: site, size: size, index: -1, turn: make(chan struct{})}
	if !g.fits(s, size) {
		kept, found := g.places.find(site)
		if t.overdrawn = found && kept.start+kept.cost < g.clock && s.permits == 0 && g.overdrawn < g.room/8; !t.overdrawn {
			g.places.keep(site, max(s.finish, g.clock), cost)
			return nil
		}
	}
	g.sites[site] = s
	*t.account() += size
	s.occupied += size
	s.permits++
	return t
}

func (g *gate) fits(s *siteShare, size int64) bool {
	if g.longest > 0 && len(g.waiting) > g.longest && s.permits > g.longest/len(g.sites) {
		return false
	}
	after := g.occupied + size
	return g.occupied == 0 || after <= g.room/2 ||
		after <= g.room && (size <= g.room/64 || after <= g.room/8*7) && s.occupied < g.room/2/int64(len(g.sites)+1)
}

// account returns the count of bytes that has the permit's.
func (t *permit) account() *int64 {
	if t.overdrawn {
		return &t.gate.overdrawn
	}
	return &t.gate.occupied
}

// wait waits for the permit's turn, at most for maxWait.
func (t *permit) wait(ctx context.Context, cost int64) error {
	g := t.gate
	g.mu.Lock()
	s := g.sites[t.site]
	start := g.places.take(t.site, max(s.finish, g.clock), cost)
	if t.cost, t.finish = cost, start+cost; s.finish > g.clock {
		s.finish += cost // a kept place changes the order of a site's requests, and not its share
	} else {
		s.finish = t.finish
	}
	heap.Push(&g.waiting, t)
	g.admit()
	running := t.running
	g.mu.Unlock()
	if running {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, maxWait)
	defer cancel()
	select {
	case <-t.turn:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// leave gives back all that the permit holds. It must be called exactly once.
func (t *permit) leave() {
	g := t.gate
	g.mu.Lock()
	defer g.mu.Unlock()
	s := g.sites[t.site]
	if t.index >= 0 {
		heap.Remove(&g.waiting, t.index)
		s.finish -= t.cost // a site does not pay for a turn that it never had
		g.places.keep(t.site, t.finish-t.cost, t.cost)
	}
	if t.running {
		g.running -= t.cost
		g.runners--
	}
	*t.account() -= t.size
	s.occupied -= t.size
	if s.permits--; s.permits == 0 {
		delete(g.sites, t.site)
	}
	g.admit()
}

// admit gives turns while the window has space. The last may overfill it, so
// that a request larger than the window runs too.
func (g *gate) admit() {
	for len(g.waiting) > 0 && g.running < g.window.Load() && g.runners < g.slots {
		t := heap.Pop(&g.waiting).(*permit)
		g.clock = max(g.clock, t.finish)
		g.running += t.cost
		g.runners++
		t.running = true
		close(t.turn)
	}
}

// heldBytes returns the room that is taken.
func (g *gate) heldBytes() float64 {
	g.mu.Lock()
	defer g.mu.Unlock()
	return float64(g.occupied + g.overdrawn)
}

type permitHeap []*permit

func (h permitHeap) Len() int           { return len(h) }
func (h permitHeap) Less(i, j int) bool { return h[i].finish < h[j].finish }

func (h permitHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].index, h[j].index = i, j
}

func (h *permitHeap) Push(x any) {
	t := x.(*permit)
	t.index = len(*h)
	*h = append(*h, t)
}

func (h *permitHeap) Pop() any {
	last := len(*h) - 1
	t := (*h)[last]
	(*h)[last], *h = nil, (*h)[:last]
	t.index = -1
	return t
}
