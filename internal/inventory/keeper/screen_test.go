package keeper

import (
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func (c *cluster) awaitRefusal(from, to, reason string) {
	c.t.Helper()
	c.await(from+" says "+reason, func() bool {
		trouble := c.node(from).peers.Trouble(to)
		return trouble != nil && strings.Contains(trouble.Error(), reason)
	})
}

func TestFeaturesAreSwitchedOnOnceEveryMemberHasThem(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		next := placement.NewestFeatures + 1
		c := formed(t, 3, nil)
		c.adjust = func(cfg *Config) { cfg.features = featureRange{placement.OldestFeatures, next} }
		for _, name := range c.running() {
			c.declare(name, "before-"+name)
			if err := c.node(name).Current().Require(next, "it"); !wire.HasCode(err, wire.CodeUnavailable) {
				t.Fatalf("before %s was upgraded: %v", name, err)
			}
			c.kill(name)
			c.start(name)
			c.awaitReady(name)
		}
		c.await("the features are on", func() bool { return c.node("n1").Current().Require(next, "it") == nil })

		c.adjust = nil
		c.knows("n1")
		c.await("n1 has saved that", func() bool { return c.node("n1").Durable() == c.node("n1").Current().Revision })
		c.kill("n1")
		if _, err := c.open("n1", c.path("n1")); err == nil || !strings.Contains(err.Error(), "upgrade it") {
			t.Errorf("the older program on its own disk: %v", err)
		}
		c.wipe("n1")
		c.start("n1")
		c.awaitRefusal("n1", "n2", "upgrade it")
	})
}

// The one node without a vote holds a revision that no voter has any more, and readings of the machine that it
// declared. The voters then give its number to another change.
func TestANodeWithARevisionThatTheVotersLostIsKeptOut(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var source atomic.Uint64
		var asked atomic.Bool
		c := formed(t, 4, func(cfg *Config) {
			cfg.HeldSources = func() ([]model.SourceID, error) {
				asked.Store(true)
				return []model.SourceID{model.SourceID(source.Load())}, nil
			}
		})
		c.declare("n1", "a")
		s := c.node("n1").Current()
		voters := s.Voters
		bystander := slices.DeleteFunc(s.Names(), func(name string) bool { return slices.Contains(voters, name) })[0]
		c.knows(voters[2], "a")
		c.kill(voters[2])
		c.declare(bystander, "lost")
		held, _ := c.node(bystander).Current().Source("lost", "load")
		source.Store(uint64(held.ID))
		for _, name := range c.running() {
			c.kill(name)
		}
		c.wipe(voters[0])
		c.wipe(voters[1])
		for _, name := range voters {
			c.start(name)
		}
		c.awaitReady(voters...)
		c.declare(voters[0], "other")
		n := c.start(bystander)
		if lost, other := n.Current().Machine("lost"), c.node(voters[0]).Current().Machine("other"); lost.ID != other.ID {
			t.Fatalf("the story should give two machines one id, not %d and %d", lost.ID, other.ID)
		}
		c.await("it has looked at its replicas", asked.Load)
		if n.leaveDeadBranch(); n.Current().Machine("lost") == nil {
			t.Fatal("it has dropped a machine whose readings it holds")
		}
		for _, name := range voters {
			c.knows(name, "other")
			c.awaitRefusal(bystander, name, "has forked")
			c.awaitRefusal(bystander, name, "may hold the only copy")
		}
	})
}
