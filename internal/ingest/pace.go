package ingest

import (
	"sync"
	"time"
)

// The backlog's window, for each core: where it begins, and how far it may go either way.
const (
	usualWindow = 32 << 10
	leastWindow = 12 << 10
	mostWindow  = 512 << 10
)

// How much longer than at its best something may take before backlog gives way.
const (
	liveTolerance  = 25 * time.Millisecond
	probeTolerance = 8 * time.Millisecond
	// loneTolerance replaces probeTolerance while this node has nobody else to serve. Other nodes may.
	loneTolerance = 60 * time.Millisecond
)

const (
	// loneAfter is how long after its last live write or question a node has nobody else to serve.
	loneAfter = 10 * time.Second
	// calmAfter is how long after narrowing the window may widen again.
	calmAfter = 100 * time.Millisecond
	// forgetting is how much a best time grows with each sample, so that it follows a slower network.
	forgetting = 20 * time.Microsecond
)

// pacer sizes the backlog's window. Too narrow a window leaves a node idle while it waits for disks
// and peers; too wide a one puts live writes and questions behind all that it has started. So it
// widens until they are held up, judging by the waits of live writes and of probes. It has no clock.
type pacer struct {
	cores int64
	gate  *gate

	mu       sync.Mutex
	steering bool
	narrowed time.Time
	served   time.Time                // the last live write or question
	best     map[string]time.Duration // of probes by peer, and of live writes under ""
}

func newPacer(cores int64, g *gate) *pacer {
	return &pacer{cores: cores, gate: g, best: map[string]time.Duration{}}
}

// begin starts the steering, and tells whether it was off.
func (p *pacer) begin() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	wasOff := !p.steering
	p.steering = true
	return wasOff
}

// end puts the window back, since what was learned will be out of date when backlog next comes.
func (p *pacer) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.steering = false
	p.gate.resize(p.cores * usualWindow)
}

// question notes that a question has come.
func (p *pacer) question(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.served = now
}

// liveWrite takes in how long the replicas took over a live write.
func (p *pacer) liveWrite(began, ended time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.served = ended; p.excess("", ended.Sub(began)) > liveTolerance {
		p.narrow(began, ended)
	}
}

// probed takes in how long a barrier with a peer took, which is what every question waits for first.
func (p *pacer) probed(peer string, began, ended time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	tolerance := probeTolerance
	if ended.Sub(p.served) > loneAfter {
		tolerance = loneTolerance
	}
	switch excess := p.excess(peer, ended.Sub(began)); {
	case excess > tolerance:
		p.narrow(began, ended)
	case excess < tolerance/2 && ended.Sub(p.narrowed) > calmAfter && p.gate.full():
		p.gate.resize(min(p.gate.window.Load()*17/16, p.cores*mostWindow))
	}
}

func (p *pacer) excess(route string, took time.Duration) time.Duration {
	best, known := p.best[route]
	if best += forgetting; !known || took < best {
		best = took
	}
	p.best[route] = best
	return took - best
}

// narrow answers a slow wait, unless the window has been narrowed since that began.
func (p *pacer) narrow(began, ended time.Time) {
	if p.steering && began.After(p.narrowed) {
		p.narrowed = ended
		p.gate.resize(max(p.gate.window.Load()*3/4, p.cores*leastWindow))
	}
}
