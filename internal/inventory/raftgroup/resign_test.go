package raftgroup

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

// resigned returns a trio in which the leader has dropped a stopped node, and the other voter has resigned and stopped.
func resigned(t *testing.T) (c *trio, leader, giver, third string) {
	c = newTrio(t)
	reign := c.lead()
	others := map[string]string{"a": "bc", "b": "ac", "c": "ab"}[reign.group.name]
	c.commit(reign, "first")
	c.awaitMetrics("first")
	third = others[:1]
	c.stop(third)
	c.await("the third node is dropped", func() bool { return c.lead().RemoveVoter(third) == nil })
	c.await("a resignation is taken", func() bool {
		leader = c.lead().group.name
		giver = strings.NewReplacer(leader, "", third, "").Replace("abc")
		return len(c.groups[giver].Voters()) == 2 && c.groups[giver].Resign(t.Context(), third) == nil && c.groups[leader].holds()
	})
	c.stop(giver)
	c.await("the lease has run out", func() bool { return c.groups[leader].Leader() == "" })
	return c, leader, giver, third
}

func (g *Group) holds() bool {
	g.resignations.Lock()
	defer g.resignations.Unlock()
	return g.resignations.held != nil
}

// openAsTwo is open for nodes whose ledgers know that the third node was dropped.
func (c *trio) openAsTwo(leader, giver string, names ...string) {
	c.open(names...)
	for _, name := range names {
		l := c.groups[name].cfg.Ledger
		change := l.Current().Next()
		change.Cluster = l.Current().Clone()
		change.Cluster.Voters = []string{leader, giver}
		c.must(l.Take(change.Encode()))
	}
}

func TestADroppedNodeVotesAgainBesideOneThatResigned(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, _, giver, third := resigned(t)
		c.open(third)
		c.start(third)
		c.commit(c.lead(), "without the giver")
		c.open(giver)
		c.start(giver)
		c.awaitMetrics("first", "without the giver")
		c.await("the mark is gone", func() bool {
			value, _ := c.groups[giver].stores.log.Get(resignedKey)
			return len(value) == 0
		})
	})
}

func TestALeaderThatMayHaveUsedAResignationWaitsForTheThirdNode(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, leader, giver, third := resigned(t)
		disk, backup := filepath.Join(c.dir, leader), filepath.Join(c.dir, "backup")
		c.must(os.CopyFS(backup, os.DirFS(disk)))
		c.open(third)
		c.start(third)
		c.commit(c.lead(), "without the giver")
		c.stop(leader, third)
		c.must(errors.Join(os.RemoveAll(disk), os.Rename(backup, disk)))

		c.openAsTwo(leader, giver, leader, giver)
		c.start(giver)
		started := make(chan error, 1)
		go func() { started <- c.groups[leader].Start(t.Context()) }()
		c.await("the old disk waits for the third node", func() bool {
			return len(started) > 0 || strings.Contains(c.groups[leader].Waiting(), "hear from "+third+" before")
		})
		if len(started) > 0 {
			t.Fatal("an old disk takes part without hearing from the node that has its entries")
		}
		c.open(third)
		c.must(<-started)
		// Only the third node may stand, and the logs of the others say that it has no vote.
		c.start(third)
		c.await("the third node leads", func() bool { return c.groups[third].Leader() == third })
	})
}

func TestTwoVotersStoppedInTurnNeedNoThird(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, leader, giver, _ := resigned(t)
		c.stop(leader)
		c.openAsTwo(leader, giver, leader, giver)
		c.start(leader, giver)
		if mark := c.groups[giver].stores.mark(); mark != nil {
			t.Errorf("the mark %v is still there", mark)
		}
	})
}

func TestAResignationEndsWhenItsGiverStartsAgain(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, leader, giver, _ := resigned(t)
		c.must(os.RemoveAll(filepath.Join(c.dir, giver)))
		c.open(giver)
		c.await("the leader has given it up", func() bool {
			c.groups[giver].ask(t.Context(), []string{leader}, map[string]position{})
			return !c.groups[leader].holds()
		})
	})
}

func TestAResignationFromAnEarlierLifeIsRefused(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, leader, giver, third := resigned(t)
		c.openAsTwo(leader, giver, giver)
		c.start(giver)
		var earlier position
		var g *Group
		c.await("there is an offer", func() bool {
			g = c.lead().group
			giver = strings.NewReplacer(g.name, "", third, "").Replace("abc")
			earlier = g.resignations.answer(giver, g.position, true)
			return earlier.Offer != 0
		})
		g.resignations.answer(giver, g.position, true)
		mark, err := json.Marshal(resignation{earlier.Offer, earlier.Term, giver, third})
		c.must(err)
		if _, err := g.takeResignation(t.Context(), giver, mark); !errors.Is(err, errNotOffered) || g.holds() {
			t.Errorf("got %v", err)
		}
	})
}
