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
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/ledger"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

const (
	// electionTimeout is the silence after which a follower stands, and a leader steps down.
	electionTimeout = 400 * time.Millisecond
	// enqueueTimeout bounds the wait for Raft to take a request in, not for its outcome.
	enqueueTimeout = 5 * time.Second
)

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
	cfg       Config
	name      string
	stores    *stores
	machine   *machine
	logWrites writeTimer
	waiting   atomic.Pointer[string]
	running   atomic.Pointer[running]
}

type running struct {
	*raft.Raft
	transport *transport
}

// Open opens the stores. The node takes no part until Start.
func Open(cfg Config) (*Group, error) {
	g := &Group{cfg: cfg, name: cfg.Transport.Name(), machine: &machine{ledger: cfg.Ledger, log: cfg.Logger}}
	var err error
	if g.stores, err = openStores(cfg.Dir, cfg.Logger); err != nil {
		return nil, err
	}
	g.stores.bolt.reserve = cfg.Reserve
	g.waiting.Store(new("the cluster has not formed"))
	cfg.Transport.Handle(methodPosition, g.tellPosition)
	return g, nil
}

func (g *Group) raftConfig() *raft.Config {
	c := raft.DefaultConfig()
	c.LocalID = raft.ServerID(g.name)
	c.HeartbeatTimeout, c.ElectionTimeout, c.LeaderLeaseTimeout = electionTimeout, electionTimeout, electionTimeout
	// These count entries, and one declaration of many machines may take megabytes. The log is in memory too, so it
	// is kept short.
	c.SnapshotInterval, c.SnapshotThreshold, c.TrailingLogs = 30*time.Second, 256, 128
	c.ShutdownOnRemove = false // a node that is removed may be added again
	c.Logger = newLogger(g.cfg.Logger)
	return c
}

// Start recovers and then joins in. The ledger must hold a formed cluster.
func (g *Group) Start(ctx context.Context) error {
	floor, err := g.recover(ctx)
	if err != nil {
		return err
	}
	transport := newTransport(g.cfg.Transport, floor, g.stalled, g.cfg.Logger)
	r, err := raft.NewRaft(g.raftConfig(), g.machine, timedLog{g.stores.bolt, &g.logWrites}, g.stores.bolt, g.stores.snapshots, transport)
	if err != nil {
		return errors.Join(fmt.Errorf("starting Raft in %s (removing that folder is safe): %w", g.cfg.Dir, err), transport.Close())
	}
	transport.raft.Store(r)
	g.running.Store(&running{r, transport})
	return nil
}

// Close stops the node's part. Start must have returned.
func (g *Group) Close() error {
	var err error
	if r := g.running.Load(); r != nil {
		// Raft waits for its calls before it closes the transport, and a call to a dead node is slow.
		stopped := r.Shutdown()
		err = r.transport.Close()
		close(g.stores.bolt.stopping)
		err = errors.Join(err, stopped.Error())
	}
	return errors.Join(err, g.stores.bolt.Close())
}

// await returns a future's outcome. Raft never resolves those that its queues hold at shutdown, or
// while the disk hangs.
func (g *Group) await(future raft.Future) error {
	outcome := make(chan error, 1)
	go func() { outcome <- future.Error() }()
	for check := time.Tick(askEvery); !g.stalled(); {
		select {
		case err := <-outcome:
			return err
		case <-g.stores.bolt.stopping:
			return raft.ErrRaftShutdown
		case <-check:
		}
	}
	return errStalled
}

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
	own, err := g.stores.position()
	return err == nil && !own.Last.before(r.transport.floor.Last)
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
func (g *Group) Voters() []string {
	r := g.running.Load()
	if r == nil {
		return g.stores.voters
	}
	latest := r.GetConfiguration()
	if latest.Error() != nil {
		return g.stores.voters
	}
	return voterNames(latest.Configuration())
}

func voterNames(c raft.Configuration) (names []string) {
	for _, server := range c.Servers {
		names = append(names, string(server.ID))
	}
	slices.Sort(names)
	return names
}

// Reign is one term in which this node leads. Its methods fail once the term is over.
type Reign struct {
	group *Group
	raft  *raft.Raft
	term  uint64
}

// Lead returns once this node, as leader, has applied everything committed.
func (g *Group) Lead() (*Reign, error) {
	r := g.running.Load()
	if r == nil || g.stalled() {
		return nil, raft.ErrNotLeader
	}
	reign := &Reign{group: g, raft: r.Raft, term: r.CurrentTerm()}
	if err := g.await(r.Barrier(enqueueTimeout)); err != nil {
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
func (r *Reign) Verify() bool { return r.group.await(r.raft.VerifyLeader()) == nil && r.Lasts() }

// Commit returns once a change is in this node's ledger. The caller plans one change at a time,
// each on the ledger's current snapshot. After an error the change may yet be committed, so the
// caller must plan no more in this Reign.
func (r *Reign) Commit(change *inventory.Change) error {
	future := r.raft.Apply(encodeEntry(r.term, change.Encode()), enqueueTimeout)
	if err := r.group.await(future); err != nil {
		return err
	}
	err, _ := future.Response().(error)
	return err
}

// AddVoter adds a node to the configuration.
func (r *Reign) AddVoter(name string) error {
	return r.group.await(r.raft.AddVoter(raft.ServerID(name), raft.ServerAddress(name), 0, enqueueTimeout))
}

// RemoveVoter takes a node out of the configuration. The leader hands over first, and leaves its
// own removal to its successor.
func (r *Reign) RemoveVoter(name string) error {
	if name == r.group.name {
		return r.Abdicate()
	}
	return r.group.await(r.raft.RemoveServer(raft.ServerID(name), 0, enqueueTimeout))
}

// Abdicate hands the lead to another voter, which spares the group an election timeout.
func (r *Reign) Abdicate() error { return r.group.await(r.raft.LeadershipTransfer()) }

// HandOver gives the lead to one voter. Abdicate leaves the choice to Raft, which may pick one out of reach.
func (r *Reign) HandOver(name string) error {
	return r.group.await(r.raft.LeadershipTransferToServer(raft.ServerID(name), raft.ServerAddress(name)))
}
