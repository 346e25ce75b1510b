package sched

import (
	"errors"
	"fmt"
	"runtime/debug"
	"sync"
)

// Guard does some work, and turns a panic in it into an error, which it logs. Every task runs so, and a bug
// then costs one request and not the node.
func (s *Scheduler) Guard(work func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true)) // tasks read mapped files
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w: %v", ErrPanicked, cause)
			s.Logger.Error("a task panicked", "cause", cause, "stack", string(debug.Stack()))
		}
	}()
	return work()
}

// failure returns what a task's result means for its job.
func failure(err error) error {
	if errors.Is(err, ErrEnough) {
		return nil
	}
	return err
}

// Rooms lends tasks memory to work in. Its zero value is ready, and it is safe for concurrent use.
type Rooms[T any] struct {
	// Keep, if set, tells whether a room is worth keeping.
	Keep func(*T) bool
	pool sync.Pool
}

// With does some work in a room. Work that fails or panics may leave that in any state, so it is not used again.
func (r *Rooms[T]) With(work func(*T) error) error {
	room, _ := r.pool.Get().(*T)
	if room == nil {
		room = new(T)
	}
	err := work(room)
	if err == nil && (r.Keep == nil || r.Keep(room)) {
		r.pool.Put(room)
	}
	return err
}
