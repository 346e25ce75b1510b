package sched

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
)

// oneCore is a scheduler on a model of a core: the heavy worker gets a twentieth of it while anything else runs.
type oneCore struct {
	*Scheduler
	others, heavyTime atomic.Int64
	askers            sync.WaitGroup
	// foreignTime is what another program has had.
	foreignTime atomic.Int64
}

const modelLength = 6 * time.Second

// onOneCore runs some loops for modelLength, beside one client's endless heavy jobs. It returns their part of the core.
func onOneCore(t *testing.T, loops int, loop func(ctx context.Context, c *oneCore, i int)) (heavy float64) {
	synctest.Test(t, func(t *testing.T) {
		c, began := &oneCore{}, time.Now()
		c.Scheduler = newScheduler(1, func() func() (time.Duration, bool) {
			return func() (time.Duration, bool) { return time.Duration(c.heavyTime.Load()), true }
		}, func() (time.Duration, bool) { return time.Since(began) - time.Duration(c.foreignTime.Load()), true })
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), modelLength)
		defer cancel()
		c.askers.Go(func() {
			for ctx.Err() == nil {
				_ = c.Run(ctx, Job{Client: "planner", Cost: 200 * time.Millisecond, Tasks: 20, Run: c.heavyTask})
			}
		})
		for i := range loops {
			c.askers.Go(func() {
				for time.Sleep(time.Millisecond / 2); ctx.Err() == nil; {
					loop(ctx, c, i)
				}
			})
		}
		c.askers.Wait()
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

// ask runs a small question of a millisecond, and returns how long it waited.
func (c *oneCore) ask(ctx context.Context, client string) (time.Duration, error) {
	began := time.Now()
	err := c.Run(ctx, Job{Client: client, Tasks: 1, Run: func(int) error { c.compute(time.Millisecond); return nil }})
	return time.Since(began) - time.Millisecond, err
}

// askModestly is a loop that must never wait.
func (c *oneCore) askModestly(ctx context.Context, t *testing.T) {
	if waited, err := c.ask(ctx, "modest"); ctx.Err() == nil && (waited > 0 || err != nil) {
		t.Errorf("a modest client waited %v: %v", waited, err)
	}
	time.Sleep(36 * time.Millisecond)
}

func TestHeavyJobsAndWorkThatYieldsEachGetAShare(t *testing.T) {
	var bulk time.Duration
	heavy := onOneCore(t, 2, func(ctx context.Context, c *oneCore, i int) {
		if i == 0 {
			c.askModestly(ctx, t)
			return
		}
		priority.Yield(ctx, c.Starved)
		c.compute(5 * time.Millisecond)
		bulk += 5 * time.Millisecond
	})
	if heavy < 0.6 || bulk < modelLength/4 {
		t.Errorf("heavy jobs had %.2f of the core, and the other work %v of %v", heavy, bulk, modelLength)
	}
}

func TestOneClientsLightJobsLeaveAnotherItsShare(t *testing.T) {
	var answered atomic.Int64
	heavy := onOneCore(t, 5, func(ctx context.Context, c *oneCore, i int) {
		if i == 0 {
			c.askModestly(ctx, t)
		} else if _, err := c.ask(ctx, "greedy"); err == nil {
			answered.Add(1)
		} else if ctx.Err() == nil {
			t.Errorf("a client that waits for its answers got %v", err)
		}
	})
	if light := float64(answered.Load()) / 4 / float64(modelLength.Milliseconds()); heavy < 0.4 || light < 0.4 {
		t.Errorf("heavy jobs had %.2f of the core, and light ones %.2f", heavy, light)
	}
}

func TestLightJobsThatComeRegardlessAreRefusedOnlyAtAnothersCost(t *testing.T) {
	for client, want := range map[string]bool{"greedy": true, "planner": false} {
		var refused, turnedAway atomic.Bool
		onOneCore(t, 1, func(ctx context.Context, c *oneCore, _ int) {
			if !c.Admits(Job{Client: client}) {
				turnedAway.Store(true)
			}
			c.askers.Go(func() {
				if _, err := c.ask(ctx, client); errors.Is(err, ErrBusy) {
					refused.Store(true)
				}
			})
			time.Sleep(time.Millisecond)
		})
		if refused.Load() != want || turnedAway.Load() != want {
			t.Errorf("%s: refused %v, turned away %v", client, refused.Load(), turnedAway.Load())
		}
	}
}

func TestNothingYieldsToHeavyJobsThatHaveTheirCores(t *testing.T) {
	onOneCore(t, 1, func(ctx context.Context, c *oneCore, _ int) {
		if priority.Yield(ctx, c.Starved) {
			t.Error("it yielded")
		}
		time.Sleep(7 * time.Millisecond)
	})
}

// Live writes may be what takes the cores. Then yielding does not help, and must not stop anything.
func TestWorkGoesOnWhenHeavyJobsStarveAnyway(t *testing.T) {
	var bulk time.Duration
	onOneCore(t, 3, func(ctx context.Context, c *oneCore, i int) {
		switch i {
		case 0:
			c.compute(modelLength)
		case 1:
			c.askModestly(ctx, t)
		default:
			priority.Yield(ctx, c.Starved)
			c.compute(time.Millisecond)
			bulk += time.Millisecond
		}
	})
	if bulk < modelLength/5 {
		t.Errorf("work that yields had %v of %v", bulk, modelLength)
	}
}

func TestNothingYieldsToAnotherProgram(t *testing.T) {
	var held atomic.Int64
	onOneCore(t, 3, func(ctx context.Context, c *oneCore, i int) {
		settled := c.foreignTime.Load() > int64(time.Second)
		switch i {
		case 0:
			c.compute(time.Millisecond)
			c.foreignTime.Add(int64(time.Millisecond / 2))
		case 1:
			if waited, err := c.ask(ctx, "greedy"); settled && ctx.Err() == nil && (waited > 0 || err != nil) {
				held.Add(1)
			}
		default:
			if priority.Yield(ctx, c.Starved) && settled {
				held.Add(1)
			}
			time.Sleep(7 * time.Millisecond)
		}
	})
	if held.Load() > 0 {
		t.Errorf("work was held back %d times", held.Load())
	}
}
