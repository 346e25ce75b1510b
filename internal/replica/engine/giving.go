package engine

import (
	"sync"
	"sync/atomic"
)

// giving paces the replies that carry whole files. Those with facts go at once: they are all that a node which was only
// away waits for.
type giving struct {
	perTick atomic.Int64 // 0 sets no limit

	mu     sync.Mutex
	budget int64
	held   []heldGift
}

type heldGift struct {
	bytes int64
	give  func()
}

// PaceGiving limits the bytes of whole files that the node gives in a tick.
func (e *Engine) PaceGiving(bytesPerTick int64) { e.giving.perTick.Store(bytesPerTick) }

// givePaced has a request for so many bytes answered once there is a budget.
func (e *Engine) givePaced(bytes int64, give func()) {
	g := &e.giving
	g.mu.Lock()
	if len(g.held) < maxGives {
		g.held = append(g.held, heldGift{bytes, give})
	}
	g.mu.Unlock()
	e.releaseGifts(0)
}

// releaseGifts adds some ticks' worth to the budget, and spends it.
func (e *Engine) releaseGifts(ticks int64) {
	const savedTicks = 4 // requests come in bursts
	g, perTick := &e.giving, e.giving.perTick.Load()
	g.mu.Lock()
	defer g.mu.Unlock()
	g.budget = min(g.budget+ticks*perTick, savedTicks*perTick)
	for len(g.held) > 0 && g.budget >= 0 {
		next := pop(&g.held)
		if perTick > 0 {
			g.budget -= next.bytes
		}
		e.Counters.GivenFileBytes.Add(next.bytes)
		e.gives.add(next.give)
	}
}

// catchUpBytes is the size from which a reply shows that a replica is catching up, and not merely comparing.
const catchUpBytes = 16 << 10

func (e *Engine) noteCatchUp(reply []byte) {
	if len(reply) >= catchUpBytes {
		e.yielding.catchUp.Store(e.now.Load() + int64(e.cfg.Silence))
	}
}
