package raftgroup

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

// pair returns a trio whose group has dropped the third node. That runs again.
func pair(t *testing.T) (c *trio, third string) {
	c = newTrio(t)
	reign := c.lead()
	c.commit(reign, "first")
	c.awaitMetrics("first")
	third = map[string]string{"a": "b", "b": "c", "c": "a"}[reign.group.name]
	c.stop(third)
	c.await("the third node is dropped", func() bool { return c.lead().RemoveVoter(third) == nil })
	c.open(third)
	c.start(third)
	return c, third
}

func otherThan(one, two string) string { return strings.NewReplacer(one, "", two, "").Replace("abc") }

func (c *trio) announce(name string) (reign *Reign) {
	c.await("it is announced", func() bool {
		reign = c.lead()
		return reign.await(reign.raft.AddNonvoter(raft.ServerID(name), raft.ServerAddress(name), 0, enqueueTimeout)) == nil
	})
	return reign
}

func TestAGroupOfTwoGrowsOnlyOnceBothKnow(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, third := pair(t)
		reign := c.lead()
		other := otherThan(reign.group.name, third)
		c.stop(other)
		if err := reign.AddVoter(third); err == nil || slices.Contains(reign.group.Voters(), third) {
			t.Fatalf("%s was added behind the back of %s: %v", third, other, err)
		}
		c.open(other)
		c.start(other)
		c.await("it is added", func() bool { return c.lead().AddVoter(third) == nil })
		c.stop(other)
		c.commit(c.lead(), "second")
		c.awaitMetrics("first", "second")
	})
}

func TestALeaderThatLostItsDiskWaitsForAnAnnouncedNode(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, third := pair(t)
		reign := c.announce(third)
		leader, other := reign.group.name, otherThan(reign.group.name, third)
		c.stop(leader, other, third)
		c.must(os.RemoveAll(filepath.Join(c.dir, leader)))
		c.openAsTwo(leader, other, leader, other)
		started := make(chan error, 1)
		go func() { started <- c.groups[leader].Start(t.Context()) }()
		c.await("it waits for the third node", func() bool {
			return len(started) > 0 || strings.Contains(c.groups[leader].Waiting(), "hear from "+third+" before")
		})
		if len(started) > 0 {
			t.Fatal("an empty disk takes part without hearing from a node that may have its entries")
		}
		c.open(third)
		c.must(<-started)
	})
}

func TestAWithdrawnAnnouncementHoldsUpNoStart(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, third := pair(t)
		reign := c.announce(third)
		leader, other := reign.group.name, otherThan(reign.group.name, third)
		if reign.raft.Snapshot().Error() == nil {
			t.Error("it took a snapshot that the next start would call damaged")
		}
		c.stop(third)
		c.await("it is withdrawn", func() bool { return c.lead().WithdrawAnnouncements() == nil })
		c.stop(leader, other)
		c.openAsTwo(leader, other, leader, other)
		c.start(leader, other)
		c.lead()
	})
}

func TestAResignationOutlastsAnAnnouncement(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, leader, _, third := resigned(t)
		g := c.groups[leader]
		r := g.running.Load()
		if err := (&Reign{group: g, raft: r.Raft, stopped: r.transport.stopped}).AddVoter(third); err == nil {
			t.Fatal("it was announced without the other voter")
		}
		c.open(third)
		c.start(third)
		c.commit(c.lead(), "without the giver")
	})
}

func TestAnAnnouncedNodeWithALaterLogMayStand(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, third := pair(t)
		g := c.announce(third).group
		started := &transport{group: g} // before the announcement
		candidate := raft.RPCHeader{ID: []byte(third)}
		if started.admit(&candidate, entryID{Term: 1 << 40}); !slices.Contains(g.Voters(), string(candidate.ID)) {
			t.Errorf("the library would refuse %s", candidate.ID)
		}
	})
}
