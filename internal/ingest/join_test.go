package ingest

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// timedJoiner has origins that take a fixed time, and counts its dispatches.
func timedJoiner(takes time.Duration, dispatches *atomic.Int64) *joiner {
	usual := new(atomic.Int64)
	usual.Store(int64(takes))
	return &joiner{usual: usual, send: func(jobs []*job) {
		dispatches.Add(1)
		time.Sleep(takes)
		for _, j := range jobs {
			j.finish(nil)
		}
	}}
}

func TestDispatchesFollowTimeAndNotWriters(t *testing.T) {
	for _, c := range []struct {
		every, takes, longest time.Duration
		most                  int64
	}{
		{3 * time.Millisecond, 10 * time.Millisecond, 10 * time.Millisecond, 334}, // few on their way: no wait
		{time.Millisecond, 10 * time.Millisecond, 10*time.Millisecond + leastJoinWait, 110},
		{100 * time.Microsecond, 10 * time.Millisecond, 10*time.Millisecond + leastJoinWait, 110},
		{time.Millisecond, time.Minute, time.Minute + mostJoinWait, 22}, // a stuck dispatch holds up no other
	} {
		synctest.Test(t, func(t *testing.T) {
			var dispatches atomic.Int64
			var writers sync.WaitGroup
			j := timedJoiner(c.takes, &dispatches)
			for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(c.every) {
				writers.Go(func() {
					began := time.Now()
					if _, err := j.save(t.Context(), []shardWrite{{}}); err != nil || time.Since(began) > c.longest {
						t.Errorf("%+v: took %v: %v", c, time.Since(began), err)
					}
				})
			}
			if writers.Wait(); dispatches.Load() > c.most {
				t.Errorf("%+v: %d dispatches", c, dispatches.Load())
			}
		})
	}
}

func TestACallerThatLeavesHarmsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		j := timedJoiner(10*time.Millisecond, new(atomic.Int64))
		var writers sync.WaitGroup
		for i := range 100 {
			ctx, cancel := context.WithTimeout(t.Context(), time.Duration(i%2)*time.Hour)
			defer cancel()
			writers.Go(func() {
				if _, err := j.save(ctx, []shardWrite{{}}); (err == nil) != (i%2 == 1) {
					t.Errorf("write %d: %v", i, err)
				}
			})
		}
		writers.Wait()
		time.Sleep(time.Second)
		if synctest.Wait(); j.underWay != 0 {
			t.Errorf("%d writes are still counted", j.underWay)
		}
	})
}

// Among 600 sound writes to one shard, one conflicts, one is refused for now, one finds no replica, and
// one is contested for as long as any sound one is not saved.
func TestJoinedWritesHaveTheirOwnFates(t *testing.T) {
	const conflicting, busy, lost, contested, callers = 100, 200, 300, 400, 604
	var sound sync.WaitGroup
	sound.Add(callers - 4)
	verdict := func(_ context.Context, f model.Fact) error {
		switch f.Seq {
		case conflicting:
			return &model.Conflict{Reason: "taken"}
		case busy:
			return replica.ErrBusy
		case lost:
			return replica.ErrUnavailable
		case contested:
			sound.Wait()
		}
		return nil
	}
	origin := &fakeReplica{verdict: verdict}
	s, snapshot := services(t, origin, origin, origin)
	jobs, errs := make([]*job, callers), make([]error, callers)
	for i := range jobs {
		writes := []shardWrite{{facts: []model.Fact{{Kind: model.Mark, Period: 10, Seq: int64(i), Time: 100_000}}}}
		jobs[i] = &job{writes: writes, finish: func(err error) {
			if errs[i] = err; i%100 != 0 || i < conflicting || i > contested {
				sound.Done()
			}
		}}
	}
	s.dispatchJobs(t.Context(), opSave, s.live, func() *inventory.Snapshot { return snapshot }, jobs)
	for i, j := range jobs {
		_, conflict := errors.AsType[*model.Conflict](errors.Join(j.writes[0].verdicts...))
		code := map[int]string{busy: wire.CodeOverloaded, lost: wire.CodeUnavailable}[i]
		wrongError := (errs[i] == nil) != (code == "") || code != "" && !wire.HasCode(errs[i], code)
		if conflict != (i == conflicting) || wrongError {
			t.Errorf("write %d: verdicts %v, error %v", i, j.writes[0].verdicts, errs[i])
		}
	}
}

func TestOnlyACrowdOfUnhurriedWritesWaitsForTheBeat(t *testing.T) {
	for _, c := range []struct {
		unhurried      bool
		every, longest time.Duration
		most           int64
	}{
		{true, time.Millisecond, beatEvery, 60},
		{true, beatEvery, 0, 50},
		{false, time.Millisecond, 0, 1000},
	} {
		synctest.Test(t, func(t *testing.T) {
			var dispatches atomic.Int64
			var writers sync.WaitGroup
			j, ctx := timedJoiner(0, &dispatches), t.Context()
			j.beat.send = j.send
			if c.unhurried {
				ctx = Unhurried(ctx)
			}
			for end := time.Now().Add(time.Second); time.Now().Before(end); time.Sleep(c.every) {
				writers.Go(func() {
					began := time.Now()
					if _, err := j.save(ctx, []shardWrite{{}}); err != nil || time.Since(began) > c.longest {
						t.Errorf("%+v: took %v: %v", c, time.Since(began), err)
					}
				})
			}
			writers.Wait()
			if dispatches.Load() > c.most {
				t.Errorf("%+v: %d dispatches", c, dispatches.Load())
			}
		})
	}
}
