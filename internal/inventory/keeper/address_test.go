package keeper

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

// at returns a command line's --peers, with the nodes at a port.
func at(port int, names ...string) map[string]string {
	peers := map[string]string{}
	for _, name := range names {
		peers[name] = fmt.Sprintf("%s:%d", name, port)
	}
	return peers
}

// restartAt restarts a node with other --peers, at an address of its own.
func (c *cluster) restartAt(name string, port int, peers map[string]string) {
	if c.node(name) != nil {
		c.kill(name)
	}
	c.adjust = func(cfg *Config) {
		cfg.Peers, cfg.Addr = peers, at(port, name)[name]
		if _, named := peers[name]; named {
			peers[name] = cfg.Addr
		}
	}
	c.start(name)
}

func TestANodeMovesTwiceWhileOthersKeepTheirCommandLines(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		for _, port := range []int{2, 3, 1} {
			c.restartAt("n3", port, at(1, "n1", "n2", "n3"))
			c.awaitReady("n3")
			c.await("the others reach it", func() bool {
				return c.node("n1").peers.Healthy("n3") && c.node("n2").peers.Healthy("n3")
			})
		}
	})
}

func TestAllNodesMoveAndMoveBack(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		all := c.running()
		for _, port := range []int{2, 1} {
			for _, name := range all {
				c.kill(name)
			}
			for _, name := range all {
				c.restartAt(name, port, at(port, all...))
			}
			c.awaitReady(all...)
			c.declare("n1", fmt.Sprint("m", port))
		}
	})
}

func TestANodeJoinsThroughOneMemberThatHasNoVote(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 4, nil)
		c.leader()
		s := c.node("n1").Current()
		member := slices.DeleteFunc(s.Names(), func(name string) bool { return slices.Contains(s.Voters, name) })
		c.restartAt("n5", 1, at(1, member...))
		c.awaitReady("n5")
	})
}

// The copies' command lines name only the founders, so only the inventory knows where n4 is.
func TestACopyNeverDialsTheOriginal(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		founders := c.running()
		c.start("n4")
		c.awaitReady("n4")
		trial := newCluster(t, 3)
		var strayDials atomic.Int64
		trial.dialed = func(address string) {
			if strings.HasSuffix(address, ":1") {
				strayDials.Add(1)
			}
		}
		for _, name := range c.running() {
			c.knows(name)
		}
		for _, name := range c.running() {
			c.kill(name)
			c.copyDisk(c.path(name), trial.path(name))
		}
		for range 2 { // the second time, the inventory has the copies' addresses
			for _, name := range founders {
				trial.restartAt(name, 2, at(2, founders...))
			}
			trial.awaitReady(founders...)
		}
		trial.restartAt("n4", 2, at(2, founders...))
		trial.awaitReady("n4")
		trial.declare("n4", "a")
		if n := strayDials.Load(); n > 0 {
			t.Errorf("the copies dialed the original %d times", n)
		}
	})
}
