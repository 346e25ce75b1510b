package ingest

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

func saveOne(t *testing.T, s *Service, snapshot *inventory.Snapshot) {
	t.Helper()
	writes := []shardWrite{{facts: []model.Fact{{Kind: model.Mark, Period: 10, Time: 100}}}}
	placement := func() *inventory.Snapshot { return snapshot }
	if err := s.dispatch(t.Context(), opSave, s.live, placement, writes); err != nil {
		t.Fatal(err)
	}
}

func TestANodeWithAStuckDiskHandsItsWritesOnUntilItRecovers(t *testing.T) {
	mended := make(chan struct{})
	sick := &fakeReplica{verdict: func(ctx context.Context, _ model.Fact) error {
		select {
		case <-mended:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}}
	s, snapshot := services(t, sick, &fakeReplica{verdict: saves}, &fakeReplica{verdict: saves})
	for range 100 {
		saveOne(t, s, snapshot)
	}
	if calls := sick.calls.Load(); calls > 10 {
		t.Errorf("%d of 100 writes went to the sick origin", calls)
	}
	close(mended)
	waittest.Within(t, 10*time.Second, "it is its own origin again", func() bool {
		saveOne(t, s, snapshot)
		return !s.gauge.Shunned("n0", s.live.kind)
	})
}

func TestOriginsAreRankedByFitnessAndThenDistance(t *testing.T) {
	const ms = time.Millisecond
	best := []candidate{
		{sound, 0, 9}, {sound, 33 * ms, 1}, {sound, 30 * ms, 2}, {sound, 80 * ms, 0},
		{shunned, 0, 0}, {silent, 0, 0},
	}
	for i, a := range best {
		for j, b := range best {
			if a.before(b) != (i < j) {
				t.Errorf("%v before %v: %v", a, b, a.before(b))
			}
		}
	}
}

// Each hedge is a second copy of the work, so when every origin is slow there must soon be none.
func TestWritesAreNotHedgedWhenAllOriginsAreSlow(t *testing.T) {
	l, hedges := &lane{hedgeAfter: 120 * time.Millisecond}, 0
	for i := range 1000 {
		took := 200*time.Millisecond + time.Duration(i*7919%1000)*time.Millisecond
		if took > l.patience() {
			hedges++
		}
		l.observe(took)
	}
	if hedges > 20 {
		t.Errorf("%d of 1000 writes were hedged", hedges)
	}
}

type laggingPeers struct {
	Replica
	quicker, slower time.Duration
}

func (p laggingPeers) Lags() (_, _ time.Duration) { return p.quicker, p.slower }

func TestBacklogFollowsTheQuickerPeerWithinABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const work = 5 * time.Millisecond
		var brake lagBrake
		slowdown := func(peers laggingPeers, bytes int64) float64 {
			began := time.Now()
			for range 1000 {
				brake.await(peers, bytes)
				time.Sleep(work)
			}
			return float64(time.Since(began)) / float64(1000*work)
		}
		oneSlow := laggingPeers{slower: time.Second}
		if got := slowdown(laggingPeers{}, 1); got != 1 {
			t.Errorf("with sound peers backlog takes %.1f times as long", got)
		}
		if got := slowdown(laggingPeers{slower: lagWait}, 1); got < 1.3 || got > 1.6 {
			t.Errorf("with one peer a little behind backlog takes %.1f times as long", got)
		}
		if got := slowdown(oneSlow, 1); got < 1.03 || got > 1.1 {
			t.Errorf("with one slow peer backlog takes %.1f times as long", got)
		}
		if got := slowdown(laggingPeers{quicker: time.Second, slower: time.Second}, 1); got < 30 {
			t.Errorf("with two slow peers backlog takes %.1f times as long", got)
		}
		if got := slowdown(oneSlow, maxOwed/100); got < 25 {
			t.Errorf("past the bound backlog takes %.1f times as long", got)
		}
		if time.Sleep(levelAfter + time.Second); slowdown(oneSlow, 1) > 1.1 {
			t.Error("what was owed is never forgotten")
		}
	})
}

func TestASickNodeDoesNotPaceBacklogByItsOwnBarriers(t *testing.T) {
	s, _ := services(t, nil, nil, nil)
	s.gauge.Report("n0", s.backlog.kind, gauge.Reply{Took: time.Second, Outrun: true})
	s.probe() // a barrier would need an inventory and a replica, and this node has neither
	if _, probed := s.pacer.best["n0"]; !probed {
		t.Error("the pacer was not told that nothing is held up")
	}
}
