package sched

import (
	"context"
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// order runs jobs on one core, each arriving a moment after the one before, and returns the names
// of their tasks as they ran. Each task takes a millisecond.
func order(t *testing.T, jobs map[int]Job, names string) (ran string) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		defer s.Close()
		var askers sync.WaitGroup
		var mu sync.Mutex
		for i := range len(jobs) {
			j := jobs[i]
			j.Run = func(int) error {
				time.Sleep(time.Millisecond)
				mu.Lock()
				defer mu.Unlock()
				ran += names[i : i+1]
				return nil
			}
			askers.Go(func() {
				if err := s.Run(t.Context(), j); err != nil {
					t.Error(err)
				}
			})
			time.Sleep(time.Microsecond)
		}
		askers.Wait()
	})
	return ran
}

func TestCheapJobsPassCostlyOnes(t *testing.T) {
	got := order(t, map[int]Job{0: {Cost: time.Minute, Tasks: 5}, 1: {Cost: time.Second, Tasks: 2}}, "Hm")
	if got != "HmmHHHH" {
		t.Errorf("ran %s", got)
	}
}

func TestAJobIsPassedForLongOnlyUnderStrain(t *testing.T) {
	for _, c := range []struct {
		cheap int // jobs that wait already
		want  bool
	}{{cheap: 0, want: false}, {cheap: 10, want: true}} {
		synctest.Test(t, func(t *testing.T) {
			s := New(1)
			defer s.Close()
			var askers sync.WaitGroup
			var cheapDone atomic.Int32
			ask := func(cost time.Duration, done func()) {
				askers.Go(func() {
					if s.Run(t.Context(), Job{Cost: cost, Tasks: 10, Run: func(int) error { time.Sleep(cost / 10); return nil }}) == nil {
						done()
					}
				})
				synctest.Wait()
			}
			cheap := func() { ask(100*time.Millisecond, func() { cheapDone.Add(1) }) }
			for range 1 + c.cheap {
				cheap()
			}
			var passedBy int32
			ask(200*time.Millisecond, func() { passedBy = cheapDone.Load() })
			const later = 30
			for range later { // as fast as they are done
				time.Sleep(100*time.Millisecond - time.Microsecond)
				cheap()
			}
			askers.Wait()
			if long := passedBy > later; long != c.want {
				t.Errorf("behind %d more jobs, a costly one waited for %d", c.cheap, passedBy)
			}
		})
	}
}

func TestLightJobsNeverWaitForHeavyOnes(t *testing.T) {
	got := order(t, map[int]Job{0: {Client: "a", Cost: time.Second, Tasks: 4}, 1: {Client: "b", Cost: time.Millisecond, Tasks: 2}}, "Hl")
	if got != "HlHlHH" {
		t.Errorf("ran %s", got)
	}
}

func TestBackgroundJobsGiveWay(t *testing.T) {
	got := order(t, map[int]Job{0: {Background: true, Tasks: 3}, 1: {Client: "a", Cost: time.Hour, Tasks: 3}}, "bH")
	if got != "bHHHbb" {
		t.Errorf("ran %s", got)
	}
}

func TestClientsGetEqualShares(t *testing.T) {
	greedy, modest := Job{Client: "a", Cost: time.Second / 2, Tasks: 10}, Job{Client: "b", Cost: time.Minute, Tasks: 5}
	got := order(t, map[int]Job{0: greedy, 1: greedy, 2: greedy, 3: modest}, "aaab")
	if strings.Count(got[:11], "b") != 5 {
		t.Errorf("ran %s", got)
	}
}

func TestAJobStopsEarly(t *testing.T) {
	s := New(2)
	failure := errors.New("failure")
	for _, want := range []error{failure, context.Canceled, ErrClosed} {
		ctx, cancel := context.WithCancel(t.Context())
		var running atomic.Int32
		err := s.Run(ctx, Job{Cost: time.Hour, Tasks: 1 << 60, Run: func(task int) error {
			running.Add(1)
			defer running.Add(-1)
			switch {
			case task != 10:
			case errors.Is(want, failure):
				return failure
			case errors.Is(want, ErrClosed):
				go s.Close()
			default:
				cancel()
			}
			return nil
		}})
		if cancel(); !errors.Is(err, want) || running.Load() != 0 {
			t.Errorf("got %v with %d tasks running, want %v", err, running.Load(), want)
		}
	}
}

func TestOnlyJobsThatWouldWaitLongAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		defer s.Close()
		run := func(client string, cost time.Duration) error {
			return s.Run(t.Context(), Job{Client: client, Cost: cost, Tasks: int(cost / time.Second), Run: func(int) error {
				time.Sleep(time.Second)
				return nil
			}})
		}
		go func() { _ = run("a", time.Minute) }()
		time.Sleep(time.Millisecond)
		if err := run("a", time.Minute); !errors.Is(err, ErrBusy) {
			t.Errorf("a second vast job: %v", err)
		}
		if err := errors.Join(run("a", time.Second), run("b", 10*time.Second)); err != nil {
			t.Errorf("a cheaper job, and another client's: %v", err)
		}
	})
}
