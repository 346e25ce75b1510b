package engine

import (
	"cmp"
	"errors"
	"fmt"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// Status describes this node's copy of one shard, as of the last tick.
type Status struct {
	Shard int
	protocol.Status
	// Copied says that this node, as the shard's learner, has all but the latest facts.
	Copied bool
	// Progress is the part, from 0 to 1, of a copy or rebuild that is done.
	Progress float64
	// Bytes is the size of the shard's files.
	Bytes int64
	// OldBytes is the size of those that are yet to be converted to the present format.
	OldBytes int64

	takingOver bool // it has just turned from the learner into a holder
	choice     protocol.Choice
}

// published is a replica's latest status. Each tick replaces it, so it is copied in place.
type published struct {
	mu     sync.Mutex
	status Status
}

func (p *published) load() Status {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.status
}

func (p *published) store(st *Status) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.status = *st
}

func (r *replica) publish() {
	st := &Status{Shard: r.shard, Status: r.core.Status(), Copied: r.learner.copied, takingOver: r.now < r.takingOverUntil}
	st.choice = r.status.load().choice
	// The choice is only a suggestion, and takes as long as the rest of an idle tick.
	if r.now%r.engine.cfg.Resend == 0 || st.choice[1] == "" || len(st.Short) > 0 {
		st.choice = r.core.Choice()
	}
	for _, p := range r.pulls {
		st.Progress = max(st.Progress, p.progress)
	}
	if r.waiting != nil {
		st.Waiting = fmt.Sprintf("not open, since %v; it is tried again, and copied from the other two replicas "+
			"while both serve. If they wait for this one, and their disks are certainly current (not restored from a backup or "+
			"snapshot), restart them once with --trust-disk (or run lacuna node trust there). If the file is lost for good, move it out of the data folder",
			r.store.Unreadable())
	}
	if st.Serving || st.Copied {
		st.Progress = 1
	} else if st.Progress > 0 {
		st.Waiting += fmt.Sprintf(" (%.0f%% copied)", 100*st.Progress)
	}
	r.status.store(st)
	if outcast := r.core.ResignedFor(); outcast != "" {
		r.resignedFor.Store(new(outcast))
	}
	r.mayStop.Store(r.core.MayStop())
	r.publishOutcasts()
}

func (r *replica) publishOutcasts() {
	if now, last := r.core.Outcasts(), r.outcasts.Load(); last == nil || now != *last {
		r.outcasts.Store(new(now))
	}
}

// Outcasts names the peers that the replica of a shard knows to be fenced out. Unlike Status, it does not lag.
func (e *Engine) Outcasts(shard int) (nodes []string) {
	if r := e.find(shard); r != nil {
		for _, node := range r.outcasts.Load() {
			if node != "" {
				nodes = append(nodes, node)
			}
		}
	}
	return nodes
}

// Witnessed tells whether the replica of a shard has been given a placement that is.
func (e *Engine) Witnessed(shard int) bool {
	r := e.find(shard)
	return r != nil && r.witnessed.Load()
}

// Status describes every shard of which the node has a copy, in order.
func (e *Engine) Status() []Status {
	var all []Status
	for _, r := range e.all() {
		st := r.status.load()
		st.Serving = st.Serving && r.serving.Load()
		_, st.Bytes = r.store.Usage()
		st.OldBytes = r.store.OldBytes()
		all = append(all, st)
	}
	return all
}

// Stores returns the store of every shard of which the node has a copy, in order. They are for
// maintenance: a query reads through a View.
func (e *Engine) Stores() []*store.Shard {
	var all []*store.Shard
	for _, r := range e.all() {
		all = append(all, r.store)
	}
	return all
}

// Store returns the store of a shard, or nil if this node has none.
func (e *Engine) Store(shard int) *store.Shard {
	if r := e.find(shard); r != nil {
		return r.store
	}
	return nil
}

// Lags returns the greatest QuickerLag and Lag of any shard, in ticks.
func (e *Engine) Lags() (quicker, slower int) {
	for _, r := range e.all() {
		st := r.status.load()
		quicker, slower = max(quicker, st.QuickerLag), max(slower, st.Lag)
	}
	return quicker, slower
}

// SyncHangs tells whether a sync of the log has lasted as long as it takes a peer to count as silent.
func (e *Engine) SyncHangs() bool {
	began := e.syncBegan.Load()
	return began > 0 && e.now.Load()-began > int64(e.cfg.Silence)
}

// Ready returns nil if the node votes and answers for all its seats, and otherwise the reason.
// The moment that it takes to assume a seat which it has copied does not count.
func (e *Engine) Ready() error {
	if err := e.DiskError(); err != nil {
		return fmt.Errorf("%w: %w", protocol.ErrDisk, err)
	}
	if e.SyncHangs() {
		return errors.New("the disk has not finished a sync for over a second; check it, or replace it")
	}
	if e.logDamaged.Load() {
		return errors.New("the log is damaged, and is being set aside")
	}
	e.mu.Lock()
	placements, err := e.placements, e.placeError
	e.mu.Unlock()
	if err != nil {
		return err
	}
	if placements == nil {
		return errors.New("the placement of the shards is not known yet")
	}
	seats, waiting, reason := 0, 0, ""
	for _, p := range placements {
		if p.SeatOf(e.cfg.Name) < 0 {
			continue
		}
		var st Status
		if r := e.find(p.Shard); r != nil {
			st = r.status.load()
		}
		if seats++; e.Serving(p.Shard) || st.Copied || st.takingOver {
			continue
		}
		if waiting++; reason == "" {
			reason = fmt.Sprintf("shard %d is %s", p.Shard, cmp.Or(st.Waiting, "starting"))
		}
	}
	if waiting > 0 {
		return fmt.Errorf("%d of this node's %d shards are not serving: %s", waiting, seats, reason)
	}
	return nil
}

// HeldSources returns the sources of which a stopped engine has any fact. It comes before Close.
func (e *Engine) HeldSources() (held []model.SourceID, _ error) {
	for _, r := range e.all() {
		if err := cmp.Or(r.store.Damage(), r.store.Unreadable()); err != nil {
			return nil, err
		}
		held = append(append(held, r.store.Sources()...), r.core.OpenSources()...)
	}
	return held, nil
}
