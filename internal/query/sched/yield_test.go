package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
)

// oneCore is a scheduler on a model of a core: a heavy task gets a twentieth of it while anything else runs.
type oneCore struct {
	*Scheduler
	others, heavyTime atomic.Int64
	// foreignTime is what another program has had.
	foreignTime atomic.Int64
}

const modelLength = 6 * time.Second

// onOneCore repeats some steps side by side for modelLength, beside a modest asker and another's endless heavy jobs.
// It returns their part of the core.
func onOneCore(t *testing.T, steps ...func(context.Context, *oneCore)) (heavy float64) {
	synctest.Test(t, func(t *testing.T) {
		c, began := &oneCore{Scheduler: New(1)}, time.Now()
		c.watch.processClock = func() (time.Duration, bool) { return time.Since(began) - time.Duration(c.foreignTime.Load()), true }
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), modelLength)
		defer cancel()
		plan := func(ctx context.Context, c *oneCore) {
			_ = c.Run(ctx, Job{Client: "planner", Cost: 200 * time.Millisecond, Tasks: 20, Run: c.heavyTask})
		}
		askModestly := func(ctx context.Context, c *oneCore) {
			began := time.Now()
			err := c.Run(ctx, Single("modest", 0, func() error { c.compute(time.Millisecond); return nil }))
			if took := time.Since(began); ctx.Err() == nil && (took > time.Millisecond || err != nil) {
				t.Errorf("a modest asker's job took %v: %v", took, err)
			}
			time.Sleep(36 * time.Millisecond)
		}
		var loops sync.WaitGroup
		for _, step := range append(steps, plan, askModestly) {
			loops.Go(func() {
				for ctx.Err() == nil {
					step(ctx, c)
				}
			})
		}
		loops.Wait()
		heavy = float64(c.heavyTime.Load()) / float64(modelLength)
	})
	return heavy
}

func (c *oneCore) heavyTask(int) error {
	for until := c.heavyTime.Load() + int64(10*time.Millisecond); c.heavyTime.Load() < until; {
		time.Sleep(time.Millisecond)
		if c.others.Load() > 0 {
			c.heavyTime.Add(int64(time.Millisecond / 20))
		} else {
			c.heavyTime.Add(int64(time.Millisecond))
		}
	}
	return nil
}

func (c *oneCore) compute(d time.Duration) {
	c.others.Add(1)
	defer c.others.Add(-1)
	time.Sleep(d)
}

// yielding returns a step of work that nobody waits for, which adds up what it has done.
func yielding(piece time.Duration, done *time.Duration) func(context.Context, *oneCore) {
	return func(ctx context.Context, c *oneCore) {
		priority.Yield(ctx, c.Starved)
		c.compute(piece)
		*done += piece
	}
}

// Live writes may be what takes the cores. Then yielding does not help, and must not stop anything.
func TestWorkGoesOnWhenHeavyJobsStarveAnyway(t *testing.T) {
	var bulk time.Duration
	onOneCore(t, yielding(time.Millisecond, &bulk), func(_ context.Context, c *oneCore) { c.compute(modelLength) })
	if bulk < modelLength/5 {
		t.Errorf("work that yields had %v of %v", bulk, modelLength)
	}
}

func TestHeavyJobsAndWorkThatYieldsEachGetAShare(t *testing.T) {
	var bulk time.Duration
	if heavy := onOneCore(t, yielding(5*time.Millisecond, &bulk)); heavy < 0.6 || bulk < modelLength/4 {
		t.Errorf("heavy jobs had %.2f of the core, and the other work %v of %v", heavy, bulk, modelLength)
	}
}

func TestNothingYieldsToAnotherProgram(t *testing.T) {
	held := 0
	onOneCore(t, func(_ context.Context, c *oneCore) {
		c.compute(time.Millisecond)
		c.foreignTime.Add(int64(time.Millisecond / 2))
	}, func(ctx context.Context, c *oneCore) {
		settled := c.foreignTime.Load() > int64(time.Second)
		if priority.Yield(ctx, c.Starved) && settled {
			held++
		}
		time.Sleep(7 * time.Millisecond)
	})
	if held > 0 {
		t.Errorf("work was held back %d times", held)
	}
}

func TestHeavyJobsThatLightOnesCrowdOutGoOnAtTheOrdinaryPriority(t *testing.T) {
	for lightLoad, want := range map[time.Duration]bool{time.Millisecond: false, time.Second: true} {
		synctest.Test(t, func(t *testing.T) {
			s := New(1)
			defer s.Close()
			_ = s.Run(t.Context(), Single("a", 0, func() error { time.Sleep(lightLoad); return nil }))
			var done atomic.Int32
			_ = s.Run(t.Context(), Job{Client: "a", Cost: time.Second, Tasks: 21, Run: func(task int) error {
				if task > 0 {
					time.Sleep(10 * time.Millisecond)
					done.Add(1)
					return nil
				}
				time.Sleep(2 * moment) // the worker hardly runs
				if got := done.Load(); got > 0 != want || got == 20 != want {
					t.Errorf("after %v of light work, %d tasks ran beside the worker", lightLoad, got)
				}
				return nil
			}})
		})
	}
}
