package keeper

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/inventory"
)

func TestANodeDropsALostChangeThatTouchedNoMachine(t *testing.T) {
	t.Parallel()
	c := formed(t, 4, nil)
	c.declare("n1", "a")
	s := c.node("n1").Current()
	voters := s.Voters
	bystander := slices.DeleteFunc(s.Names(), func(name string) bool { return slices.Contains(voters, name) })[0]
	c.await("the last voter has saved it", func() bool { return c.node(voters[2]).Durable() >= s.Revision })
	c.kill(voters[2])
	c.await("a token is added", func() bool {
		return c.node(bystander).AddToken(t.Context(), inventory.Token{Name: randomID(), Hash: [32]byte{1}, Role: inventory.Admin}) == nil
	})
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
	c.await("it has the voters' history", func() bool { return n.Current().Machine("other") != nil })
}
