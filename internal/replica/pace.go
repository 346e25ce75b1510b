package replica

import (
	"sync"
	"time"
)

// A node gives whole files to its peers at a pace between these, in bytes a second.
const leastGiving, firstGiving, mostGiving = 32 << 20, 128 << 20, 1 << 30

const (
	// Waits are held up once they take a quarter longer than usual, and waitSlack more.
	waitSlack = 3 * time.Millisecond
	// paceEvery is the ticks between two changes of the pace. Waits are usual once no file was given for restAfter of those.
	paceEvery, restAfter = second / 10, 20
)

// waitKind is something that clients wait for. Between them, they need the cores, the links and the disk.
type waitKind int

const (
	barrierWait waitKind = iota
	liveWriteWait
	waitKinds
)

// givingPace raises the pace of copying until clients' waits grow. It has no clock.
type givingPace struct {
	mu    sync.Mutex
	waits [waitKinds]struct {
		sum, usual time.Duration
		count      int64
	}
	perSecond, given int64
	busy             int // steps until waits count as usual again
}

func (p *givingPace) observe(kind waitKind, took time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.waits[kind].sum += took
	p.waits[kind].count++
}

// step takes the bytes that have been given so far, and returns the next pace.
func (p *givingPace) step(given int64) (perSecond int64) {
	p.mu.Lock()
	defer p.mu.Unlock()
	giving, heldUp := given != p.given, false
	p.given, p.busy = given, max(p.busy-1, 0)
	if giving {
		p.busy = restAfter
	}
	for kind := range p.waits {
		w := &p.waits[kind]
		if w.count == 0 {
			continue
		}
		mean := w.sum / time.Duration(w.count)
		w.sum, w.count = 0, 0
		heldUp = heldUp || mean > w.usual+w.usual/4+waitSlack
		if w.usual == 0 {
			w.usual = mean
		} else if p.busy == 0 || p.perSecond == leastGiving {
			// A delay that the least pace does not end has another cause, such as the work of the node that is away.
			w.usual += (mean - w.usual) / 16
		}
	}
	switch {
	case p.busy == 0 || p.perSecond == 0:
		p.perSecond = firstGiving
	case !giving: // so any delay has another cause
	case heldUp:
		p.perSecond = max(p.perSecond*4/5, leastGiving)
	default:
		p.perSecond = min(p.perSecond*9/8, mostGiving)
	}
	return p.perSecond
}

func (set *Set) timeWait(kind waitKind, began time.Time) { set.pace.observe(kind, time.Since(began)) }
