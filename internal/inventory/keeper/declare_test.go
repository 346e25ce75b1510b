package keeper

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestDeclarationIsOnAQuorumOfEveryShard(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 7, nil)
		for i, via := range c.running() {
			version := c.declare(via, via+".machine")
			if again := c.declare("n7", via+".machine"); version != uint64(i+1) || again != version {
				t.Fatalf("versions %d and %d, want %d", version, again, i+1)
			}
			s := c.node(via).Current()
			if got := s.Quorums(func(node string) bool { return c.node(node).Durable() >= s.Revision }); got != len(s.Shards) {
				t.Fatalf("a quorum holds it in %d of %d shards", got, len(s.Shards))
			}
		}
	})
}

func TestConcurrentDeclarationsSurviveLosingTheLeader(t *testing.T) {
	for _, fault := range []string{"killed", "frozen"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				c := formed(t, 3, nil)
				leader := c.leader()
				others := c.others(leader)
				var done atomic.Int32
				var names sync.Map
				var askers sync.WaitGroup
				for asker := range 20 {
					askers.Go(func() {
						for i := range 10 {
							name := fmt.Sprint("m", asker, ".", i)
							if _, err := c.node(others[asker%2]).Declare(t.Context(), declaration(name)); err != nil {
								t.Error(err)
							}
							names.Store(name, true)
							done.Add(1)
						}
					})
				}
				c.await("some are done", func() bool { return done.Load() > 30 })
				if fault == "killed" {
					c.kill(leader)
				} else {
					c.freeze(leader)
				}
				askers.Wait()
				c.thaw(leader)
				for _, node := range c.running() {
					for name := range names.Range {
						c.knows(node, name.(string))
					}
				}
			})
		})
	}
}

// With four nodes of seven up, Raft commits but a shard has no quorum.
func TestDelayedDeclarationFalsifiesNothing(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 7, nil)
		n := c.node(c.leader())
		var away []string
		for _, shard := range n.Current().Shards {
			if shard.SeatOf(n.cfg.Name) < 0 {
				away = shard.Holders()[:2]
			}
		}
		l := n.leader.Load()
		soon := model.Ceil(time.Now().UnixMilli()+300, 10)
		fast := map[string]wire.Stream{"load": {Period: 10}}
		batch := []*queued{
			{done: make(chan struct{}), Declaration: &wire.Declaration{Machines: []wire.Machine{{Name: "default", Site: "ayr", Streams: fast}}}},
			{done: make(chan struct{}), Declaration: &wire.Declaration{Machines: []wire.Machine{{Name: "explicit", Site: "ayr", Streams: fast, Start: &soon}}}},
		}
		explicit := batch[1]
		c.await("all are healthy", func() bool { return n.Current().Quorums(n.peers.Healthy) == len(n.Current().Shards) })
		for _, name := range away {
			c.freeze(name)
		}
		var committing sync.WaitGroup
		committing.Go(func() {
			if _, err := l.commitBatch(batch); err != nil {
				t.Error(err)
			}
		})
		c.await("the explicit start has passed", func() bool { return time.Now().UnixMilli() > soon })

		// A query that the sources could change either waits, or was answered before the intent.
		expired, cancel := context.WithCancel(t.Context())
		cancel()
		if n.Current().Intent() != nil {
			if _, err := n.Decided(expired, "load", nil, time.Now().UnixMilli()); err == nil {
				t.Error("a query passed an open intent")
			}
		}
		elsewhere, _ := catalog.ParseMatchers(`site="troon"`)
		if _, err := n.Decided(expired, "load", elsewhere, time.Now().UnixMilli()); err != nil {
			t.Errorf("a query about another site waited: %v", err)
		}

		thawed := time.Now().UnixMilli()
		for _, name := range away {
			c.thaw(name)
		}
		committing.Wait()
		if source, ok := n.Current().Source("default", "load"); !ok || source.Start <= thawed {
			t.Errorf("the source is %+v; its start must be after %d, when it could first be known everywhere", source.Stream, thawed)
		}
		if !wire.HasCode(explicit.refusal, wire.CodeBackdated) || n.Current().Machine("explicit") != nil || n.Current().Intent() != nil {
			t.Errorf("the start that passed meanwhile: %v", explicit.refusal)
		}
	})
}

func TestNewLeaderWithdrawsAnOpenIntent(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		leader := c.leader()
		l := c.node(leader).leader.Load()
		s, err := l.edit(func(s *inventory.Snapshot) (*inventory.Change, error) {
			draft, change := s.Draft(l.now()), s.Next()
			err := draft.Declare(new(declaration("a")))
			change.Intent = draft.Intent()
			return change, err
		})
		if err != nil || l.spread(s) != nil {
			t.Fatal(err)
		}
		c.kill(leader)
		c.knows(c.running()[0])
		s, err = c.node(c.running()[0]).Decided(t.Context(), "load", nil, model.MaxTime)
		if err != nil || s.Machine("a") != nil {
			t.Fatalf("after the leader's death: %v", err)
		}
	})
}

func TestEndsAreAllCheckedBeforeAnyIsSaved(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var saved atomic.Int32
		c := formed(t, 3, func(cfg *Config) {
			cfg.CheckEnds = func(_ context.Context, s *inventory.Snapshot, ends []model.Fact) ([]error, error) {
				verdicts := make([]error, len(ends))
				for i, end := range ends {
					if s.MachineByID(end.Source.Machine()).Name == "busy" {
						verdicts[i] = new(model.Conflict)
					}
				}
				return verdicts, nil
			}
			cfg.SaveEnds = func(_ context.Context, _ *inventory.Snapshot, ends []model.Fact) ([]error, error) {
				saved.Add(int32(len(ends)))
				return make([]error, len(ends)), nil
			}
		})
		c.declare("n1", "a", "busy")
		end := time.Now().Add(time.Hour).UnixMilli()
		d := wire.Declaration{Machines: []wire.Machine{{Name: "a", End: &end}, {Name: "busy", End: &end}}}
		_, err := c.node("n2").Declare(t.Context(), d)
		if !wire.HasCode(err, wire.CodeConflict) || !strings.Contains(err.Error(), `"busy"`) || saved.Load() != 0 {
			t.Fatalf("saved %d ends, error %v", saved.Load(), err)
		}
		d.Machines = d.Machines[:1]
		if _, err := c.node("n2").Declare(t.Context(), d); err != nil || saved.Load() != 1 || c.node("n2").Current().Machine("a").End != end {
			t.Fatalf("saved %d ends, error %v", saved.Load(), err)
		}
	})
}

func TestEndsOfAFailedRetirementAreLifted(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var mu sync.Mutex
		endings := map[string]model.Ending{}
		var hang atomic.Bool
		c := formed(t, 3, func(cfg *Config) {
			cfg.SaveEnds = func(ctx context.Context, s *inventory.Snapshot, ends []model.Fact) ([]error, error) {
				verdicts := make([]error, len(ends))
				mu.Lock()
				for i, end := range ends {
					if name := s.MachineByID(end.Source.Machine()).Name; name == "busy" && end.Ending().End() != model.Forever {
						verdicts[i] = new(model.Conflict)
					} else if end.Ending().Supersedes(endings[name]) {
						endings[name] = end.Ending()
					}
				}
				mu.Unlock()
				if hang.Swap(false) {
					<-ctx.Done()
				}
				return verdicts, ctx.Err()
			}
		})
		awaitEnd := func(attemptAfter, want int64) int64 {
			var got model.Ending
			c.await(fmt.Sprint("the end is ", want), func() bool {
				mu.Lock()
				defer mu.Unlock()
				got = endings["a"]
				return got.Seq > attemptAfter && got.End() == want
			})
			return got.Seq
		}
		c.declare("n1", "a", "busy")
		end := model.Ceil(time.Now().Add(time.Hour).UnixMilli(), model.Hour)
		d := wire.Declaration{Machines: []wire.Machine{{Name: "a", End: &end}, {Name: "busy", End: &end}}}
		if _, err := c.node("n2").Declare(t.Context(), d); !wire.HasCode(err, wire.CodeConflict) {
			t.Fatal(err)
		}
		attempt := awaitEnd(0, model.Forever)

		// The leader dies with the end saved, and nobody asks again.
		d.Machines = d.Machines[:1]
		leader := c.node(c.leader())
		c.await("the list is empty", func() bool { return len(leader.Current().Ending) == 0 })
		hang.Store(true)
		go leader.takeRequest(t.Context(), request{Declare: &d}) //nolint:errcheck // it dies
		attempt = awaitEnd(attempt, end)
		c.kill(leader.cfg.Name)
		attempt = awaitEnd(attempt, model.Forever)

		n := c.node(c.running()[0])
		if _, err := n.Declare(t.Context(), d); err != nil {
			t.Fatal(err)
		}
		c.await("the list is empty", func() bool { return len(n.Current().Ending) == 0 })
		awaitEnd(attempt, end)
	})
}

func TestOneWrongClockMovesNeitherStartNorHorizon(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		const day = 24 * time.Hour
		noon := time.Until(time.Now().Truncate(day).Add(day / 2))
		var ahead [3]atomic.Int64
		c := formed(t, 3, func(cfg *Config) {
			cfg.Retention = 7 * day
			cfg.Now = func() time.Time { return time.Now().Add(noon + time.Duration(ahead[cfg.Name[1]-'1'].Load())) }
		})
		now := time.Now().Add(noon).UnixMilli()
		horizon := model.Floor(now, model.Day) - 8*model.Day
		leader := c.leader()
		n := c.node(leader)
		ahead[leader[1]-'1'].Store(int64(400 * day))
		n.reachHealthy(t.Context())
		c.declare(leader, "a")
		if start := n.Current().Machine("a").Start; start < now || start > now+model.Hour {
			t.Errorf("start %d at time %d", start, now)
		}
		if err := n.leader.Load().expire(n.gatherReports(t.Context(), n.Current().Cluster)); err != nil || n.Current().Horizon != horizon {
			t.Fatalf("horizon %d, want %d; %v", n.Current().Horizon, horizon, err)
		}

		end := now + model.Hour
		if _, err := n.Declare(t.Context(), wire.Declaration{Machines: []wire.Machine{{Name: "a", End: &end}}}); err != nil {
			t.Fatal(err)
		}
		second := c.node(c.others(leader)[0])
		ahead[second.cfg.Name[1]-'1'].Store(int64(9 * day))
		if err := second.ConfirmClock(t.Context(), now+9*model.Day); !wire.HasCode(err, wire.CodeConflict) {
			t.Fatalf("confirming a time that one clock of three has: %v", err)
		}
		ahead[c.others(leader)[1][1]-'1'].Store(int64(9 * day))
		if err := second.ConfirmClock(t.Context(), now+9*model.Day); err != nil {
			t.Fatal(err)
		}
		for _, name := range c.running() {
			c.await("the horizon has advanced", func() bool { return c.node(name).Current().Horizon == horizon+9*model.Day })
			if c.node(name).Current().Machine("a") != nil {
				t.Error("a machine outlived its data")
			}
		}
	})
}
