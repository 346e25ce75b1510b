package sched

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// taking returns a job whose tasks take so many times what they are expected to.
func taking(client string, cost, times time.Duration) Job {
	return Job{Client: client, Cost: cost, Tasks: 2, Run: func(int) error { time.Sleep(times * cost / 2); return nil }}
}

func TestAnOverloadIsShedAtOnceAndWhatIsAdmittedEnds(t *testing.T) {
	const length, between = 30 * time.Second, 20 * time.Millisecond
	for _, c := range []struct {
		name                    string
		clients, times, longest time.Duration
	}{
		{"one client", 1, 1, starvedAfter + shedAfter + time.Second},
		{"estimates are low", 1, 4, starvedAfter + shedAfter + time.Second},
		{"many clients", 50, 1, 7500 * time.Millisecond}, // two costly jobs, on a fiftieth of the cores
	} {
		synctest.Test(t, func(t *testing.T) {
			s, rng := New(2), rand.New(rand.NewPCG(1, 2))
			defer s.Close()
			var askers sync.WaitGroup
			var done atomic.Int64
			for range length / between { // over twice what two cores can do
				cost := (50 + 100*time.Duration(rng.IntN(2))) * time.Millisecond / c.times
				j := taking(time.Duration(rng.Int64N(int64(c.clients))).String(), cost, c.times)
				if began := time.Now(); s.Admits(j) {
					askers.Go(func() {
						if err := s.Run(t.Context(), j); err != nil || time.Since(began) > c.longest {
							t.Errorf("%s: an admitted job ended after %v with %v", c.name, time.Since(began), err)
						}
						done.Add(int64(cost * c.times))
					})
				}
				time.Sleep(between)
			}
			if busy := time.Duration(done.Load()); busy < 2*length*97/100 {
				t.Errorf("%s: two cores did %v of work in %v", c.name, busy, length)
			}
			askers.Wait()
		})
	}
}

func TestOnlyACrowdIsTurnedAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		defer s.Close()
		flood := taking("flood", 80*time.Millisecond, 1)
		for i := range crowd {
			if !s.Admits(flood) {
				t.Fatalf("turned away behind %d jobs", i)
			}
			go func() { _ = s.Run(t.Context(), flood) }()
			time.Sleep(time.Microsecond)
		}
		if s.Admits(flood) {
			t.Error("admitted behind a crowd that takes 2.5 s")
		}
		for _, j := range []Job{taking("other", flood.Cost, 1), taking("flood", 2*LightCost, 1), {Client: "flood"}} {
			if !s.Admits(j) {
				t.Errorf("%s's job of %v is turned away, though it would pass the crowd", j.Client, j.Cost)
			}
		}
	})
}

func TestTheRestOfAnAdmittedRequestRunsWhateverHappens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		go func() { _ = s.Run(t.Context(), taking("a", time.Minute, 1)) }()
		synctest.Wait()
		rest := Job{Client: "a", Rank: time.Hour, Since: time.Now()}
		var ran sync.WaitGroup
		ran.Add(2)
		s.Go(rest, ran.Done) // behind more than a new job may wait for, and then the scheduler closes
		s.Close()
		s.Go(rest, ran.Done)
		ran.Wait()
	})
}

func TestTheRestOfARequestDoesNotWaitForWorkersThatAreStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(2)
		defer s.Close()
		go func() { _ = s.Run(t.Context(), taking("a", time.Minute, 1)) }()
		synctest.Wait()
		began, ran := time.Now(), 0
		err := s.Run(t.Context(),
			Job{Rank: time.Second, Since: began, Tasks: 3, Run: func(int) error { ran++; return nil }})
		if took := time.Since(began); err != nil || ran != 3 || took != stuckAfter {
			t.Errorf("%d tasks ran in %v: %v", ran, took, err)
		}
	})
}

func TestOneLongJobTurnsNobodyAwayFromAShortQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		defer s.Close()
		long := Job{Cost: 4 * time.Second, Tasks: 40, Run: func(int) error { time.Sleep(time.Second / 10); return nil }}
		go func() { _ = s.Run(t.Context(), long) }()
		time.Sleep(3850 * time.Millisecond)
		short := taking("", 20*time.Millisecond, 1)
		for range crowd {
			go func() { _ = s.Run(t.Context(), short) }()
		}
		if synctest.Wait(); !s.Admits(short) {
			t.Error("turned away behind 0.8 s of work")
		}
	})
}

func TestSharesThatOtherNodesAdmittedAreRefusedByThePace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := New(1)
		defer s.Close()
		var askers sync.WaitGroup
		var answered atomic.Int64
		for range 1000 { // five times what a core can do, and each takes five times its estimate
			askers.Go(func() {
				began := time.Now()
				if s.Run(t.Context(), taking("a", 20*time.Millisecond, 5)) != nil {
					return
				}
				if answered.Add(1); time.Since(began) > 2*maxHeavyWait {
					t.Errorf("a job took %v", time.Since(began))
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		if askers.Wait(); answered.Load() < 200 {
			t.Errorf("only %d were answered", answered.Load())
		}
	})
}
