package raftgroup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hashicorp/raft"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// The library reads the leader's lease, and the end of the log, only when it starts. So when the time-out changes, or
// the log ends before the entry that the library remembers, the Group starts it again on the same stores.

// running is one instance of the library.
type running struct {
	*raft.Raft
	transport *transport
	timeout   time.Duration
}

func (g *Group) raftConfig(timeout time.Duration) *raft.Config {
	c := raft.DefaultConfig()
	c.LocalID = raft.ServerID(g.name)
	c.HeartbeatTimeout, c.ElectionTimeout, c.LeaderLeaseTimeout = timeout, timeout, timeout
	// These count entries, and one declaration of many machines may take megabytes. The log is in memory too, so it
	// is kept short.
	c.SnapshotInterval, c.SnapshotThreshold, c.TrailingLogs = 30*time.Second, 256, 128
	c.ShutdownOnRemove = false // a node that is removed may be added again
	c.Logger = newLogger(g.cfg.Logger)
	return c
}

// launch starts an instance. Restored says that the ledger has been given the snapshot.
func (g *Group) launch(floor position, restored bool) error {
	if g.stores.isLogStale() {
		if err := g.stores.log.clear(); err != nil {
			return err
		}
	}
	config := g.raftConfig(g.pace.timeout(time.Now()))
	config.NoSnapshotRestoreOnStart = restored
	transport := newTransport(g, floor)
	r, err := raft.NewRaft(config, g.machine, timedLog{g.stores.log, &g.logWrites},
		pacedStore{g.stores.log, &g.pace, &g.voteWrites}, g.stores.snapshots, transport)
	if err != nil {
		return errors.Join(fmt.Errorf("starting Raft in %s: %w", g.cfg.Dir, err), transport.Close())
	}
	transport.raft.Store(r)
	g.running.Store(&running{r, transport, config.ElectionTimeout})
	return nil
}

// halt stops an instance. Raft waits for its calls before it closes the transport, and a call to a dead node is slow.
func (r *running) halt() error {
	stopped := r.Shutdown()
	return errors.Join(r.transport.Close(), stopped.Error())
}

// tend replaces the instance whenever that is due, until ctx ends.
func (g *Group) tend(ctx context.Context) {
	for asked := time.Now(); sleep.Poll(ctx, askEvery) == nil; {
		r := g.running.Load()
		if g.Current() {
			g.cell.SetCurrent(true)
		}
		if g.sweepMark(); g.useResignation(ctx, r) {
			continue
		}
		if g.cfg.Transport.Gone(g.Leader()) {
			g.pace.hurry(time.Now())
		} else if last, silent := r.leaderFellSilent(); silent {
			g.pace.hurry(last)
		}
		retimed := r.timeout != g.pace.timeout(time.Now()) && r.State() != raft.Leader
		if time.Since(asked) > askTimeout && r.State() != raft.Leader && time.Since(r.LastContact()) > askTimeout {
			g.stores.log.retry()
			if asked = time.Now(); g.isLeftOut(ctx) {
				g.waiting.Store(new("it is dropping the Raft log that it had as a voter"))
				g.running.Store(nil)
				_ = r.halt() // nothing of it is needed
				g.persist(ctx, func() error { return g.join(ctx) })
				continue
			}
		}
		if retimed || r.transport.confused.Load() || r.holdsUpElection() {
			g.cfg.Logger.Debug("starting Raft again", "timeout", g.pace.timeout(time.Now()))
			_ = r.halt() // nothing of it is needed
			g.persist(ctx, func() error { return g.launch(r.transport.floor, true) })
		}
	}
}

// leaderFellSilent returns when a follower last heard its leader, if the least time-out has surely passed since.
func (r *running) leaderFellSilent() (last time.Time, silent bool) {
	_, leader := r.LeaderWithID()
	last = r.LastContact()
	return last, leader != "" && r.State() == raft.Follower && time.Since(last) > 2*leastTimeout
}

// holdsUpElection tells whether another voter asks for votes, and this one refuses for the sake of a leader that has
// long been silent. A new instance knows no leader.
func (r *running) holdsUpElection() bool {
	last, silent := r.leaderFellSilent()
	return r.transport.canvassed.Swap(false) && silent && time.Since(last) > hurryAfter
}

// persist repeats a step until it succeeds or ctx ends.
func (g *Group) persist(ctx context.Context, step func() error) {
	for err := step(); err != nil && ctx.Err() == nil; err = step() {
		g.cfg.Logger.Error("this node does not vote on the inventory until its disk works", "error", err)
		_ = sleep.For(ctx, 5*time.Second)
	}
}

// isLeftOut tells whether the node has a log, although neither the inventory nor any voter counts it as one. Should the
// voters ever lose their logs and begin another, nothing would tell this one from theirs.
func (g *Group) isLeftOut(ctx context.Context) bool {
	voters := g.cfg.Ledger.Current().Voters
	if g.stores.position().Last.Index == 0 || slices.Contains(voters, g.name) {
		return false
	}
	heard := map[string]position{}
	g.ask(ctx, voters, heard)
	return !slices.ContainsFunc(voters, func(name string) bool {
		p, answered := heard[name]
		return !answered || slices.Contains(p.Voters, g.name)
	})
}

// join recovers, and starts an instance.
func (g *Group) join(ctx context.Context) error {
	if g.isLeftOut(ctx) {
		if err := g.stores.clear(); err != nil {
			return err
		}
	}
	floor, err := g.recover(ctx)
	if err != nil {
		return err
	}
	return g.launch(floor, false)
}
