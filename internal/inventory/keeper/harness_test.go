package keeper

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
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/steady"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// cluster is keepers in one process, on real disks and a network in memory, so that tests can run in virtual time.
// Their replicas are make-believe: each serves every seat that it is given, and has copied every shard that it learns.
type cluster struct {
	t        testing.TB
	dir      string
	network  *memnet.Network
	booted   time.Time
	founders map[string]string
	adjust   func(*Config)
	dialed   func(address string) // if set, hears of every dial

	mu     sync.Mutex
	nodes  map[string]*testNode
	frozen map[string]chan struct{} // closed at the thaw
	cuts   sync.Map                 // of caller and callee, between which no connection works
}

type testNode struct {
	*Keeper
	transport *peer.Transport
	addr      string
}

func newCluster(t testing.TB, founders int) *cluster {
	c := &cluster{
		t: t, dir: t.TempDir(), network: memnet.New(200 * time.Microsecond), booted: time.Now().Add(-time.Hour),
		founders: map[string]string{}, nodes: map[string]*testNode{}, frozen: map[string]chan struct{}{},
	}
	for i := range founders {
		c.founders[fmt.Sprint("n", i+1)] = fmt.Sprintf("n%d:1", i+1)
	}
	t.Cleanup(func() {
		for _, name := range c.running() {
			c.thaw(name)
			c.kill(name)
		}
	})
	return c
}

func formed(t testing.TB, founders int, adjust func(*Config)) *cluster {
	c := newCluster(t, founders)
	c.adjust = adjust
	for name := range c.founders {
		c.start(name)
	}
	c.awaitReady(c.running()...)
	return c
}

func (c *cluster) running() (names []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for name := range c.nodes {
		names = append(names, name)
	}
	slices.Sort(names)
	return names
}

func (c *cluster) node(name string) *testNode {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.nodes[name]
}

func (c *cluster) path(name string) string { return filepath.Join(c.dir, name) }

func (c *cluster) start(name string) *testNode {
	c.t.Helper()
	n, err := c.open(name, c.path(name))
	if err != nil {
		c.t.Fatal(err)
	}
	return n
}

func (c *cluster) open(name, dir string) (*testNode, error) {
	process := c.network.Start(name)
	listener, err := process.Listen(randomID())
	if err != nil {
		return nil, err
	}
	log := slog.New(slog.NewTextHandler(c.t.Output(), nil)).With("node", name)
	n := &testNode{addr: listener.Addr().String()}
	n.transport = peer.New(peer.Config{Name: name, Listener: listener, Dial: func(ctx context.Context, to, address string) (net.Conn, error) {
		if c.dialed != nil {
			c.dialed(address)
		}
		target := c.node(to)
		if target == nil || target.cfg.Addr != address {
			return nil, errors.New("it is not running")
		}
		conn, err := process.Dial(ctx, target.addr)
		if err != nil {
			return nil, err
		}
		return &freezableConn{Conn: conn, c: c, ends: [2]string{name, to}, closed: make(chan struct{})}, nil
	}})
	allSaved := func(_ context.Context, _ *inventory.Snapshot, ends []model.Fact) ([]error, error) {
		return make([]error, len(ends)), nil
	}
	cfg := Config{
		Name: name, Addr: name + ":1", Dir: dir, Peers: c.founders, Transport: n.transport, Logger: log,
		CheckEnds: allSaved, SaveEnds: allSaved, Shards: func() map[int]placement.ShardReport { return c.reports(name) },
		MachineUptime: func() steady.Micros { return steady.Of(time.Since(c.booted).Truncate(time.Second)) },
	}
	if c.adjust != nil {
		c.adjust(&cfg)
	}
	if n.Keeper, err = Open(cfg); err != nil {
		return nil, errors.Join(err, n.transport.Close())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nodes[name] = n
	return n, nil
}

func (c *cluster) reports(name string) map[int]placement.ShardReport {
	reports := map[int]placement.ShardReport{}
	if n := c.node(name); n != nil {
		for _, s := range n.Current().Shards {
			if seat := s.SeatOf(name); seat >= 0 {
				reports[s.ID] = placement.ShardReport{Serving: true, Generation: s.Seats[seat].Generation}
			} else if s.Learner == name {
				reports[s.ID] = placement.ShardReport{Copied: true}
			}
		}
	}
	return reports
}

// kill cuts the network first, so that the node says no goodbye.
func (c *cluster) kill(name string) {
	c.mu.Lock()
	n := c.nodes[name]
	delete(c.nodes, name)
	c.mu.Unlock()
	n.leader.Store(nil)
	if err := errors.Join(n.transport.Close(), n.Close()); err != nil {
		c.t.Error(err)
	}
}

// freeze holds up all traffic to and from a node.
func (c *cluster) freeze(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.frozen[name] = make(chan struct{})
}

func (c *cluster) thaw(name string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if gate := c.frozen[name]; gate != nil {
		close(gate)
		delete(c.frozen, name)
	}
}

type freezableConn struct {
	net.Conn
	c      *cluster
	ends   [2]string
	once   sync.Once
	closed chan struct{}
}

func (f *freezableConn) Write(b []byte) (int, error) {
	if _, cut := f.c.cuts.Load(f.ends); cut {
		return 0, errors.New("the link is cut")
	}
	for _, end := range f.ends {
		f.c.mu.Lock()
		gate := f.c.frozen[end]
		f.c.mu.Unlock()
		if gate != nil {
			select {
			case <-gate:
			case <-f.closed:
			}
		}
	}
	return f.Conn.Write(b)
}

func (f *freezableConn) Close() error {
	f.once.Do(func() { close(f.closed) })
	return f.Conn.Close()
}

// copyDisk makes a copy whose age nothing shows, as a snapshot of the device is if no peer has heard of more.
func (c *cluster) copyDisk(from, to string) {
	c.t.Helper()
	if err := errors.Join(os.RemoveAll(to), os.CopyFS(to, os.DirFS(from)), os.RemoveAll(filepath.Join(to, "progress"))); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) wipe(name string) {
	if err := os.RemoveAll(c.path(name)); err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) await(what string, condition func() bool) {
	c.t.Helper()
	waittest.Within(c.t, 30*time.Second, what, condition)
}

func (c *cluster) awaitReady(names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.await(name+" is ready", func() bool { return c.node(name).Ready() == nil })
	}
}

// leader waits for a leader among the given nodes, by default all.
func (c *cluster) leader(among ...string) (leader string) {
	c.t.Helper()
	if among == nil {
		among = c.running()
	}
	c.await("there is a leader", func() bool {
		return slices.ContainsFunc(among, func(name string) bool {
			leader = name
			return c.node(name).leader.Load() != nil
		})
	})
	return leader
}

// others returns the running nodes but one.
func (c *cluster) others(name string) []string {
	return slices.DeleteFunc(c.running(), func(other string) bool { return other == name })
}

func declaration(names ...string) wire.Declaration {
	d := wire.Declaration{}
	for _, name := range names {
		d.Machines = append(d.Machines, wire.Machine{Name: name, Site: "ayr", Streams: map[string]wire.Stream{"load": {Period: 30 * wire.Second}}})
	}
	return d
}

func (c *cluster) declare(via string, names ...string) uint64 {
	c.t.Helper()
	version, err := c.node(via).Declare(c.t.Context(), declaration(names...))
	if err != nil {
		c.t.Fatalf("declaring %v through %s: %v", names, via, err)
	}
	return version
}

// knows checks that a barrier at a node finds machines.
func (c *cluster) knows(node string, machines ...string) {
	c.t.Helper()
	s, err := c.node(node).Refresh(c.t.Context())
	if err != nil {
		c.t.Fatalf("refreshing %s: %v", node, err)
	}
	for _, name := range machines {
		if s.Machine(name) == nil {
			c.t.Fatalf("%s does not know %s", node, name)
		}
	}
}

func (c *cluster) failure(name string) error {
	c.t.Helper()
	select {
	case err := <-c.node(name).Failed():
		return err
	case <-time.After(30 * time.Second):
		c.t.Fatalf("%s did not fail", name)
		return nil
	}
}
