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

	"github.com/lacuna-archive/lacuna/internal/base/asker"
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

// taking is a job of tasks that each take a second.
func taking(client string, cost time.Duration) Job {
	return Job{Client: client, Cost: cost, Tasks: int(cost / time.Second), Run: func(int) error { time.Sleep(time.Second); return nil }}
}

func TestAJobIsRefusedOnlyBehindACrowdOfItsAskersThatHasWaitedLong(t *testing.T) {
	for ahead, want := range map[int]error{burst: context.DeadlineExceeded, 2 * burst: ErrBusy} {
		synctest.Test(t, func(t *testing.T) {
			s := New(1)
			defer s.Close()
			for range ahead {
				go func() { _ = s.Run(t.Context(), taking("a", time.Minute)) }()
			}
			time.Sleep(2 * lately)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			if err := s.Run(ctx, taking("a", time.Minute)); !errors.Is(err, want) {
				t.Errorf("behind %d jobs: %v", ahead, err)
			}
			if err := errors.Join(s.Run(t.Context(), taking("a", time.Second)), s.Run(t.Context(), taking("b", time.Minute))); err != nil {
				t.Errorf("a cheaper job, and another asker's: %v", err)
			}
		})
	}
}

func TestTheRestOfAnAdmittedRequestRunsWhateverHappens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		go func() { _ = s.Run(t.Context(), taking("a", time.Minute)) }()
		synctest.Wait()
		rest := Job{Client: "a", Rank: time.Hour, Since: time.Now()}
		var ran sync.WaitGroup
		ran.Add(2)
		s.Go(rest, ran.Done) // and then the scheduler closes
		s.Close()
		s.Go(rest, ran.Done)
		ran.Wait()
	})
}

func TestTheRestOfARequestDoesNotWaitForWorkersThatAreStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		defer s.Close()
		go func() { _ = s.Run(t.Context(), taking("a", time.Minute)) }()
		synctest.Wait()
		began, ran := time.Now(), 0
		err := s.Run(t.Context(),
			Job{Rank: time.Second, Since: began, Tasks: 3, Run: func(int) error { ran++; return nil }})
		if took := time.Since(began); err != nil || ran != 3 || took != stuckAfter {
			t.Errorf("%d tasks ran in %v: %v", ran, took, err)
		}
	})
}

func TestNoCoreIdlesWhileTasksWaitForTheDisk(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const cores, tasks = 2, 80
		s := New(cores)
		defer s.Close()
		for _, c := range []struct{ reads, atOnce int }{{0, cores}, {1, workersEachCore * cores}, {0, cores}} {
			began := time.Now()
			err := s.Run(t.Context(), Job{Cost: time.Second, Tasks: tasks, Run: func(int) error {
				s.DiskWait(c.reads)
				defer s.DiskWait(-c.reads)
				time.Sleep(time.Millisecond)
				return nil
			}})
			if atOnce := tasks / int(time.Since(began).Milliseconds()); err != nil || atOnce != c.atOnce {
				t.Errorf("with %d reads each, %d tasks ran at once: %v", c.reads, atOnce, err)
			}
		}
	})
}

// shares keeps a job of each user waiting on one core, and returns how many tasks of a thousand the first user gets.
func shares(t *testing.T, users ...string) (first int32) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		defer s.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var askers sync.WaitGroup
		ran := make([]atomic.Int32, len(users))
		for i, user := range users {
			job := Job{Client: user, Cost: 50 * time.Millisecond, Tasks: 5, Run: func(int) error {
				time.Sleep(10 * time.Millisecond)
				ran[i].Add(1)
				return nil
			}}
			askers.Go(func() {
				for ctx.Err() == nil {
					_ = s.Run(ctx, job)
				}
			})
		}
		askers.Wait()
		first = ran[0].Load()
	})
	return first
}

func TestUsersDivideTheirAskersShareOfTheCores(t *testing.T) {
	modest, greedy := asker.For("grafana", "modest"), asker.For("grafana", "greedy")
	if got := shares(t, modest, greedy, greedy, greedy, greedy, greedy); got < 400 {
		t.Errorf("beside a user with five jobs, another got %d tasks", got)
	}
	users := []string{"script"}
	for _, name := range "abcdefgh" {
		users = append(users, asker.For("grafana", string(name)))
	}
	if got := shares(t, users...); got < 450 {
		t.Errorf("beside an asker with eight names, another got %d tasks", got)
	}
}

func TestLightJobsTakeTurnsWithHeavyOnesOnlyIfTheyWouldStarveAnothers(t *testing.T) {
	busy := asker.For("grafana", "busy")
	for planner, want := range map[string]bool{"script": true, asker.For("grafana", "planner"): true, busy: false} {
		synctest.Test(t, func(t *testing.T) {
			s := New(1)
			defer s.Close()
			for range 3 {
				_ = s.Run(t.Context(), Single(busy, 0, func() error { time.Sleep(time.Second); return nil }))
			}
			go func() { _ = s.Run(t.Context(), taking(planner, time.Minute)) }()
			synctest.Wait()
			if got := s.classify(&Job{Client: busy}) == s.heavy; got != want || s.classify(&Job{Client: "modest"}) != s.light {
				t.Errorf("beside %q, they take turns: %v", planner, got)
			}
		})
	}
}

func TestStarvationIsToldWhileHeavyTasksWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		defer s.Close()
		s.watch.processClock = func() (time.Duration, bool) { return 0, false }
		var told atomic.Int32
		s.OnStarved(func() { told.Add(1) })
		for _, c := range []struct {
			cost time.Duration
			told bool
		}{{time.Second, false}, {2 * time.Second, true}, {time.Second, false}} {
			_ = s.Run(t.Context(), taking("a", c.cost))
			if n := told.Swap(0); n > 50 != c.told || n > 0 != c.told || s.Starved() {
				t.Errorf("a job of %v had it told %d times", c.cost, n)
			}
		}
	})
}

func TestAJobThatWaitsForTheDiskLeavesTheCoresToLaterOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const read = 20 * time.Millisecond
		s := New(2)
		defer s.Close()
		go func() {
			_ = s.Run(t.Context(), Job{Cost: 2 * LightCost, Tasks: 400, Run: func(int) error {
				s.DiskWait(1)
				defer s.DiskWait(-1)
				time.Sleep(read)
				return nil
			}})
		}()
		s.DiskWait(2 * workersEachCore) // real reads do not all end in one instant
		time.Sleep(time.Millisecond)
		began := time.Now()
		err := s.Run(t.Context(), Job{Cost: 2 * LightCost, Tasks: 20, Run: func(int) error { time.Sleep(time.Millisecond); return nil }})
		if took := time.Since(began); err != nil || took > 2*read {
			t.Errorf("it took %v: %v", took, err)
		}
	})
}

func TestAWideRequestQueuesOnlyForWhatIsWorthAWorker(t *testing.T) {
	for cost, queues := range map[time.Duration]bool{0: true, time.Microsecond: false, time.Millisecond: true} {
		synctest.Test(t, func(t *testing.T) {
			s := New(1)
			defer s.Close()
			go func() { _ = s.Run(t.Context(), taking("a", time.Minute)) }()
			synctest.Wait()
			began := time.Now()
			err := s.Run(t.Context(), Job{Client: "a", Cost: cost, Rank: time.Second, Tasks: 1, Run: func(int) error { return nil }})
			if err != nil || time.Since(began) > 0 != queues {
				t.Errorf("a step of %v waited %v: %v", cost, time.Since(began), err)
			}
		})
	}
}

func TestAJobThatHasHadEnoughEndsButHidesNoFailure(t *testing.T) {
	for _, want := range []error{nil, errors.New("a damaged file")} {
		synctest.Test(t, func(t *testing.T) {
			s := New(2)
			defer s.Close()
			err := s.Run(t.Context(), Job{Cost: time.Second, Tasks: 9, Run: func(task int) error {
				time.Sleep(time.Duration(task+1) * time.Millisecond)
				return []error{ErrEnough, want}[task]
			}})
			if !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
}

func TestBusyAskersLightJobsTakeNoTurnsWithUpkeep(t *testing.T) {
	for _, upkeep := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			s := New(1)
			defer s.Close()
			light := Single("asker", time.Millisecond, func() error { time.Sleep(time.Millisecond); return nil })
			for range 3000 {
				_ = s.Run(t.Context(), light)
			}
			heavy := Job{Client: "node", Upkeep: upkeep, Cost: time.Second, Tasks: 10, Run: func(int) error { time.Sleep(5 * time.Millisecond); return nil }}
			go func() { _ = s.Run(t.Context(), heavy) }()
			synctest.Wait()
			began := time.Now()
			err := s.Run(t.Context(), light)
			if waited := time.Since(began) > time.Millisecond; err != nil || waited == upkeep {
				t.Errorf("beside a job whose Upkeep is %v, it took %v: %v", upkeep, time.Since(began), err)
			}
		})
	}
}
