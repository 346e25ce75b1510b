package keeper

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

var founders, successors = []string{"n1", "n2", "n3"}, []string{"n4", "n5", "n6"}

// outgrow moves a cluster from its founders to three other nodes, declares "late", and kills the founders.
func (c *cluster) outgrow() {
	for _, name := range successors {
		c.start(name)
	}
	c.awaitReady(successors...)
	for _, name := range founders {
		c.await(name+" drains", func() bool { return c.node("n4").SetState(c.t.Context(), name, placement.Draining) == nil })
	}
	c.await("the founders hold nothing", func() bool {
		s := c.node("n4").Current()
		return slices.Equal(s.Voters, successors) && slices.Equal(s.Holders(), successors) && s.Moves() == 0
	})
	c.declare("n4", "late")
	for _, name := range founders {
		c.kill(name)
	}
}

func TestFoundersOnOldOrEmptyDisksFindTheClusterThatOutgrewThem(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		for _, name := range founders {
			c.kill(name)
			c.copyDisk(c.path(name), c.path(name+".old"))
			c.start(name)
			c.awaitReady(name)
		}
		c.outgrow()
		for _, empty := range []bool{false, true} {
			for _, name := range founders {
				if c.copyDisk(c.path(name+".old"), c.path(name)); empty {
					c.wipe(name)
				}
			}
			for _, name := range founders {
				c.start(name)
			}
			for _, name := range founders {
				if err := c.node(name).Await(t.Context()); err != nil || c.node(name).Current().Machine("late") == nil {
					t.Fatalf("on a disk that is empty (%v), %s went into service without the present inventory: %v", empty, name, err)
				}
			}
			for _, name := range founders {
				c.kill(name)
			}
		}
	})
}

func TestASecondArchiveStopsOnceTheFirstCalls(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.outgrow()
		for _, name := range founders {
			c.wipe(name)
			for _, caller := range successors {
				c.cuts.Store([2]string{caller, name}, true)
			}
			c.start(name)
		}
		c.awaitReady(founders...)
		c.cuts.Clear()
		for _, name := range founders {
			if err := c.failure(name); !errors.Is(err, peer.ErrOtherCluster) {
				t.Errorf("%s: %v", name, err)
			}
		}
		c.declare("n4", "later")
	})
}

func TestAFolderOfALargerClusterIsRefused(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, other := formed(t, 3, nil), formed(t, 4, nil)
		c.kill("n3")
		other.kill("n3")
		c.copyDisk(other.path("n3"), c.path("n3"))
		c.start("n3")
		if err := c.failure("n3"); !errors.Is(err, peer.ErrOtherCluster) {
			t.Error(err)
		}
	})
}

func TestReplicasEnterNoOtherCluster(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		replicas := t.TempDir()
		c := formed(t, 3, func(cfg *Config) { cfg.ReplicaDir = filepath.Join(replicas, cfg.Name) })
		c.kill("n3")
		c.wipe("n3")
		c.start("n3")
		c.awaitReady("n3") // its own cluster takes them back
		for _, name := range founders {
			c.kill(name)
			c.wipe(name)
		}
		err := errors.Join(os.RemoveAll(filepath.Join(replicas, "n1")), os.RemoveAll(filepath.Join(replicas, "n2")))
		for _, name := range founders {
			c.start(name)
		}
		c.await("n3 blames its folder", func() bool { return strings.Contains(c.node("n3").Waiting(), "has files of the cluster") })
		c.kill("n3")
		// The folder of an earlier release names no cluster.
		err = errors.Join(err, os.Remove(filepath.Join(replicas, "n3", markName)), os.Mkdir(filepath.Join(replicas, "n3", "shards"), 0o700))
		if _, refusal := c.open("n3", c.path("n3")); err != nil || refusal == nil || c.node("n1").Current().ID != "" {
			t.Errorf("it was not refused: %v", err)
		}
	})
}

func TestTheOperatorsWordDoesNotCoverALedgerThatWasLost(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.kill("n3")
		c.declare("n1", "late")
		c.kill("n1")
		c.kill("n2")
		c.wipe("n1")
		c.start("n3")
		c.adjust = func(cfg *Config) { cfg.TrustDisk = true }
		for start := range 2 { // at the second, it has the ledger of n3
			n := c.start("n1")
			c.awaitReady("n1")
			if n.caughtUp.Load() || n.TrustsDisk() {
				t.Fatalf("at start %d, it vouches for revision %d", start+1, n.Current().Revision)
			}
			c.kill("n1")
		}
	})
}

func TestOldFoundersThatHaveGoneOnStopOnceTheClusterCalls(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.declare("n1", "early")
		for _, name := range founders {
			c.kill(name)
			c.copyDisk(c.path(name), c.path(name+".old"))
			c.start(name)
			c.awaitReady(name)
		}
		c.outgrow()
		for _, name := range founders {
			c.copyDisk(c.path(name+".old"), c.path(name))
			for _, caller := range successors {
				c.cuts.Store([2]string{caller, name}, true)
			}
			c.start(name)
		}
		c.awaitReady(founders...)
		c.declare("n1", "in the past")
		c.cuts.Clear()
		for _, name := range founders {
			if err := c.failure(name); !errors.Is(err, inventory.ErrForked) {
				t.Errorf("%s: %v", name, err)
			}
		}
		c.declare("n4", "later")
	})
}

// besideSecondArchive removes the founders of a cluster that has outgrown them, and lets them found another.
func besideSecondArchive(t *testing.T) *cluster {
	c := formed(t, 3, nil)
	c.outgrow()
	for _, name := range founders {
		c.await(name+" leaves", func() bool { return c.node("n4").SetState(t.Context(), name, placement.Leaving) == nil })
		c.wipe(name)
	}
	for _, name := range successors {
		c.await("the founders are removed", func() bool { return slices.Equal(c.node(name).Current().Names(), successors) })
	}
	for _, name := range founders {
		c.start(name)
	}
	c.awaitReady(founders...)
	c.kill("n5")
	c.wipe("n5")
	return c
}

func TestAnEmptiedMemberJoinsNoSecondArchive(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := besideSecondArchive(t)
		c.start("n5")
		c.awaitReady("n5")
		if got, want := c.node("n5").Current().ID, c.node("n4").Current().ID; got != want {
			t.Errorf("it is in the cluster %s, and was a member of %s", got, want)
		}
	})
}

func TestAMemberThatJoinedASecondArchiveStopsOnceTheFirstCalls(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := besideSecondArchive(t)
		for _, caller := range successors {
			c.cuts.Store([2]string{caller, "n5"}, true)
		}
		c.start("n5")
		c.awaitReady("n5")
		c.cuts.Clear()
		if err := c.failure("n5"); !errors.Is(err, peer.ErrOtherCluster) {
			t.Error(err)
		}
	})
}
