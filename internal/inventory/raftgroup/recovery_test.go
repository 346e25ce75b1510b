package raftgroup

import (
	"syscall"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

func TestOldStallsDoNotDelayTheSuccessorOfADeadLeader(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		leader := c.lead().group
		for _, g := range c.groups {
			if g != leader {
				g.pace.mu.Lock()
				g.pace.doublings, g.pace.uneasy = 5, time.Now().Add(time.Hour) // so calm does not shorten it
				g.pace.mu.Unlock()
				c.await("it follows slowly", func() bool { return g.running.Load().timeout == mostTimeout && g.Leader() != "" })
			}
		}
		address, _ := c.addresses.Load(leader.name)
		c.stop(leader.name)
		c.addresses.Store(leader.name, address) // which refuses connections
		if c.lead().group.running.Load().timeout == mostTimeout {
			t.Error("the successor waited for the longest time-out")
		}
	})
}

func TestANodeWithoutALeaderFindsThatItsDiskWorksAgain(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		c.commit(c.lead(), "one")
		c.awaitMetrics("one")
		c.stop("a", "b")
		g := c.groups["c"]
		g.stores.log.failure.Store(new(error(syscall.EIO)))
		c.await("the error is gone", func() bool { return g.DiskError() == nil })
	})
}

func TestOldStallsDoNotDelayTheSuccessorOfASilentLeader(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		leader := c.lead().group
		var followers []*Group
		for _, g := range c.groups {
			if g != leader {
				c.slowDown(g)
				followers = append(followers, g)
			}
		}
		c.stop(leader.name)
		for _, g := range followers {
			g.wasSlowAt(time.Time{})
		}
		if c.lead().group.running.Load().timeout == mostTimeout {
			t.Error("the successor waited for the longest time-out")
		}
	})
}

func TestAVoterThatIsStillSlowHoldsUpNoElection(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		c.commit(reign, "one")
		c.awaitMetrics("one")
		var slow *Group
		for _, g := range c.groups {
			if g != reign.group {
				slow = g
			}
		}
		c.slowDown(slow)
		before := slow.running.Load()
		c.stop(c.lead().group.name)
		slow.wasSlowAt(time.Now().Add(time.Hour))
		if c.lead(); slow.running.Load() == before {
			t.Error("it believed in the silent leader until its own time-out")
		}
	})
}

// slowDown gives a follower the longest time-out.
func (c *trio) slowDown(g *Group) {
	g.pace.mu.Lock()
	g.pace.doublings, g.pace.uneasy = 5, time.Now().Add(time.Hour) // so calm does not shorten it
	g.pace.mu.Unlock()
	c.await("it follows slowly", func() bool { return g.running.Load().timeout == mostTimeout && g.Leader() != "" })
}

func (g *Group) wasSlowAt(slow time.Time) {
	g.pace.mu.Lock()
	defer g.pace.mu.Unlock()
	g.pace.slow = slow
}
