package sched

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// keepBusy runs an endless job until the test ends, and returns how many of its tasks are under way.
func keepBusy(t *testing.T, s *Scheduler, cost time.Duration, task func()) *atomic.Int32 {
	var running atomic.Int32
	ctx, cancel := context.WithCancel(t.Context())
	t.Cleanup(func() { cancel(); s.Close() })
	go func() {
		_ = s.Run(ctx, Job{Cost: cost, Tasks: 1 << 30, Run: func(int) error {
			running.Add(1)
			defer running.Add(-1)
			task()
			return nil
		}})
	}()
	synctest.Wait()
	return &running
}

func TestNarrowingLeavesHeavyTasksAQuarterOfTheCores(t *testing.T) {
	for takes, wantExcess := range map[time.Duration]int{2 * time.Millisecond: 0, time.Second: 6} {
		synctest.Test(t, func(t *testing.T) {
			s := New(8)
			running := keepBusy(t, s, time.Hour, func() { time.Sleep(takes) })
			excess, widen := s.NarrowHeavy()
			time.Sleep(3 * takes / 2)
			synctest.Wait()
			if excess != wantExcess || running.Load() != 2 {
				t.Errorf("tasks of %v: the excess was %d, and %d run", takes, excess, running.Load())
			}
			widen()
			synctest.Wait()
			if running.Load() != 8 {
				t.Errorf("tasks of %v: %d run afterwards", takes, running.Load())
			}
		})
	}
}
