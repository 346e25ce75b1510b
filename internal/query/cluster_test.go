package query

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"net"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/totals"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// testCluster is services with real transports and stores. It stands in for replication by giving
// a shard's replicas one store, and for the inventory's keeper by a shared list of revisions.
type testCluster struct {
	t        testing.TB
	nodes    []*testNode
	stores   []*store.Shard
	log      lockedBuffer // of the services
	format   atomic.Int64 // of new parts
	sealedTo atomic.Int64
	// scattered, if set, cuts each slice into so many cohorts.
	scattered uint64
	// flushing, if set, is called while a flush writes its files, and reading before each look of a question at a store.
	flushing func()
	reading  atomic.Pointer[func()]

	mu        sync.Mutex
	revisions []*inventory.Snapshot
	facts     map[model.SourceID][]model.Fact
}

type testNode struct {
	*Service
	cluster  *testCluster
	name     string
	revision atomic.Uint64
	// dying makes a sync with this node hang. From then on, barriers choose the other peer.
	dying, dead atomic.Bool
	// fault, if set, runs in the barrier of each shard, and may fail or hold it.
	fault atomic.Pointer[func(ctx context.Context, shard int) error]
}

func newCluster(t testing.TB, nodes int) *testCluster {
	return newClusterOn(t, nodes, memfs.New(), "/data")
}

func newClusterOn(t testing.TB, nodes int, fs vfs.FS, dir string) *testCluster {
	c := &testCluster{t: t, revisions: []*inventory.Snapshot{inventory.Empty()}, facts: map[model.SourceID][]model.Fact{}}
	c.format.Store(3)
	cores := runtime.GOMAXPROCS(0)
	if _, measures := t.(*testing.B); !measures {
		cores = min(cores, 6) // each takes four threads, and a hundred nodes may run at once
	}
	var founders []placement.Node
	addresses := map[string]string{}
	for i := range nodes {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		n := &testNode{cluster: c, name: fmt.Sprint("n", i)}
		logger := slog.New(slog.DiscardHandler)
		transport := peer.New(peer.Config{Name: n.name, Listener: listener, Logger: logger})
		n.Service = New(Config{Transport: transport, Inventory: n, Cores: cores, Totals: totalsFor(t, i),
			Logger: slog.New(slog.NewTextHandler(&c.log, nil))})
		t.Cleanup(func() {
			transport.Close()
			n.Close()
		})
		c.nodes, addresses[n.name] = append(c.nodes, n), listener.Addr().String()
		founders = append(founders, placement.Node{Name: n.name, Addr: addresses[n.name], State: placement.Active})
	}
	founding := inventory.Found("test", founders, placement.NoHorizon)
	founding.Cluster.Features = placement.NewestFeatures
	for shard := range c.change(founding).Shards {
		s, err := store.Open(fs, fmt.Sprint(dir, "/", shard), store.Options{
			Cohorts: c.tell, Format: func() int { return int(c.format.Load()) },
			SealBefore: c.sealedTo.Load, VolumeDays: 1,
		})
		must(t, err)
		t.Cleanup(s.Close)
		c.stores = append(c.stores, s)
	}
	for _, n := range c.nodes {
		n.Transport.SetPeers(addresses)
		n.Serve(n.runBarrier)
	}
	return c
}

var totalsMemory = flag.Int64("totals", 512<<20, "the memory of each node for running totals")

// totalsFor has tests compare each use of running totals with the readings. One node in three has none.
func totalsFor(t testing.TB, node int) totals.Config {
	_, measures := t.(*testing.B)
	if !measures && node%3 == 2 {
		return totals.Config{}
	}
	return totals.Config{Memory: *totalsMemory, Audit: !measures}
}

// tell is [store.Options.Cohorts].
func (c *testCluster) tell(ids []model.SourceID, dst []uint64) {
	if c.flushing != nil {
		c.flushing()
	}
	snapshot := c.latest()
	for i, id := range ids {
		if m := snapshot.MachineByID(id.Machine()); m != nil {
			dst[i] = uint64(m.Slice)<<8 + uint64(id)%max(c.scattered, 1)
		}
	}
}

// seal leaves the holes that files have before a time on disk.
func (c *testCluster) seal(before int64) {
	c.sealedTo.Store(before)
	for _, s := range c.stores {
		if chore := s.NextChore(0); chore != nil {
			chore.Prepare(c.t.Context().Err)
			must(c.t, chore.Finish())
		}
		s.CloseOld()
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (c *testCluster) latest() *inventory.Snapshot {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.revisions[len(c.revisions)-1]
}

// change brings a new revision to every node.
func (c *testCluster) change(change *inventory.Change) *inventory.Snapshot {
	s := c.latest().Apply(change)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.revisions = append(c.revisions, s)
	for _, n := range c.nodes {
		n.revision.Store(s.Revision)
	}
	return s
}

func (c *testCluster) declare(machines ...client.Machine) {
	draft := c.latest().Draft(0)
	must(c.t, draft.Declare(&wire.Declaration{Backdate: true, Machines: machines}))
	c.change(c.latest().With(draft.Change()))
}

func (c *testCluster) source(machine string) catalog.Source {
	s, _ := c.latest().Source(machine, "load")
	return s
}

func (c *testCluster) save(facts ...model.Fact) {
	for _, f := range facts {
		c.stores[c.latest().MachineByID(f.Source.Machine()).Shard].Apply([]model.Fact{f})
		c.mu.Lock()
		c.facts[f.Source] = append(c.facts[f.Source], f)
		c.mu.Unlock()
	}
}

func (c *testCluster) node(name string) *testNode {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return n.name == name })]
}

func (n *testNode) setFault(fault func(ctx context.Context, shard int) error) { n.fault.Store(&fault) }

func (n *testNode) runBarrier(ctx context.Context, shards []int) (views []View) {
	for _, shard := range shards {
		placed := &n.Current().Shards[shard]
		other := n.cluster.node(placed.Seats[(placed.SeatOf(n.name)+1)%placement.Replicas].Node)
		if other.dead.Load() {
			other = n.cluster.node(placed.Seats[(placed.SeatOf(n.name)+2)%placement.Replicas].Node)
		}
		view := View{Shard: n.cluster.stores[shard], Peer: other.name, Revision: other.Durable()}
		if reading := n.cluster.reading.Load(); reading != nil {
			view.Shard = watchedShard{n.cluster.stores[shard], *reading}
		}
		if placed.SeatOf(n.name) < 0 {
			view.Err = errors.New("not a replica")
		} else if fault := n.fault.Load(); fault != nil {
			view.Err = (*fault)(ctx, shard)
		}
		views = append(views, view)
	}
	return views
}

type watchedShard struct {
	*store.Shard
	reading func()
}

func (s watchedShard) Read(sources []model.SourceID, span model.Span) (*store.Reader, error) {
	s.reading()
	return s.Shard.Read(sources, span)
}

func (n *testNode) Durable() uint64 { return n.revision.Load() }

func (n *testNode) Current() *inventory.Snapshot {
	s, _ := n.At(context.Background(), n.Durable(), n.name)
	return s
}

func (n *testNode) At(_ context.Context, revision uint64, _ string) (*inventory.Snapshot, error) {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	if n.Durable() > revision+2*mostBehind {
		return nil, wire.Unavailablef("revision %d is forgotten", revision)
	}
	return n.cluster.revisions[revision], nil
}

func (n *testNode) Recorded(context.Context, int64) error { return nil }

func (n *testNode) Present() (now, latest int64) { return wire.MaxTime, wire.MaxTime }

func (n *testNode) Decided(context.Context, string, catalog.Matchers, int64) (*inventory.Snapshot, error) {
	return n.Current(), nil
}

func (n *testNode) Refresh(ctx context.Context) (*inventory.Snapshot, error) {
	for _, other := range n.cluster.nodes {
		_ = n.SyncWith(ctx, other.name)
	}
	return n.Current(), nil
}

func (n *testNode) SyncWith(ctx context.Context, node string) error {
	other := n.cluster.node(node)
	if other.dying.Load() {
		other.dead.Store(true)
		return hang(ctx, 0)
	}
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	newer := max(n.Durable(), other.Durable())
	n.revision.Store(newer)
	other.revision.Store(newer)
	return nil
}
