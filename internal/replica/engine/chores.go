package engine

import (
	"errors"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
	"github.com/lacuna-archive/lacuna/internal/store"
)

// chores saves the stores' indexes, and converts their old files. Nothing waits for these, so they run at
// a low priority, a few at a time. The shards take turns, so that all convert their newest days first.
type chores struct {
	engine    *Engine
	wanted    atomic.Bool
	running   atomic.Int64
	restUntil atomic.Int64 // tick
	turn      atomic.Int64
}

// begin starts a chore, if one may be due and it is time.
func (c *chores) begin() {
	e := c.engine
	if !c.wanted.Load() || e.now.Load() < c.restUntil.Load() || e.closed.Load() {
		return
	}
	if c.running.Add(1) > int64(max(e.cfg.ChoresAtOnce, 1)) {
		c.running.Add(-1)
		return
	}
	e.cfg.Go(c.run)
}

func (c *chores) run() {
	e := c.engine
	c.wanted.Store(false)
	r, chore := c.next()
	if chore == nil {
		c.running.Add(-1)
		return
	}
	c.wanted.Store(true) // another shard may have one too
	began := e.now.Load()
	priority.Low(func() { chore.Prepare(c.goOn) })
	e.cfg.Go(func() {
		err := chore.Finish()
		rest := int64(e.cfg.ChoreRest * float64(e.now.Load()-began))
		if e.questionsWait() {
			rest += starvedRest * (e.now.Load() - began)
		}
		if err != nil && !errors.Is(err, store.ErrClosed) {
			r.logger.Warn("saving the index or converting a day failed, and will be tried again", "error", err)
			rest = int64(e.cfg.HousekeepEvery)
		}
		if rest > 0 {
			c.restUntil.Store(e.now.Load() + rest)
		}
		r.inChore.Store(false)
		c.wanted.Store(true)
		c.running.Add(-1)
		c.begin()
	})
}

// next finds no chore while the disk is failing, since the log needs any room that comes free.
func (c *chores) next() (*replica, *store.Chore) {
	e := c.engine
	if e.logError.Load() != nil || e.flushError.Load() != nil {
		return nil, nil
	}
	all := e.all()
	first := int(c.turn.Load())
	for i := range all {
		r := all[(first+i)%len(all)]
		if !r.serving.Load() || r.inChore.Swap(true) {
			continue
		}
		if chore := r.store.NextChore(e.cfg.IndexBytes); chore != nil {
			c.turn.Store(int64(first+i+1) % int64(len(all)))
			return r, chore
		}
		r.inChore.Store(false)
	}
	return nil, nil
}

func (c *chores) goOn() error {
	if c.engine.closed.Load() {
		return store.ErrClosed
	}
	return nil
}
