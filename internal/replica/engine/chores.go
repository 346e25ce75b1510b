package engine

import (
	"errors"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
	"github.com/lacuna-archive/lacuna/internal/store"
)

// chores saves the stores' indexes, and converts their old files. Nothing waits for these, so they run
// one at a time, at a low priority. The shards take turns, so that all convert their newest days first.
type chores struct {
	engine       *Engine
	wanted, busy atomic.Bool
	restUntil    atomic.Int64 // tick
	turn         int          // belongs to whoever set busy
}

// begin starts a chore, if one may be due and it is time.
func (c *chores) begin() {
	e := c.engine
	if c.wanted.Load() && e.now.Load() >= c.restUntil.Load() && !e.closed.Load() && !c.busy.Swap(true) {
		e.cfg.Go(c.prepare)
	}
}

func (c *chores) prepare() {
	e := c.engine
	c.wanted.Store(false)
	r, chore := c.next()
	if chore == nil {
		c.busy.Store(false)
		return
	}
	began := e.now.Load()
	priority.Low(func() { chore.Prepare(c.goOn) })
	e.cfg.Go(func() {
		err := chore.Finish()
		rest := int64(e.cfg.ChoreRest * float64(e.now.Load()-began))
		if err != nil && !errors.Is(err, store.ErrClosed) {
			r.logger.Warn("saving the index or converting a day failed, and will be tried again", "error", err)
			rest = int64(e.cfg.HousekeepEvery)
		}
		c.restUntil.Store(e.now.Load() + rest)
		c.wanted.Store(true)
		c.busy.Store(false)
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
	for range all {
		c.turn = (c.turn + 1) % len(all)
		if r := all[c.turn]; r.serving.Load() {
			if chore := r.store.NextChore(e.cfg.IndexBytes); chore != nil {
				return r, chore
			}
		}
	}
	return nil, nil
}

func (c *chores) goOn() error {
	if c.engine.closed.Load() {
		return store.ErrClosed
	}
	return nil
}
