package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/ledger"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// trio is three groups whose ledgers are lost at each stop, so that only Raft can fill them.
type trio struct {
	t         *testing.T
	dir       string
	network   *memnet.Network
	addresses sync.Map
	groups    map[string]*Group
	disks     map[string]*memfs.FS // of the ledgers
}

func newTrio(t *testing.T) *trio {
	c := &trio{t: t, dir: t.TempDir(), network: memnet.New(200 * time.Microsecond), groups: map[string]*Group{}, disks: map[string]*memfs.FS{}}
	t.Cleanup(func() {
		for name := range c.groups {
			c.stop(name)
		}
	})
	c.open("a", "b", "c")
	c.start("a", "b", "c")
	return c
}

func (c *trio) must(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// open makes nodes answer questions about their position, without running Raft.
func (c *trio) open(names ...string) {
	log := slog.New(slog.DiscardHandler)
	for _, name := range names {
		process := c.network.Start(name)
		listener, err := process.Listen(name)
		c.must(err)
		c.addresses.Store(name, listener.Addr().String())
		transport := peer.New(peer.Config{Name: name, Listener: listener, Dial: func(ctx context.Context, to, _ string) (net.Conn, error) {
			if address, ok := c.addresses.Load(to); ok {
				return process.Dial(ctx, address.(string))
			}
			return nil, errors.New("it is not running")
		}})
		transport.SetPeers(map[string]string{"a": "a", "b": "b", "c": "c"})
		c.disks[name] = memfs.New()
		l, err := ledger.Open(c.disks[name], "/ledger", log)
		c.must(err)
		c.must(l.Take(inventory.Found("x", []placement.Node{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 0).Encode()))
		c.groups[name], err = Open(Config{Dir: filepath.Join(c.dir, name), Transport: transport, Ledger: l, Logger: log})
		c.must(err)
	}
}

func (c *trio) start(names ...string) {
	for _, name := range names {
		c.must(c.groups[name].Start(c.t.Context()))
	}
}

func (c *trio) stop(names ...string) {
	for _, name := range names {
		c.addresses.Delete(name)
		c.must(errors.Join(c.groups[name].cfg.Transport.Close(), c.groups[name].Close()))
		delete(c.groups, name)
	}
}

func (c *trio) await(what string, condition func() bool) {
	c.t.Helper()
	waittest.Within(c.t, 30*time.Second, what, condition)
}

func (c *trio) lead() (reign *Reign) {
	c.await("there is a leader", func() bool {
		for _, g := range c.groups {
			if reign, _ = g.Lead(); reign != nil {
				return true
			}
		}
		return false
	})
	return reign
}

func (c *trio) commit(reign *Reign, metric string) {
	change := reign.group.cfg.Ledger.Current().Next()
	change.Metrics = []string{metric}
	c.must(reign.Commit(change))
}

func (c *trio) awaitMetrics(want ...string) {
	c.t.Helper()
	for name, g := range c.groups {
		c.await(fmt.Sprint(name, " has ", want), func() bool { return slices.Equal(g.cfg.Ledger.Current().Metrics(), want) })
	}
}

func TestVoterWithAnOldDiskElectsNobodyWhoLacksItsEntries(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		c.commit(c.lead(), "first")
		c.awaitMetrics("first")
		c.stop("b")
		disk, backup := filepath.Join(c.dir, "b"), filepath.Join(c.dir, "backup")
		c.must(os.CopyFS(backup, os.DirFS(disk)))
		c.open("b")
		c.start("b")
		c.stop("c")
		c.commit(c.lead(), "on a and b alone")
		c.stop("a", "b")
		c.must(errors.Join(os.RemoveAll(disk), os.Rename(backup, disk)))

		// b learns its floor from a, which then takes no part. c started earlier, on its own.
		c.open("c")
		c.groups["c"].cfg.TrustDisk = true
		c.start("c")
		c.open("a", "b")
		c.start("b")
		var campaigns atomic.Int32
		for _, name := range []string{"b", "c"} {
			c.groups[name].running.Load().RegisterObserver(raft.NewObserver(nil, false, func(o *raft.Observation) bool {
				if o.Data == raft.Leader {
					t.Errorf("%s was elected without a committed entry", name)
				}
				return false
			}))
		}
		// Each failed campaign of c reaches a's port, where nobody votes.
		streams := c.groups["a"].cfg.Transport.Streams()
		go func() {
			for conn, err := streams.Accept(); err == nil; conn, err = streams.Accept() {
				campaigns.Add(1)
				conn.Close()
			}
		}()
		c.await("there have been several campaigns", func() bool { return campaigns.Load() >= 4 || t.Failed() })
		c.must(streams.Close())
		c.stop("b", "c")
		c.open("b", "c")
		c.start("a", "b", "c")
		c.awaitMetrics("first", "on a and b alone")
	})
}

func TestFloorForbidsASecondVoteInATerm(t *testing.T) {
	floor := position{Term: 5, Last: entryID{Term: 4, Index: 10}}
	for request, allowed := range map[*raft.RequestVoteRequest]bool{
		{Term: 6, LastLogTerm: 4, LastLogIndex: 10}: true,
		{Term: 6, LastLogTerm: 5, LastLogIndex: 9}:  true,
		{Term: 5, LastLogTerm: 4, LastLogIndex: 10}: false,
		{Term: 6, LastLogTerm: 4, LastLogIndex: 9}:  false,
		{Term: 6, LastLogTerm: 3, LastLogIndex: 99}: false,
	} {
		if (floor.refusal(request) == nil) != allowed {
			t.Errorf("%+v: allowed should be %v", request, allowed)
		}
	}
}

func TestEmptyVoterIsFilledFromASnapshot(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		c.commit(reign, "one")
		c.commit(reign, "two")
		config := reign.raft.ReloadableConfig()
		config.TrailingLogs = 0
		c.must(errors.Join(reign.raft.ReloadConfig(config), reign.raft.Snapshot().Error()))
		victim := map[string]string{"a": "b", "b": "c", "c": "a"}[reign.group.name]
		c.stop(victim)
		c.must(os.RemoveAll(filepath.Join(c.dir, victim)))
		c.open(victim)
		c.start(victim)
		if term := c.groups[victim].running.Load().CurrentTerm(); term < reign.term {
			t.Errorf("it began in term %d, behind %d", term, reign.term)
		}
		c.commit(c.lead(), "three")
		c.awaitMetrics("one", "two", "three")
		c.stop("a", "b", "c")
		c.open("a", "b", "c")
		c.start("a", "b", "c")
		c.awaitMetrics("one", "two", "three")
	})
}

func TestChangePlannedInAnEarlierTermIsVoid(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		stale := &Reign{group: reign.group, raft: reign.raft, term: reign.term - 1}
		if err := stale.Commit(&inventory.Change{Revision: 2, Change: catalog.Change{Metrics: []string{"stale"}}}); err == nil {
			t.Error("it was committed")
		}
		c.commit(reign, "fresh")
		c.awaitMetrics("fresh")
	})
}

func TestLeaderWhoseDiskHangsGivesUpTheLead(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		c.commit(reign, "before")
		c.awaitMetrics("before")
		hung := make(chan struct{})
		release := sync.OnceFunc(func() { close(hung) })
		defer release()
		c.disks[reign.group.name].SetFault(func(memfs.Op, string) error { <-hung; return nil })

		change := reign.group.cfg.Ledger.Current().Next()
		change.Metrics = []string{"during"}
		if err := reign.Commit(change); !errors.Is(err, errStalled) || reign.Lasts() {
			t.Fatalf("the reign goes on: %v", err)
		}
		next := c.lead()
		if next.group == reign.group {
			t.Fatal("the same node leads")
		}
		c.commit(next, "after")
		release()
		c.awaitMetrics("before", "during", "after")
	})
}

func TestSlowDiskGetsMoreTimeForItsNextWrite(t *testing.T) {
	w := writeTimer{last: time.Hour}
	_ = w.time(0, func() error {
		if left := time.Until(*w.deadline.Load()); left < time.Hour {
			t.Errorf("after a write of an hour, the next has %v", left)
		}
		return nil
	})
	if w.overdue() || w.last >= time.Hour {
		t.Errorf("a quick write leaves %v behind", w.last)
	}
}

func TestNothingHangsAtShutdown(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := newTrio(t)
		reign := c.lead()
		if _, err := reign.group.running.Load().transport.AppendEntriesPipeline("b", "b"); !errors.Is(err, raft.ErrPipelineReplicationNotSupported) {
			t.Errorf("pipelining, which can deadlock, is on: %v", err)
		}
		c.stop("a", "b", "c")
		for range 20 { // each has an even chance of entering a queue that nobody reads
			if reign.Verify() {
				t.Fatal("a stopped node leads")
			}
		}
	})
}
