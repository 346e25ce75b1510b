package keeper

import (
	"context"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestARepeatIsNotRefusedWhileTheFirstCopyIsUndecided(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		leader := c.leader()
		l, other := c.node(leader).leader.Load(), c.node(c.others(leader)[0])
		d := declaration("a")
		d.Machines[0].Start = new(l.now() - model.Hour)

		// The leader has found the first copy in time, and its last commit is under way.
		holdQueue(c, l)
		draft := l.Current().Draft(*d.Machines[0].Start - model.Hour)
		if err := draft.Declare(&d); err != nil {
			t.Fatal(err)
		}
		verdict := make(chan error, 1)
		go func() {
			_, err := other.Declare(t.Context(), d)
			verdict <- err
		}()
		c.await("the repeat is answered, or waits", func() bool { return len(verdict)+len(l.queue) > 0 })
		_, err := l.commit(l.Current().With(draft.Change()))
		l.planning.Unlock()
		if repeat := <-verdict; err != nil || repeat != nil {
			t.Errorf("the first copy got %v, and the repeat %v", err, repeat)
		}
	})
}

func TestNoDeclarationIsRefusedForARivalThatFailed(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var early int64
		c := formed(t, 3, func(cfg *Config) {
			cfg.SaveEnds = func(_ context.Context, _ *inventory.Snapshot, ends []model.Fact) ([]error, error) {
				verdicts := make([]error, len(ends))
				for i, end := range ends {
					if end.Ending().End() == early {
						verdicts[i] = new(model.Conflict)
					}
				}
				return verdicts, nil
			}
		})
		c.declare("n1", "a")
		l := c.node(c.leader()).leader.Load()
		early = model.Ceil(l.now(), model.Hour) + model.Hour
		late := early + model.Hour
		retirement := func(end int64) *queued {
			return &queued{Declaration: &wire.Declaration{Machines: []wire.Machine{{Name: "a", End: &end}}}, done: make(chan struct{})}
		}
		loser, rival := retirement(early), retirement(late)
		holdQueue(c, l)
		l.queue <- loser
		l.queue <- rival
		l.planning.Unlock()
		<-loser.done
		<-rival.done
		if end := l.Current().Machine("a").End; !wire.HasCode(loser.err, wire.CodeConflict) || rival.err != nil || end != late {
			t.Errorf("the first got %v and the second %v; the end is %d, want %d", loser.err, rival.err, end, late)
		}
	})
}

// holdQueue takes the planning lock, and has the leader wait for it with a full batch. What comes next stays in its queue.
func holdQueue(c *cluster, l *leader) {
	l.planning.Lock()
	l.queue <- &queued{Declaration: &wire.Declaration{Machines: make([]wire.Machine, batchMachines)}, done: make(chan struct{})}
	c.await("the leader has taken it", func() bool { return len(l.queue) == 0 })
}
