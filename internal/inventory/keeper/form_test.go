package keeper

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestFormationNeedsEveryFounderAndSurvivesCrashes(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, 3)
		c.start("n1")
		c.start("n2")
		c.await("n1 says whom it lacks", func() bool { return strings.Contains(c.node("n1").Waiting(), "n3 does not answer") })
		if c.node("n1").Current().ID != "" {
			t.Fatal("two of three founders formed a cluster")
		}
		c.kill("n2")
		c.start("n3")
		c.start("n2")
		c.await("n1 has founded the cluster", func() bool { return c.node("n1").Current().ID != "" })
		for _, name := range c.running() {
			c.kill(name)
		}
		// The others died before they had the first revision.
		for _, name := range []string{"n2", "n3"} {
			if err := os.Remove(filepath.Join(c.path(name), "ledger")); err != nil {
				t.Fatal(err)
			}
		}
		for name := range c.founders {
			c.start(name)
		}
		c.awaitReady(c.running()...)
		for _, name := range c.running() {
			if !c.node(name).Founding() {
				t.Errorf("%s lost its standing as a founder", name)
			}
		}
		c.declare("n2", "a")
	})
}

func TestEmptiedFounderRejoinsInsteadOfFounding(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.declare("n2", "a")
		id := c.node("n1").Current().ID
		c.kill("n1")
		c.wipe("n1")
		n := c.start("n1")
		c.awaitReady("n1")
		if n.Founding() || n.Current().ID != id {
			t.Fatalf("founding %v, cluster %s, want a newcomer to %s", n.Founding(), n.Current().ID, id)
		}
		c.knows("n1", "a")
		// Ready includes having its vote back.
		c.kill("n2")
		c.declare("n1", "b")
	})
}

func TestForeignDisksAreRefused(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c, other := formed(t, 3, nil), formed(t, 3, nil)
		c.kill("n2")
		c.kill("n3")
		if _, err := c.open("n3", c.path("n2")); err == nil || !strings.Contains(err.Error(), `belongs to node "n2"`) {
			t.Errorf("another node's disk: %v", err)
		}
		c.start("n2")
		other.kill("n3")
		c.copyDisk(other.path("n3"), c.path("n3"))
		c.start("n3")
		if err := c.failure("n3"); !errors.Is(err, peer.ErrOtherCluster) {
			t.Errorf("another cluster's disk: %v", err)
		}
	})
}

func TestRestartAloneNeedsNoLeader(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.declare("n1", "a")
		c.knows("n1", "a")
		for _, name := range c.running() {
			c.kill(name)
		}
		n := c.start("n1")
		if err := n.Await(t.Context()); err != nil || n.Current().Machine("a") == nil {
			t.Fatalf("the node did not come up with its own copy: %v", err)
		}
		if _, err := n.Refresh(t.Context()); !wire.HasCode(err, wire.CodeUnavailable) {
			t.Fatalf("a lone node vouched for its copy: %v", err)
		}
	})
}

// The worst case for Raft: an entry is on two of three voters, one of them goes back to an old
// disk, and the other is away. The two that lack the entry must not elect each other.
func TestVoterThatForgotCannotLoseAChange(t *testing.T) {
	for _, loss := range []string{"old disk", "empty disk"} {
		t.Run(loss, func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) {
				c := formed(t, 3, nil)
				c.declare("n1", "a")
				c.kill("n2")
				c.copyDisk(c.path("n2"), c.path("backup"))
				c.start("n2")
				c.awaitReady("n2")
				c.freeze("n3")
				c.declare("n1", "b")
				c.kill("n1")
				c.kill("n2")
				c.thaw("n3")
				if c.copyDisk(c.path("backup"), c.path("n2")); loss == "empty disk" {
					c.wipe("n2")
				}
				c.start("n2")
				c.awaitReady("n2")
				if _, err := c.node("n3").request(t.Context(), request{Declare: new(declaration("c"))}); err == nil {
					t.Fatal("two voters without the latest change made another")
				}
				if _, err := c.node("n2").Refresh(t.Context()); err == nil {
					t.Fatal("two nodes without the latest change passed a barrier")
				}
				c.start("n1")
				c.awaitReady("n1")
				c.declare("n2", "c")
				for _, name := range c.running() {
					c.knows(name, "a", "b", "c")
				}
			})
		})
	}
}

func TestDamagedFilesAreTakenFromPeers(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.declare("n1", "a")
		c.kill("n2")
		for _, name := range []string{"ledger", "raft/raft.db"} {
			if err := os.WriteFile(filepath.Join(c.path("n2"), name), []byte(strings.Repeat("junk", 8192)), 0o600); err != nil {
				t.Fatal(err)
			}
		}
		c.start("n2")
		c.awaitReady("n2")
		c.knows("n2", "a")
		c.kill("n1")
		c.declare("n2", "b")
	})
}

func TestTrustedDiskVotesWithoutTheSilentVoter(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.declare("n1", "a")
		c.kill("n1")
		c.kill("n2")
		c.adjust = func(cfg *Config) { cfg.TrustDisk = true }
		c.start("n2")
		c.awaitReady("n2")
		c.declare("n2", "b")
		c.knows("n3", "a", "b")
	})
}

func TestFoundersMustAgreeOnTheCellLabelWhichThenStays(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, 3)
		start := func(name, label string) {
			c.adjust = func(cfg *Config) { cfg.CellLabel = label }
			c.start(name)
		}
		start("n1", "grid")
		start("n2", "grid")
		start("n3", "")
		c.await("n1 objects", func() bool { return strings.Contains(c.node("n1").Waiting(), "another --cell-label") })
		c.kill("n3")
		start("n3", "grid")
		c.awaitReady(c.running()...)
		c.kill("n3")
		start("n3", "")
		if c.awaitReady("n3"); c.node("n3").Current().CellLabel != "grid" {
			t.Error("a start without the flag has lost the label")
		}
		c.kill("n3")
		start("n3", "region")
		if err := c.failure("n3"); err == nil || !strings.Contains(err.Error(), "not founded with --cell-label region") {
			t.Errorf("a start with another label: %v", err)
		}
	})
}
