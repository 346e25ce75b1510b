package sched

import "time"

// coresEachNarrowed is how many cores a node has for each heavy task that may run while the heavy pool is narrowed.
const coresEachNarrowed = 4

// NarrowHeavy leaves most cores to other work, until widen is called. It waits a moment for the heavy tasks that are under way,
// and returns how many more of them still run than may begin. One caller at a time may use it.
func (s *Scheduler) NarrowHeavy() (excess int, widen func()) {
	p, narrow := s.heavy, max(s.cores/coresEachNarrowed, 1)
	setWidth := func(width int) (excess int) {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.width = width
		p.signal()
		return max(p.busy-width-int(s.reading.Load()), 0)
	}
	excess = setWidth(narrow)
	for began := time.Now(); excess > 0 && time.Since(began) < stuckAfter; excess = setWidth(narrow) {
		time.Sleep(time.Millisecond)
	}
	return excess, func() { setWidth(s.cores) }
}
