// Package raftgroup puts the inventory's changes in one order, with hashicorp/raft over the peer
// transport. Committed changes go into the node's ledger; nothing is read from here.
//
// Every node runs a Group, and those outside the configuration stay idle. A node's address in
// Raft is its name. An old or empty disk cannot be told from a current one, so every start goes
// through the recovery in recover.go before it votes.
package raftgroup

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/base/marker"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/ledger"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

// enqueueTimeout bounds the wait for Raft to take a request in, not for its outcome.
const enqueueTimeout = 5 * time.Second

// Config says where a Group keeps its state and how it reaches the others.
type Config struct {
	Dir       string
	Transport *peer.Transport
	Ledger    *ledger.Ledger
	// TrustDisk vouches that the disk is current, so that recovery does not wait for silent voters.
	TrustDisk bool
	// Reserve, if set, has room for entries and terms on a full disk. Only a new horizon can empty that.
	Reserve *vfs.Reserve
	Logger  *slog.Logger
}

// Group is one node's part in the Raft group.
type Group struct {
	cfg        Config
	name       string
	cell       *marker.Cell
	proved     func() bool
	stores     *stores
	machine    *machine
	logWrites  writeTimer
	voteWrites voteTimer
	waiting    atomic.Pointer[string]
	running    atomic.Pointer[running]
	pace       pace

	resignations resignations

	stopTending context.CancelFunc
	tending     sync.WaitGroup
}

// Open opens the stores. The node takes no part until Start.
func Open(cfg Config) (*Group, error) {
	stores, err := openStores(cfg.Dir, cfg.Logger)
	if err != nil {
		return nil, err
	}
	g := &Group{cfg: cfg, name: cfg.Transport.Name(), stores: stores, cell: new(marker.Cell), stopTending: func() {}}
	g.proved = func() bool { return false }
	g.machine = &machine{ledger: cfg.Ledger, log: cfg.Logger, stores: stores}
	stores.log.reserve, stores.snapshots.ledger = cfg.Reserve, cfg.Ledger
	g.waiting.Store(new("the cluster has not formed"))
	g.resignations.offers = map[string]uint64{}
	g.resignations.returned, _ = stores.log.GetUint64(returnedKey)
	cfg.Transport.Handle(methodPosition, g.tellPosition)
	cfg.Transport.Handle(methodMisses, g.tellMisses)
	cfg.Transport.Handle(methodResign, g.takeResignation)
	return g, nil
}

// UseMarker lets a cell prove the stores current, which counts as TrustDisk does once the proof stands. It comes once,
// before Start.
func (g *Group) UseMarker(cell *marker.Cell, stands func() bool) {
	g.cell = cell
	if g.stores.log.noteIn(cell) {
		g.proved = stands
	}
}

// Start recovers and then joins in. The ledger must hold a formed cluster.
func (g *Group) Start(ctx context.Context) error {
	if err := g.join(ctx); err != nil {
		return err
	}
	ctx, g.stopTending = context.WithCancel(context.WithoutCancel(ctx))
	g.tending.Go(func() { g.tend(ctx) })
	g.tending.Go(func() { g.replaceLostLeaders(ctx) })
	return nil
}

// Close stops the node's part. Start must have returned.
func (g *Group) Close() (err error) {
	g.stopTending()
	if r := g.running.Load(); r != nil {
		err = r.transport.Close() // first, since it may not speak of a term that it fails to save
	}
	close(g.stores.log.stopping)
	g.tending.Wait()
	if r := g.running.Load(); r != nil {
		err = errors.Join(err, r.halt())
	}
	return errors.Join(err, g.giveBack(), g.stores.log.Close())
}

// await returns a future's outcome. Raft never resolves those that its queues hold at shutdown, or
// while the disk hangs.
func (r *Reign) await(future raft.Future) error {
	outcome := make(chan error, 1)
	go func() { outcome <- future.Error() }()
	for check := time.Tick(askEvery); !r.group.stalled(); {
		select {
		case err := <-outcome:
			return err
		case <-r.stopped:
			return raft.ErrRaftShutdown
		case <-check:
		}
	}
	return errStalled
}

// DiskError returns why the last write to the log failed, or nil.
func (g *Group) DiskError() error { return g.stores.log.trouble() }

// Waiting returns what keeps the node from taking part, or "" once it does.
func (g *Group) Waiting() string {
	if g.running.Load() != nil {
		return ""
	}
	return *g.waiting.Load()
}

// Current reports whether the node's log holds all that the group held when the node started.
func (g *Group) Current() bool {
	r := g.running.Load()
	if r == nil {
		return false
	}
	return !g.stores.position().Last.before(r.transport.floor.Last)
}

// Leader returns the name of the leader as this node knows it, or "".
func (g *Group) Leader() string {
	r := g.running.Load()
	if r == nil {
		return ""
	}
	_, id := r.LeaderWithID()
	return string(id)
}

// Voters returns the sorted voters of the latest configuration in this node's log.
func (g *Group) Voters() []string { return namesWith(g.configuration(), raft.Voter) }

func (g *Group) configuration() raft.Configuration {
	r := g.running.Load()
	if r == nil && g.stores.position().Last.Index == 0 {
		return raft.Configuration{}
	} else if r == nil {
		return g.stores.configuration
	}
	latest := r.GetConfiguration()
	if latest.Error() != nil {
		return g.stores.configuration
	}
	return latest.Configuration()
}

func namesWith(c raft.Configuration, suffrage raft.ServerSuffrage) (names []string) {
	for _, server := range c.Servers {
		if server.Suffrage == suffrage {
			names = append(names, string(server.ID))
		}
	}
	slices.Sort(names)
	return names
}

func configurationOf(voters []string) (c raft.Configuration) {
	for _, name := range voters {
		c.Servers = append(c.Servers, raft.Server{ID: raft.ServerID(name), Address: raft.ServerAddress(name)})
	}
	return c
}

// Reign is one term in which this node leads. Its methods fail once the term is over.
type Reign struct {
	group   *Group
	raft    *raft.Raft
	term    uint64
	stopped <-chan struct{}
}

// Lead returns once this node, as leader, has applied everything committed.
func (g *Group) Lead() (*Reign, error) {
	r := g.running.Load()
	if r == nil || g.stalled() {
		return nil, raft.ErrNotLeader
	}
	reign := &Reign{group: g, raft: r.Raft, term: r.CurrentTerm(), stopped: r.transport.stopped}
	if err := reign.await(r.Barrier(enqueueTimeout)); err != nil {
		return nil, err
	}
	if !reign.Lasts() {
		return nil, raft.ErrLeadershipLost
	}
	return reign, nil
}

// Committed returns the latest revision that Raft has delivered here. The ledger is behind it
// only if entries in this node's log were damaged.
func (g *Group) Committed() uint64 { return g.machine.latest.Load() }

// Lasts reports whether the node still leads in this term, as far as it knows.
func (r *Reign) Lasts() bool {
	return r.raft.State() == raft.Leader && r.raft.CurrentTerm() == r.term && !r.group.stalled()
}

// Verify confirms with a quorum that the reign lasts.
func (r *Reign) Verify() bool { return r.await(r.raft.VerifyLeader()) == nil && r.Lasts() }

// Commit returns once a change is in this node's ledger. The caller plans one change at a time,
// each on the ledger's current snapshot. After an error the change may yet be committed, so the
// caller must plan no more in this Reign.
func (r *Reign) Commit(change *inventory.Change) error {
	future := r.raft.Apply(encodeEntry(r.term, change.Encode()), enqueueTimeout)
	if err := r.await(future); err != nil {
		return err
	}
	err, _ := future.Response().(error)
	return err
}

// RemoveVoter takes a node out of the configuration. The leader hands over first, and leaves its
// own removal to its successor.
func (r *Reign) RemoveVoter(name string) error {
	if name == r.group.name {
		return r.Abdicate()
	}
	r.group.resignations.forget()
	return r.await(r.raft.RemoveServer(raft.ServerID(name), 0, enqueueTimeout))
}

// Abdicate hands the lead to another voter, which spares the group an election timeout.
func (r *Reign) Abdicate() error { return r.await(r.raft.LeadershipTransfer()) }

// HandOver gives the lead to one voter. Abdicate leaves the choice to Raft, which may pick one out of reach.
func (r *Reign) HandOver(name string) error {
	return r.await(r.raft.LeadershipTransferToServer(raft.ServerID(name), raft.ServerAddress(name)))
}
