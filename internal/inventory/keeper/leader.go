package keeper

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/raftgroup"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

const spreadTimeout = 5 * time.Second

// leader is a Keeper during one reign.
type leader struct {
	*Keeper
	reign  *raftgroup.Reign
	branch uint64 // names the revisions of this reign
	// lasting ends with the reign, or when a commit's outcome is unknown.
	lasting context.Context
	end     context.CancelFunc

	planning sleep.Mutex // held from reading the snapshot until its change is committed
	queue    chan *queued
	nudge    chan struct{} // tells the supervisor that the cluster has changed
	expiries chan []int64  // the members' times, from the supervisor, when days are due to expire
	cramped  atomic.Bool   // most voters' disks are full
}

func (k *Keeper) leadWhenElected() {
	for sleep.Poll(k.ctx, sleep.Beat) == nil {
		if k.group.Leader() != k.cfg.Name {
			continue
		}
		if reign, err := k.group.Lead(); err == nil {
			k.lead(reign)
		}
	}
}

func (k *Keeper) lead(reign *raftgroup.Reign) {
	l := &leader{
		Keeper: k, reign: reign, branch: rand.Uint64() | 1,
		queue: make(chan *queued, maxDeclarations), nudge: make(chan struct{}, 1), expiries: make(chan []int64, 1),
	}
	l.lasting, l.end = context.WithCancel(k.ctx)
	defer l.end()
	// Raft has delivered everything, unless its log was damaged. Peers' ledgers then have the rest.
	k.reachHealthy(l.lasting)
	if !k.inherit(l.lasting) || k.Current().Revision < k.group.Committed() {
		l.abdicate()
		return
	}
	if l.relocate() != nil || l.migrate() != nil {
		return
	}
	// An intent that the last leader left open is withdrawn. Whoever asked for it asks again.
	if _, err := l.edit(func(s *inventory.Snapshot) (*inventory.Change, error) {
		if s.Intent() == nil {
			return nil, nil
		}
		return s.Next(), nil
	}); err != nil {
		return
	}
	k.log.Info("leading the inventory", "revision", k.Current().Revision)
	k.caughtUp.Store(true)
	k.leader.Store(l)
	var jobs sync.WaitGroup
	jobs.Go(l.declareQueued)
	jobs.Go(l.supervise)
	jobs.Go(l.watchLimitsAndHorizon)
	jobs.Go(l.liftFailedEnds)
	for reign.Lasts() && sleep.Poll(l.lasting, retryEvery) == nil {
	}
	k.leader.Store(nil)
	l.end()
	jobs.Wait()
	k.log.Info("no longer leading the inventory")
}

// abdicate tries to hand over. If that fails, an election does the same more slowly.
func (l *leader) abdicate() {
	if err := l.reign.Abdicate(); err != nil {
		l.log.Debug("cannot hand the lead over", "error", err)
	}
}

// changePlan returns the change to make to a snapshot, or nil for none.
type changePlan func(*inventory.Snapshot) (*inventory.Change, error)

// edit commits the change that plan makes, if any, and returns the resulting snapshot.
func (l *leader) edit(plan changePlan) (*inventory.Snapshot, error) {
	l.planning.Lock()
	defer l.planning.Unlock()
	change, err := plan(l.Current())
	if err != nil {
		return nil, err
	}
	return l.commit(change)
}

// editCluster is edit for nodes and placement.
func (l *leader) editCluster(plan func(*placement.Cluster) (*placement.Cluster, error)) (*inventory.Snapshot, error) {
	return l.edit(clusterPlan(plan))
}

func clusterPlan(plan func(*placement.Cluster) (*placement.Cluster, error)) changePlan {
	return func(s *inventory.Snapshot) (*inventory.Change, error) {
		next, err := plan(s.Cluster)
		if next == nil || err != nil {
			return nil, err
		}
		change := s.Next()
		change.Cluster = next
		return change, nil
	}
}

// commit needs the planning lock. Given no change, it confirms that the snapshot is the latest.
func (l *leader) commit(change *inventory.Change) (*inventory.Snapshot, error) {
	if l.lasting.Err() != nil {
		return nil, notLeader(l.cfg.Name + " no longer leads")
	}
	if change == nil {
		if !l.reign.Verify() {
			return nil, notLeader(l.cfg.Name + " no longer leads")
		}
		return l.Current(), nil
	}
	if err := l.checkRoom(change); err != nil {
		return nil, err
	}
	if c := change.Cluster; c != nil && c.Witnessed && !c.CanWitness() {
		c.Witnessed = false
	}
	l.Current().Stamp(change, l.branch)
	err := l.reign.Commit(change)
	s := l.Current()
	if err == nil && s.Contradicts(change.Revision, l.branch) {
		err = inventory.ErrForked // a peer brought another revision of that number first
	}
	if err != nil {
		l.end()
		return nil, notLeader(err)
	}
	if change.Cluster != nil {
		l.setPeers(s.Cluster)
		select {
		case l.nudge <- struct{}{}:
		default:
		}
	}
	return s, nil
}

func (l *leader) spread(s *inventory.Snapshot) error { return l.spreadBy(l.Keeper.spread, s) }

func (l *leader) spreadBy(spread func(context.Context, *inventory.Snapshot) error, s *inventory.Snapshot) error {
	ctx, cancel := context.WithTimeout(l.lasting, l.group.Stretch(spreadTimeout))
	defer cancel()
	err := spread(ctx, s)
	if err != nil && l.lasting.Err() != nil {
		return notLeader(err)
	}
	return err
}
