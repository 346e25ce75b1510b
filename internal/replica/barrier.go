package replica

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"
)

var (
	errClosing = fmt.Errorf("%w: this node is stopping; ask another", ErrUnavailable)
	errTimeout = fmt.Errorf("%w: no second replica answered in time; try again", ErrUnavailable)
)

// Barrier returns a view of each shard that holds every fact acknowledged or shown, anywhere,
// before the call. It costs one round trip to the nearer peer when the replicas agree.
func (set *Set) Barrier(ctx context.Context, shards []int) []View {
	views := slices.Repeat([]View{{Err: errTimeout}}, len(shards))
	var mu sync.Mutex
	left, passed := len(shards), make(chan struct{})
	if left == 0 {
		return views
	}
	defer set.timeWait(barrierWait, time.Now())
	if !set.enter(func() {
		set.engine.Barrier(shards, func(i int, view View) {
			mu.Lock()
			defer mu.Unlock()
			views[i] = view
			if left--; left == 0 {
				close(passed)
			}
		})
	}) {
		return slices.Repeat([]View{{Err: errClosing}}, len(shards))
	}
	select {
	case <-passed:
		return views
	case <-ctx.Done():
	case <-set.ctx.Done():
	}
	mu.Lock()
	defer mu.Unlock()
	return slices.Clone(views)
}
