package replica

import (
	"sync"
	"sync/atomic"
)

// maxIdleWorkers is how many goroutines wait for further jobs.
const maxIdleWorkers = 64

// workers runs each job at once on a goroutine of its own, which it keeps for the next. A new
// goroutine would have to grow its stack again for nearly every event.
type workers struct {
	sync.WaitGroup
	jobs    chan func()
	idle    atomic.Int32
	closing <-chan struct{} // once it is closed, no goroutine waits
}

func (w *workers) run(job func()) {
	select {
	case w.jobs <- job:
	default:
		w.Go(func() {
			for next := job; next != nil; next = w.await() {
				next()
			}
		})
	}
}

// await returns another job, or nil if the goroutine should end.
func (w *workers) await() (job func()) {
	defer w.idle.Add(-1)
	if w.idle.Add(1) <= maxIdleWorkers {
		select {
		case job = <-w.jobs:
		case <-w.closing:
		}
	}
	return job
}
