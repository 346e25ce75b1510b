package keeper

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// awaitSeats waits until no shard moves, and exactly the given nodes have equal shares.
func (c *cluster) awaitSeats(nodes ...string) {
	c.t.Helper()
	c.await("the seats are even", func() bool {
		s := c.node(nodes[0]).Current()
		seats := map[string]int{}
		for _, shard := range s.Shards {
			if shard.Learner != "" || shard.Former != "" {
				return false
			}
			for _, node := range shard.Holders() {
				seats[node]++
			}
		}
		return !slices.ContainsFunc(nodes, func(node string) bool { return seats[node] != 3*len(s.Shards)/len(nodes) })
	})
}

func TestGrowAndReplaceEveryFounder(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.declare("n1", "a")
		for _, name := range []string{"n4", "n5", "n6"} {
			c.start(name)
		}
		c.awaitReady(c.running()...)
		c.awaitSeats(c.running()...)
		n := c.node("n6")
		c.await("there are five voters", func() bool { return len(n.Current().Voters) == 5 })
		for name := range c.founders {
			if err := n.SetState(t.Context(), name, placement.Leaving); err != nil {
				t.Fatal(err)
			}
		}
		if err := n.SetState(t.Context(), "n4", placement.Draining); !wire.HasCode(err, wire.CodeConflict) {
			t.Errorf("draining one of the last three: %v", err)
		}
		for name := range c.founders {
			if err := c.failure(name); !errors.Is(err, ErrRemoved) {
				t.Fatal(err)
			}
			c.kill(name)
		}
		c.awaitSeats("n4", "n5", "n6")
		c.declare("n5", "b")

		// The command line still names only the founders.
		c.kill("n4")
		c.start("n4")
		c.awaitReady("n4")
		c.knows("n4", "a", "b")
		c.start("n1")
		if err := c.failure("n1"); !errors.Is(err, ErrRemoved) {
			t.Fatal(err)
		}
	})
}

func TestDeadNodeIsReplacedAndTakesItsShareBack(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 4, func(cfg *Config) { cfg.ReplaceAfter = time.Second })
		dead := c.leader()
		c.kill(dead)
		c.awaitSeats(c.running()...)
		c.await("the voters have healed", func() bool { return slices.Equal(c.node(c.running()[0]).Current().Voters, c.running()) })
		c.start(dead)
		c.awaitSeats(c.running()...)
	})
}

func TestRestartAfterAVoterWasDropped(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, func(cfg *Config) { cfg.lostAfter = 500 * time.Millisecond })
		c.leader()
		c.kill("n1")
		c.await("n1 is no voter", func() bool { return len(c.node("n2").Current().Voters) == 2 })
		c.kill("n2")
		c.start("n2")
		c.awaitReady("n2")
		c.declare("n2", "a")
		c.start("n1")
		c.awaitReady("n1")
		c.kill("n3")
		c.declare("n1", "b")
	})
}

func TestFounderComesBackOnAnotherMachine(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.kill("n3")
		c.wipe("n3")
		c.adjust = func(cfg *Config) { cfg.Peers = map[string]string{"n1": "n1:1", "n2": "n2:1", "n3": "elsewhere:1"} }
		c.start("n3")
		c.awaitReady("n3")
		c.await("n2 reaches it", func() bool { return c.node("n2").peers.Healthy("n3") })
		c.kill("n1")
		c.declare("n2", "a")
	})
}

func TestNameInUseIsRefused(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		_, err := c.node("n1").request(t.Context(), request{Join: &joinRequest{Node: placement.Node{Name: "n2", Addr: "elsewhere:1"}, Life: "another"}})
		if !wire.HasCode(err, wire.CodeConflict) {
			t.Fatal(err)
		}
	})
}

func TestRevocationReachesEveryNode(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 6, func(cfg *Config) {
			cfg.FirstAdmin = func() *inventory.Token { return &inventory.Token{Name: "first", Role: inventory.Admin} }
		})
		token := inventory.Token{Name: "reader", Hash: [32]byte{1}, Role: inventory.Read}
		if err := errors.Join(c.node("n6").AddToken(t.Context(), token), c.node("n5").RevokeToken(t.Context(), "reader")); err != nil {
			t.Fatal(err)
		}
		for _, name := range c.running() {
			c.await(name+" knows", func() bool { got, _ := c.node(name).Current().Token(token.Hash); return got.Revoked })
		}
		if err := c.node("n1").RevokeToken(t.Context(), "first"); !wire.HasCode(err, wire.CodeConflict) {
			t.Errorf("revoking the only admin token: %v", err)
		}
	})
}
