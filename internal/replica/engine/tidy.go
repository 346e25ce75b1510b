package engine

import (
	"errors"

	"github.com/lacuna-archive/lacuna/model"
)

// CheckpointSoon has a checkpoint begin at the next tick, if a head holds anything.
func (e *Engine) CheckpointSoon() { e.nextCheckpoint.Store(0) }

// MergeDays does the merges that a quiet day would bring.
func (e *Engine) MergeDays() error {
	var failures []error
	for _, r := range e.all() {
		// A store counts a day as quiet from when it first sees its newest file.
		for _, now := range []int64{e.clock.Load(), e.clock.Load() + model.Day} {
			for more := r.serving.Load(); more; {
				var err error
				more, err = r.store.Compact(now)
				failures = append(failures, err)
			}
		}
	}
	return errors.Join(failures...)
}
