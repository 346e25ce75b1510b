package keeper

import (
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

func (c *cluster) awaitReached(name string) {
	c.t.Helper()
	for _, other := range c.others(name) {
		c.await(other+" reaches "+name, func() bool { return c.node(other).peers.Healthy(name) })
	}
}

func TestAnAddressChangesWithoutALeader(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		for port, empty := range map[int]bool{2: false, 3: true} {
			for _, name := range founders {
				c.kill(name)
			}
			if empty {
				c.wipe("n3")
			}
			c.restartAt("n1", 1, at(1, founders...))
			c.restartAt("n2", 1, at(1, founders...))
			c.restartAt("n3", port, at(1, founders...))
			c.awaitReady(founders...)
			c.await("it is recorded", func() bool { return c.node("n1").Current().Records(c.node("n3").cfg.self()) })
		}
	})
}

func TestANodeMovesMoreOftenThanTheInventoryRemembers(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		for port := 2; port < 36; port++ {
			c.restartAt("n3", port, at(1, founders...))
			c.awaitReady("n3")
		}
		c.awaitReached("n3")
	})
}

func TestARemovedFounderRejoinsAtAnotherAddress(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 4, nil)
		c.await("n3 leaves", func() bool { return c.node("n1").SetState(t.Context(), "n3", placement.Leaving) == nil })
		_ = c.failure("n3")
		c.kill("n3")
		c.wipe("n3")
		c.restartAt("n3", 2, at(1, founders...))
		c.awaitReady("n3")
		c.awaitReached("n3")
	})
}

func TestANodeThatReturnsAfterItsStandInRegistersAgain(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.kill("n3")
		c.copyDisk(c.path("n3"), c.path("first"))
		c.restartAt("n3", 2, at(1, founders...))
		c.awaitReady("n3")
		c.kill("n3")
		c.copyDisk(c.path("first"), c.path("n3"))
		c.freeze("n3")
		c.restartAt("n3", 1, at(1, founders...))
		if err := c.node("n3").Await(t.Context()); err != nil {
			t.Fatal(err)
		}
		c.thaw("n3")
		c.await("it is recorded", func() bool { return c.node("n1").Current().Records(c.node("n3").cfg.self()) })
	})
}
