package totals

import "time"

// latch is a lock for which nobody waits long. Its holder may be waiting for a disk, and a task that waited with it would keep
// its core from questions that need none.
type latch chan struct{}

const patience = 50 * time.Millisecond

func newLatch() latch { return make(latch, 1) }

// try takes the latch if it is free.
func (l latch) try() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}

// take takes the latch if it comes free soon.
func (l latch) take() bool {
	if l.try() {
		return true
	}
	timer := time.NewTimer(patience)
	defer timer.Stop()
	select {
	case l <- struct{}{}:
		return true
	case <-timer.C:
		return false
	}
}

func (l latch) release() { <-l }
