package engine

import (
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// SetPlacement says where every shard of the cluster is. In the background, the node then opens
// the shards that name it, and deletes those that do not.
func (e *Engine) SetPlacement(placements []protocol.Placement) {
	e.mu.Lock()
	if e.placements == nil {
		e.firstPlacements = slices.Clone(placements)
	}
	if !slices.Equal(placements, e.placements) {
		e.placements, e.placed = slices.Clone(placements), false
	}
	e.mu.Unlock()
	e.placing.kick()
	e.chores.wanted.Store(true) // the format may have changed with it
}

func (e *Engine) wants(p protocol.Placement) bool {
	return p.SeatOf(e.cfg.Name) >= 0 || p.Learner == e.cfg.Name || p.Former == e.cfg.Name
}

// vouchedFor tells whether the operator's word covers this node's seat in a shard.
func (e *Engine) vouchedFor(p protocol.Placement) bool {
	e.mu.Lock()
	defer e.mu.Unlock()
	seat := p.SeatOf(e.cfg.Name)
	return e.cfg.TrustDisk && seat >= 0 && slices.ContainsFunc(e.firstPlacements, func(first protocol.Placement) bool {
		return first.Shard == p.Shard && first.Seats[seat] == p.Seats[seat]
	})
}

// place makes the roster follow the placements. Only it changes the roster.
func (e *Engine) place() {
	if e.logDamaged.Load() {
		return
	}
	e.mu.Lock()
	placements, placed := e.placements, e.placed
	e.placed = true
	e.mu.Unlock()
	if placed && !slices.ContainsFunc(e.all(), func(r *replica) bool { return r.closed.Load() }) {
		return
	}
	for _, p := range placements {
		if r := e.find(p.Shard); r != nil {
			r.mail.queue(false, func() { r.place(p) })
		}
	}
	var group errgroup.Group
	group.SetLimit(e.cfg.AtOnce)
	for _, p := range placements {
		if e.find(p.Shard) != nil || e.wants(p) {
			group.Go(func() error { return e.replace(p) })
		}
	}
	failure := group.Wait()
	e.mu.Lock()
	e.placeError, e.placed = failure, e.placed && failure == nil
	e.mu.Unlock()
}

// replace deletes a replica that has closed itself, and opens one that is wanted.
func (e *Engine) replace(p protocol.Placement) error {
	r := e.find(p.Shard)
	if r != nil && r.closed.Load() && !e.closed.Load() { // in this order: Stop closes replicas too
		r.Proved(false)
		r.store.Close()
		if err := e.cfg.FS.RemoveAll(e.shardDir(p.Shard)); err != nil {
			return err
		}
		if err := e.cfg.FS.SyncDir(e.shardsDir()); err != nil {
			return err
		}
		r.logger.Info("deleted a shard that has moved to other nodes")
		e.changeRoster(func(byShard map[int]*replica) { delete(byShard, p.Shard) })
		r = nil
	}
	if r != nil || !e.wants(p) || e.closed.Load() {
		return nil
	}
	r, err := e.openReplica(p.Shard, e.vouchedFor(p))
	if err != nil {
		return err
	}
	e.changeRoster(func(byShard map[int]*replica) { byShard[p.Shard] = r })
	r.mail.queue(false, func() { r.place(p) })
	r.mail.release()
	return nil
}

func (r *replica) place(p protocol.Placement) {
	switch {
	case r.closed.Load() || r.core.Outdated(p):
	case !r.engine.wants(p):
		r.core.Leave()
		r.close()
		r.endPulls()
	case r.waiting != nil:
		r.waiting.placement = p
	default:
		if err := r.store.Damage(); err != nil {
			r.core.Damaged(err)
		}
		if r.placement = p; p.Learner != r.engine.cfg.Name {
			if r.learner.copied {
				r.takingOverUntil = r.now + r.engine.cfg.Patience
			}
			r.learner = learner{}
		}
		r.core.Place(p)
		r.witnessed.Store(p.Witnessed)
		r.publish()
	}
}

// learner is the progress of a node that copies a shard ahead of taking a seat.
type learner struct {
	copied  bool
	busy    bool
	next    int // tick
	failure int // counts them, so as to turn to another seat
}

// tickLearner copies the shard, and then keeps up with it, so that little is left for the move.
func (r *replica) tickLearner() {
	l := &r.learner
	if r.placement.Learner != r.engine.cfg.Name || l.busy || r.now < l.next {
		return
	}
	l.busy = true
	end := func(err error) {
		if l.busy, l.next = false, r.now+r.engine.cfg.Silence; err != nil {
			l.failure++
		}
		l.copied = (l.copied || err == nil) && r.placement.Learner == r.engine.cfg.Name
	}
	source := func() string { return r.placement.Seats[(r.shard+l.failure)%protocol.Seats].Node }
	for tried := 0; tried < protocol.Seats && !r.engine.cfg.Healthy(source()); tried++ {
		l.failure++
	}
	r.Pull(source(), anyLife, func(err error) {
		if err != nil {
			end(err)
		} else {
			r.Flush(end)
		}
	})
}
