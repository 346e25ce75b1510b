package keeper

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

// loseChange has the voters lose a change that a node without a vote keeps, and go on. It starts that node again.
func (c *cluster) loseChange(change func(bystander *testNode) error) *testNode {
	c.declare("n1", "a")
	s := c.node("n1").Current()
	voters := s.Voters
	bystander := slices.DeleteFunc(s.Names(), func(name string) bool { return slices.Contains(voters, name) })[0]
	c.await("the last voter has saved it", func() bool { return c.node(voters[2]).Durable() >= s.Revision })
	c.kill(voters[2])
	c.await("the change is made", func() bool { return change(c.node(bystander)) == nil })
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
	return c.start(bystander)
}

func TestANodeDropsALostChangeThatTouchedNoMachine(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 4, nil)
		n := c.loseChange(func(n *testNode) error {
			return n.AddToken(t.Context(), inventory.Token{Name: randomID(), Hash: [32]byte{1}, Role: inventory.Admin})
		})
		c.await("it has the voters' history", func() bool { return n.Current().Machine("other") != nil })
	})
}

func TestANodeDropsALostDeclarationUnlessItHasItsReadings(t *testing.T) {
	t.Parallel()
	for _, held := range []string{"a", "lost"} {
		t.Run(held, func(t *testing.T) {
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
				n := c.loseChange(func(n *testNode) error {
					_, err := n.Declare(t.Context(), declaration("lost"))
					if s, ok := n.Current().Source(held, "load"); ok {
						source.Store(uint64(s.ID))
					}
					return err
				})
				if held == "a" {
					c.await("it has the voters' history", func() bool { return n.Current().Machine("other") != nil })
					return
				}
				c.await("it has looked at its replicas", asked.Load)
				if n.leaveDeadBranch(); n.Current().Machine("lost") == nil {
					t.Error("it dropped a machine whose readings would pass for another's")
				}
			})
		})
	}
}
