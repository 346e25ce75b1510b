package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/replica"
)

func TestReadinessRestsOnBarriers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var passing, barriers atomic.Int32 // passing has a bit for each shard
		p := &proof{serving: func() []int { return []int{0, 1, 2} }, lossy: func() bool { return false }}
		p.barrier = func(ctx context.Context, shards []int) (views []replica.View) {
			for _, shard := range shards {
				if barriers.Add(1); passing.Load()>>shard&1 == 0 {
					<-ctx.Done()
					views = append(views, replica.View{Err: ctx.Err()})
				} else {
					views = append(views, replica.View{})
				}
			}
			return views
		}
		go p.run(t.Context())
		for _, step := range []struct {
			name    string
			passing int32
			lasts   time.Duration
			ready   bool
		}{
			{"all pass", 0b111, 10 * time.Second, true},
			{"a short cut", 0, 1500 * time.Millisecond, true},
			{"only the last shard has a second replica", 0b100, time.Minute, true},
			{"cut off", 0, 4 * time.Second, false},
			{"healed", 0b111, 2 * time.Second, true},
		} {
			passing.Store(step.passing)
			if time.Sleep(step.lasts); (p.err() == nil) != step.ready {
				t.Errorf("%s: %v", step.name, p.err())
			}
		}
		barriers.Store(0)
		if time.Sleep(10 * time.Second); barriers.Load() > 41 {
			t.Errorf("a sound node ran %d barriers in 10 s", barriers.Load())
		}
	})
}

func TestANodeThatLosesPacketsIsNotReadyByLuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lossy, failing atomic.Bool
		p := &proof{serving: func() []int { return []int{0} }, lossy: lossy.Load}
		p.barrier = func(context.Context, []int) []replica.View {
			if failing.Swap(false) {
				return []replica.View{{Err: context.DeadlineExceeded}}
			}
			return []replica.View{{}}
		}
		go p.run(t.Context())
		for _, step := range []struct {
			name                string
			lossy, fails, ready bool
		}{
			{"losses that hold up no barrier", true, false, true},
			{"one try fails", true, true, false},
			{"the next ones pass", true, false, false},
			{"the losses end", false, false, true},
			{"one try fails on sound links", false, true, true},
		} {
			lossy.Store(step.lossy)
			failing.Store(step.fails)
			if time.Sleep(3 * time.Second); (p.err() == nil) != step.ready {
				t.Errorf("%s: %v", step.name, p.err())
			}
		}
	})
}
