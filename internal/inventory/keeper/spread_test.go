package keeper

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

func shardsOn(holders ...string) *placement.Cluster {
	c := &placement.Cluster{}
	for id, nodes := range holders {
		shard := placement.Shard{ID: id}
		for i := range shard.Seats {
			shard.Seats[i].Node = nodes[i : i+1]
		}
		c.Shards = append(c.Shards, shard)
	}
	return c
}

func TestWhichTwoHoldersMayVouchForAChange(t *testing.T) {
	serving, starting := Standing{Serving: true}, Standing{}
	without := func(node string) Standing { return Standing{Serving: true, Out: []string{node}} }
	for name, c := range map[string]struct {
		a, b Standing
		want bool
	}{
		"both serve":                           {serving, serving, true},
		"the third is out":                     {without("c"), without("c"), true},
		"one is out, and does not know":        {without("b"), serving, false},
		"one starts, and may be out":           {serving, starting, false},
		"one starts, with the third out":       {without("c"), starting, true},
		"each of the others is said to be out": {without("c"), Standing{Out: []string{"a"}}, false},
	} {
		reply := func(st Standing) probeReply { return probeReply{Durable: 7, stood: 7, Doubts: map[int]Standing{0: st}} }
		replies := map[string]probeReply{"a": reply(c.a), "b": reply(c.b)}
		if outlastsALoss(shardsOn("abc"), 7, replies) != c.want {
			t.Errorf("%s: want %v", name, c.want)
		}
		if replies["c"] = reply(starting); !outlastsALoss(shardsOn("abc"), 7, replies) {
			t.Errorf("%s: all three are not enough", name)
		}
	}
}

func TestAFencedOutNodeDoesNotVouchForAChange(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var out atomic.Pointer[[]string]
		out.Store(new([]string))
		c := formed(t, 3, func(cfg *Config) {
			cfg.Standing = func(int) Standing { return Standing{Serving: true, Out: *out.Load()} }
		})
		leader := c.leader()
		others := c.others(leader)
		out.Store(new(others[:1]))
		c.declare(leader, "on the two survivors")
		c.kill(others[1])
		if _, err := c.node(leader).Declare(t.Context(), declaration("on one survivor")); err == nil {
			t.Error("it was acknowledged")
		}
	})
}

// Zone a has the nodes a and e, which share no shard. Node c is away, and no node has caught up.
func TestVotersThatOneZoneCouldHaveLostMayNotLead(t *testing.T) {
	c, replies := shardsOn("abc", "ebc"), map[string]probeReply{"a": {}, "e": {}, "b": {}}
	for voters, want := range map[[3]string]bool{{"a", "b", "e"}: false, {"a", "b", "c"}: true} {
		if c.Voters = voters[:]; mayLead(c, replies) != want {
			t.Errorf("with the voters %v, want %v", voters, want)
		}
	}
}

func TestANodeThatCopiesNothingIsPassedOver(t *testing.T) {
	c, w, now := shardsOn("abc"), copyWatch{}, time.Now()
	c.Shards[0].Learner = "d"
	for minute, step := range []struct {
		progress float64
		unfit    bool
	}{{0, false}, {0.1, false}, {0.2, false}, {0.2, false}, {0.2, true}} {
		reports := map[string]report{"d": {Shards: map[int]placement.ShardReport{0: {Progress: step.progress}}}, "e": {Full: true}}
		if unfit := w.unfit(c, reports, now.Add(time.Duration(minute)*time.Minute), 90*time.Second); unfit["d"] != step.unfit || !unfit["e"] {
			t.Errorf("after %d minutes: %v", minute, unfit)
		}
	}
}

func TestFullDisksTakeAShorterRetentionButNoDeclaration(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var full atomic.Bool
		c := formed(t, 3, func(cfg *Config) { cfg.Full = full.Load })
		c.declare("n1", "a")
		full.Store(true)
		c.await("declarations are refused", func() bool {
			_, err := c.node("n1").Declare(t.Context(), declaration(randomID()))
			return err != nil
		})
		if err := c.node("n1").SetRetention(t.Context(), (240 * time.Hour).Milliseconds(), true); err != nil {
			t.Error(err)
		}
		full.Store(false)
		c.await("declarations are taken", func() bool {
			_, err := c.node("n1").Declare(t.Context(), declaration("b"))
			return err == nil
		})
	})
}

func TestStoppedMembersWithoutReplicasDoNotHaltExpiry(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.outgrow()
		if err := c.node("n4").SetRetention(t.Context(), (240 * time.Hour).Milliseconds(), true); err != nil {
			t.Fatal(err)
		}
		c.await("the horizon follows", func() bool { return c.node("n4").Current().Horizon > time.Now().Add(-13*24*time.Hour).UnixMilli() })
	})
}

func TestAVoterWhoseLogFailsGivesUpItsVote(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 4, nil)
		c.declare("n1", "a")
		leader := c.leader()
		failing := slices.DeleteFunc(slices.Clone(c.node(leader).Current().Voters), func(name string) bool { return name == leader })[0]
		dir := filepath.Join(c.path(failing), "raft")
		// The open file has the wrong size, and no other can be made.
		c.await("it has a log", func() bool { _, err := os.Stat(filepath.Join(dir, "raft.db")); return err == nil })
		moved := dir + ".moved"
		if err := errors.Join(os.Rename(dir, moved), os.WriteFile(dir, nil, 0o600), os.Truncate(filepath.Join(moved, "raft.db"), 0)); err != nil {
			t.Fatal(err)
		}
		c.await("another node votes", func() bool {
			_, _ = c.node(leader).Declare(t.Context(), declaration(randomID())) // so that it has something to write
			voters := c.node(leader).Current().Voters
			return len(voters) == 3 && !slices.Contains(voters, failing)
		})
	})
}

// The absent holder may exclude one of the others without a witness. A start from it would then read no inventory but its own.
func TestAGrownClusterAllowsForFenceOutsFromBefore(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var starting atomic.Bool
		c := formed(t, 3, func(cfg *Config) {
			cfg.Standing = func(int) Standing { return Standing{Serving: !starting.Load()} }
		})
		twoStartersVouch := func() bool {
			s := c.node("n1").Current()
			replies := map[string]probeReply{}
			for _, name := range s.Names() {
				doubts := map[int]Standing{}
				for id := range s.Shards {
					doubts[id] = Standing{}
				}
				replies[name] = probeReply{Durable: s.Revision, stood: s.Revision, Doubts: doubts}
			}
			delete(replies, "n3")
			return outlastsALoss(s.Cluster, s.Revision, replies)
		}
		starting.Store(true)
		c.start("n4")
		c.awaitReady("n4")
		c.awaitSeats(c.running()...)
		c.await("n1 knows of the growth", func() bool { return c.node("n1").Current().CanWitness() })
		if twoStartersVouch() {
			t.Error("two starting holders vouch for a change, though the replicas have not all served since the growth")
		}
		starting.Store(false)
		c.await("two starting holders may vouch", twoStartersVouch)
		c.await("n4 drains", func() bool { return c.node("n1").SetState(t.Context(), "n4", placement.Draining) == nil })
		c.await("three nodes are left", func() bool { return !c.node("n1").Current().CanWitness() })
		if c.node("n1").Current().Witnessed {
			t.Error("a cluster that has shrunk takes its fence-outs for witnessed")
		}
	})
}
