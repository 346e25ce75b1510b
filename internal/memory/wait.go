package memory

import (
	"context"
	"slices"
	"time"
)

// yieldEvery is how often a waiter asks those who hold more to yield.
const yieldEvery = Patience / 8

// waiter is a reservation that waits to grow.
type waiter struct {
	*Reservation
	more  int64
	share *share // in whose queue it stands, or nil once it has left
	// done is closed when it leaves the queue. err is nil if it got its bytes.
	done chan struct{}
	err  error
}

// overtakes tells whether a request would pass its asker's earlier ones, which could starve a large
// one. A request that is already in its share goes on: the others are waiting for it to end.
func (a *Account) overtakes(r *request, more int64) bool {
	if len(a.queued) == 0 {
		return false
	}
	s := a.shares[a.keyAfter(r, more)]
	return s != nil && s != r.share && len(s.waiters) > 0
}

// enqueue returns nil if the request must not wait. Of two that hold much and need more, the
// younger is refused, and what it gives back lets the older finish.
func (a *Account) enqueue(r *Reservation, more int64) *waiter {
	w := &waiter{Reservation: r, more: more, done: make(chan struct{})}
	if a.isLarge(r.request.held) {
		if other := a.growing; other != nil {
			if other.request.age <= r.request.age {
				return nil
			}
			a.refused++
			a.dequeue(other, busy())
		}
		a.growing = w
	}
	w.share = a.share(a.keyAfter(r.request, more))
	if a.growing == w {
		w.share.waiters = slices.Insert(w.share.waiters, 0, w)
	} else {
		w.share.waiters = append(w.share.waiters, w)
	}
	a.queued[w.share] = struct{}{}
	return w
}

func (a *Account) dequeue(w *waiter, err error) {
	s := w.share
	at := slices.Index(s.waiters, w)
	if s.waiters = slices.Delete(s.waiters, at, at+1); len(s.waiters) == 0 {
		delete(a.queued, s)
		a.forgetIdle(s)
	}
	if a.growing == w {
		a.growing = nil
	}
	w.share, w.err = nil, err
	close(w.done)
}

// wake serves the head of each queue while it fits.
func (a *Account) wake() {
	for s := range a.queued {
		for len(s.waiters) > 0 && a.fits(s.waiters[0].request, s.waiters[0].more) {
			w := s.waiters[0]
			w.add(w.more)
			a.dequeue(w, nil)
		}
	}
}

func (a *Account) await(ctx context.Context, w *waiter) error {
	tick := time.NewTicker(yieldEvery)
	defer tick.Stop()
	for range Patience / yieldEvery {
		select {
		case <-w.done:
			return w.err
		case <-ctx.Done():
			return a.giveUp(w, ctx.Err())
		case <-tick.C:
			a.askToYield(w)
		}
	}
	return a.giveUp(w, busy())
}

// giveUp ends a wait, unless it has ended meanwhile, and returns its result.
func (a *Account) giveUp(w *waiter, err error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if w.share != nil {
		a.refused++
		a.dequeue(w, err)
		a.wake()
	}
	return w.err
}

// askToYield turns to the large requests of other askers, until they promise what the waiter needs. So
// clients that have stopped reading cannot keep the memory from others. It spares an asker who holds less
// than twice what the waiter's does, and one who holds little: less than the waiter wants, and than an
// eighth of the account.
func (a *Account) askToYield(w *waiter) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if w.share == nil || w.share.waiters[0] != w {
		return
	}
	spared, promised := max(2*w.share.held, min(w.more, a.limit/8)), int64(0)
	for r := range a.yielding {
		if promised < w.more && r.asker != w.request.asker && r.share.held > spared && r.yield() {
			promised += r.held
		}
	}
}
