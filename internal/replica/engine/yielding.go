package engine

import "sync/atomic"

// While questions wait for cores, merges are put off for starvedRounds times HousekeepEvery, and a chore is followed by
// a rest of starvedRest times its length. Neither may stop, since both make questions cheaper.
const starvedRounds, starvedRest = 3, 2

// yielding is what merges give way to.
type yielding struct {
	catchUp, questions atomic.Int64 // the ticks until which some replica is catching up, and questions wait for cores
	// since is the tick of the first refusal since no merge was due, or 0. A lull that is too short for all of them leaves it.
	since   atomic.Int64
	refused atomic.Bool
}

func (e *Engine) questionsWait() bool { return e.now.Load() < e.yielding.questions.Load() }

func (e *Engine) mergesYield() bool {
	now, rounds := e.now.Load(), int64(0)
	if since := e.yielding.since.Load(); since != 0 {
		rounds = (now - since) / int64(e.cfg.HousekeepEvery)
	}
	return now < e.yielding.catchUp.Load() && rounds < 1 || e.questionsWait() && rounds < starvedRounds
}

// mayMerge notes a refusal, so that paceMerges makes up for it.
func (e *Engine) mayMerge() bool {
	if !e.mergesYield() {
		return true
	}
	e.yielding.since.CompareAndSwap(0, e.now.Load())
	e.yielding.refused.Store(true)
	return false
}

// paceMerges runs at each tick.
func (e *Engine) paceMerges() {
	if e.cfg.Starved != nil && e.cfg.Starved() {
		e.yielding.questions.Store(e.now.Load() + int64(e.cfg.Silence))
	}
	if !e.mergesYield() && e.yielding.refused.Swap(false) {
		e.housekeeping.kick()
	}
}
