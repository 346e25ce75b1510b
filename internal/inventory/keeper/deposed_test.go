package keeper

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

// loneLeader returns a leader of three whose own jobs are idle, and which can reach nobody. Raft has not told it so yet.
func loneLeader(t *testing.T, ending []model.Fact, saveEnds EndsFunc) *leader {
	c := formed(t, 3, nil)
	c.declare("n1", "a")
	n := c.node(c.leader())
	reigning := n.leader.Load()
	reigning.planning.Lock()
	t.Cleanup(reigning.planning.Unlock)
	l := &leader{Keeper: n.Keeper, reign: reigning.reign, branch: reigning.branch}
	l.lasting, l.end = context.WithCancel(t.Context())
	change := l.Current().Next()
	change.Ending = ending
	if _, err := l.commit(change); err != nil {
		t.Fatal(err)
	}
	l.cfg.SaveEnds = saveEnds
	for _, name := range c.others(n.cfg.Name) {
		c.kill(name)
	}
	return l
}

// hearOfSuccessor gives a leader's ledger a change by its successor, as any peer may.
func hearOfSuccessor(t *testing.T, l *leader, ending []model.Fact) {
	change := l.Current().Next()
	change.Ending = ending
	l.Current().Stamp(change, l.branch+2)
	if err := l.ledger.Learn(change.Encode()); err != nil {
		t.Error(err)
	}
}

func endOfTheFirstMachine(seq int64) []model.Fact {
	return []model.Fact{{Source: model.NewSourceID(1, 1), Kind: model.End, Period: 30_000, Seq: seq, Time: 30_000}}
}

func TestADeposedLeaderLiftsNoEndOfItsSuccessor(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var lifted atomic.Int32
		l := loneLeader(t, nil, func(_ context.Context, _ *inventory.Snapshot, ends []model.Fact) ([]error, error) {
			lifted.Add(int32(len(ends)))
			return make([]error, len(ends)), nil
		})
		hearOfSuccessor(t, l, endOfTheFirstMachine(100))
		if done := l.lift(); done || lifted.Load() != 0 {
			t.Errorf("it lifted %d ends, and is done: %v", lifted.Load(), done)
		}
	})
}

func TestALeaderThatIsDeposedWhileItLiftsGivesUp(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var l *leader
		var lifted []model.Fact
		own := endOfTheFirstMachine(2)
		l = loneLeader(t, own, func(_ context.Context, _ *inventory.Snapshot, ends []model.Fact) ([]error, error) {
			lifted = ends
			hearOfSuccessor(t, l, nil)
			return make([]error, len(ends)), nil
		})
		if l.lift() || len(lifted) != 1 || lifted[0].Seq != 3 {
			t.Errorf("it lifted %v, or claims to have struck them off", lifted)
		}
	})
}
