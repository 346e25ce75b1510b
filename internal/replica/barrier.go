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
	return set.await(ctx, shards, set.engine.Barrier)
}

// roundsApart is the least time between the rounds of wide questions. journal/fixed-cost.md has the gain.
const roundsApart = 5 * time.Millisecond

// WideBarrier is Barrier for a share of a wide question. It begins at once, unless another has just begun. It then waits
// for up to roundsApart, and all that have come by then share their messages.
func (set *Set) WideBarrier(ctx context.Context, shards []int) []View {
	return set.await(ctx, shards, func(shards []int, done func(int, View)) {
		set.engine.JoinRound(shards, done)
		switch wait, booked := set.rounds.book(time.Now()); {
		case !booked:
		case wait == 0:
			set.engine.SendRound()
		default:
			time.AfterFunc(wait, func() { set.enter(set.engine.SendRound) })
		}
	})
}

// timetable keeps rounds apart.
type timetable struct {
	mu   sync.Mutex
	last time.Time // at which a round was sent, or is to be
}

// book returns how soon the caller must send a round, unless another is yet to be sent.
func (t *timetable) book(now time.Time) (wait time.Duration, booked bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.last.After(now) {
		return 0, false
	}
	wait = max(t.last.Add(roundsApart).Sub(now), 0)
	t.last = now.Add(wait)
	return wait, true
}

// await has the engine begin barriers in some way, and returns their views.
func (set *Set) await(ctx context.Context, shards []int, begin func(shards []int, done func(int, View))) []View {
	views := slices.Repeat([]View{{Err: errTimeout}}, len(shards))
	var mu sync.Mutex
	left, passed := len(shards), make(chan struct{})
	if left == 0 {
		return views
	}
	defer set.timeWait(barrierWait, time.Now())
	if !set.enter(func() {
		begin(shards, func(i int, view View) {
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
