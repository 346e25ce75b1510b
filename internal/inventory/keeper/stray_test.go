package keeper

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// impostor is a screen that introduces itself with a fixed text.
type impostor struct {
	screen
	text json.RawMessage
}

func (i impostor) Introduce() json.RawMessage { return i.text }

// caller returns a second process of a running node, which dials one other node.
func (c *cluster) caller(name, to string, text json.RawMessage) *peer.Transport {
	process := c.network.Start(name)
	listener, err := process.Listen(randomID())
	if err != nil {
		c.t.Fatal(err)
	}
	t := peer.New(peer.Config{Name: name, Listener: listener, Logger: slog.New(slog.DiscardHandler),
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			return process.Dial(ctx, address)
		}})
	t.SetScreen(impostor{screen{c.node(name).Keeper}, text})
	t.SetPeers(map[string]string{to: c.node(to).addr})
	return t
}

func TestARefusedCopyIsNeverDialed(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newCluster(t, 3)
		var toOriginal, toCopy atomic.Int64
		c.dialed = func(address string) {
			switch address {
			case "n3:1":
				toOriginal.Add(1)
			case "n3:2":
				toCopy.Add(1)
			}
		}
		for _, name := range founders {
			c.start(name)
		}
		c.awaitReady(founders...)
		original := c.node("n3")
		c.await("n1 has identified n3", func() bool { return c.node("n1").peers.Healthy("n3") })

		announced, _ := json.Marshal(introduction{Program: original.cfg.features, Addr: "n3:2"})
		twin := c.caller("n3", "n1", announced)
		c.await("the copy is refused", func() bool { return len(twin.Twin()) > 0 })
		if err := twin.Close(); err != nil {
			t.Fatal(err)
		}
		c.kill("n3")
		before := toOriginal.Load()
		c.await("the others have looked for n3 many times", func() bool { return toOriginal.Load() > before+20 })
		if n := toCopy.Load(); n > 0 {
			t.Errorf("the copy was dialed %d times", n)
		}
	})
}

func TestAFounderThatHasMovedOutlastsAnotherClustersCalls(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		c.restartAt("n1", 2, at(1, founders...))
		n := c.node("n1")
		for range 2 { // the second time, the inventory has the address
			screen{n.Keeper}.Called("n5", "another", json.RawMessage(`{"Led":true}`))
			select {
			case err := <-n.Failed():
				t.Fatal(err)
			default:
			}
			c.await("it is recorded", func() bool { return n.Current().Records(n.cfg.self()) })
		}
	})
}

func TestVotersThatHaveCaughtUpAreNotTakenForLost(t *testing.T) {
	c := shardsOn("abc", "ebc")
	c.Voters = []string{"a", "b", "e"}
	if !mayLead(c, map[string]probeReply{"a": {CaughtUp: true}, "e": {CaughtUp: true}, "b": {}}) {
		t.Error("nobody may lead after the restart of b")
	}
}

func TestANodeThatCannotReadItsReplicasIsReplaced(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var unreadable atomic.Bool
		c := formed(t, 4, func(cfg *Config) {
			if cfg.ReplaceAfter = time.Second; cfg.Name == "n1" {
				cfg.Unopened = unreadable.Load
			}
		})
		unreadable.Store(true)
		c.await("n1 has no seat", func() bool {
			return !slices.ContainsFunc(c.node("n2").Current().Shards, func(s placement.Shard) bool { return s.SeatOf("n1") >= 0 })
		})
		unreadable.Store(false)
		c.awaitSeats(c.running()...)
	})
}

func TestAClusterFoundedAtAnAddressThatAnotherDialsGoesOn(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 3, nil)
		n := c.node("n1")
		screen{n.Keeper}.Called("n5", "another", json.RawMessage(`{"Led":true}`))
		if !n.isClaimed() || n.areMostClaimed() || len(n.Failed()) > 0 {
			t.Errorf("claimed: %v; most are: %v; failed: %v", n.isClaimed(), n.areMostClaimed(), len(n.Failed()) > 0)
		}
	})
}

func TestACopyThatCallsUndoesNoChange(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := formed(t, 4, nil)
		s := c.node("n1").Current()
		bystander := slices.DeleteFunc(s.Names(), func(name string) bool { return slices.Contains(s.Voters, name) })[0]
		n := c.node(bystander)
		addToken := func(hash byte) *inventory.Snapshot {
			c.await("a token is added", func() bool {
				token := inventory.Token{Name: randomID(), Hash: [32]byte{hash}, Role: inventory.Admin}
				return n.AddToken(t.Context(), token) == nil
			})
			c.await("it has the token", func() bool { _, known := n.Current().Token([32]byte{hash}); return known })
			return n.Current()
		}
		copied, latest := addToken(1), addToken(2)
		text, _ := json.Marshal(introduction{Revision: latest.Revision, Branch: 7, Led: true,
			Branches: append(slices.Clone(copied.LatestBranches(toldBranches)), inventory.Branch{First: copied.Revision + 1, ID: 7})})
		for _, name := range s.Voters {
			c.kill(name)
			screen{n.Keeper}.Called(name, s.ID, text)
		}
		if n.leaveDeadBranch(); n.Current().Revision < latest.Revision {
			t.Error("it dropped a change on the word of callers that it refuses")
		}
	})
}

func TestANodeWhoseReplicasStayIdleIsReplaced(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		var idle atomic.Bool
		c := formed(t, 4, func(cfg *Config) {
			if cfg.ReplaceAfter = time.Second; cfg.Name == "n1" {
				cfg.Idle = idle.Load
			}
		})
		idle.Store(true)
		c.await("n1 has no seat", func() bool { return !slices.Contains(c.node("n2").Current().Holders(), "n1") })
		idle.Store(false)
		c.awaitSeats(c.running()...)
	})
}
