package keeper

import (
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

// cut breaks the connections that one node dials to another, and none of the others.
func (c *cluster) cut(from, to string) {
	c.cuts.Store([2]string{from, to}, true)
	c.await(from+" misses "+to, func() bool { return !c.node(from).transport.Healthy(to) })
}

func TestDeclaringWhileNobodyCanCallTheLeader(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		leader := c.leader()
		others := c.others(leader)
		for _, name := range others {
			c.cut(name, leader)
		}
		c.declare(others[0], "a")
		c.knows(others[1], "a")
	})
}

func TestDeclaringAcrossACutLinkToTheLeader(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		leader := c.leader()
		other := c.others(leader)[0]
		c.cut(other, leader)
		c.cut(leader, other)
		c.declare(other, "a")
		c.knows(leader, "a")
	})
}

// The leader keeps Raft's quorum through one voter, but reaches only one holder of some shards.
func TestDeclaringWhileTheLeaderIsCutFromTwoOfThreePeers(t *testing.T) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 4, nil)
		leader := c.leader()
		others, voters := c.others(leader), c.node(leader).Current().Voters
		kept := others[slices.IndexFunc(others, func(name string) bool { return slices.Contains(voters, name) })]
		for _, name := range others {
			if name != kept {
				c.cut(name, leader)
				c.cut(leader, name)
			}
		}
		c.declare(kept, "a")
		for _, name := range others {
			c.knows(name, "a")
		}
	})
}
