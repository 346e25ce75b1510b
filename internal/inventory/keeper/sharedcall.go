package keeper

import (
	"context"
	"sync"
)

// sharedCall runs one job at a time for any number of callers. Each caller gets the result of a run
// that began after its call, so a thousand callers cost two runs.
type sharedCall[T any] struct {
	mu      sync.Mutex
	running bool
	next    *round[T]
}

type round[T any] struct {
	done   chan struct{}
	result T
	err    error
}

// do must be given the same job every time. The job must end by itself.
func (r *sharedCall[T]) do(ctx context.Context, job func() (T, error)) (result T, err error) {
	r.mu.Lock()
	if r.next == nil {
		r.next = &round[T]{done: make(chan struct{})}
	}
	mine := r.next
	if !r.running {
		r.running = true
		go r.run(job)
	}
	r.mu.Unlock()
	select {
	case <-mine.done:
		return mine.result, mine.err
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

func (r *sharedCall[T]) run(job func() (T, error)) {
	for {
		r.mu.Lock()
		current := r.next
		r.next, r.running = nil, current != nil
		r.mu.Unlock()
		if current == nil {
			return
		}
		current.result, current.err = job()
		close(current.done)
	}
}
