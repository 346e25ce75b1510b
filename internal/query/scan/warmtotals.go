package scan

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/store/cache"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// WarmTotals derives the totals that a question would otherwise wait for, the newest days first, until
// they take a third of the cache. A day that has changed since the pass before is left to questions: in a
// storm it would be out of date again before it was used.
func (wr *Warmer) WarmTotals(ctx context.Context, w *Warming) error {
	settled := wr.settled
	wr.settled = view.LastStamp()
	recheck := w.Now/recheckEvery != wr.checked
	wr.checked = w.Now / recheckEvery
	var holdings []totalsHolding
	for _, slice := range w.Inventory.Slices() {
		if w.Shards[slice.Shard] != nil && w.Rank(slice.Shard) < WarmReplicas {
			for _, metric := range slice.Metrics() {
				// A look takes a snapshot of every source, and late data for long retired ones is rare.
				if (recheck || slice.Life(metric).To > w.Now-model.Day) && w.hasReadings(slice, metric) {
					holdings = append(holdings, totalsHolding{slice: slice, sources: slice.Sources(metric)})
				}
			}
		}
	}
	pass := &totalsPass{Warming: w, cache: wr.scanner.cache, settled: settled}
	pass.room.Store(pass.cache.Size() / 3)
	for _, days := range [...]model.Span{w.Recent, w.Older} {
		for i := range holdings {
			holdings[i].left = days
		}
		// A task derives a few days and leaves the rest for the next round, so that no question waits long.
		for left := slices.Clone(holdings); len(left) > 0 && pass.room.Load() > 0; {
			job := sched.Job{Background: true, Tasks: len(left), Run: func(i int) error {
				return workers.With(func(w *worker) error { return pass.warm(ctx, w, &left[i]) })
			}}
			if err := wr.scanner.scheduler.Run(ctx, job); err != nil {
				return err
			}
			left = slices.DeleteFunc(left, func(h totalsHolding) bool { return h.left.Empty() })
		}
	}
	return nil
}

// quietCache looks at the cache without counting as a use.
type quietCache struct{ *cache.Cache }

func (c quietCache) Get(key cache.Key) cache.Entry { return c.Peek(key) }

// totalsHolding is a slice's sources of one metric, and the days that a pass has yet to look at.
type totalsHolding struct {
	slice   *catalog.Slice
	sources []catalog.Source
	left    model.Span
}

type totalsPass struct {
	*Warming
	cache   *cache.Cache
	settled uint64
	room    atomic.Int64
}

// derivedDays is the most days that a task derives.
const derivedDays = 2

func (p *totalsPass) warm(ctx context.Context, w *worker, h *totalsHolding) error {
	if h.left = h.left.Intersect(wholeLife(h.slice, h.sources[0].Metric, model.Day)); h.left.Empty() {
		return nil
	}
	for i := range h.sources {
		h.left.From = max(h.left.From, h.sources[i].LevelKeptFrom(p.Inventory.Horizon))
	}
	if h.left.Empty() {
		return nil
	}
	if err := w.openLevels(p.Shards[h.slice.Shard], inStoreOrder(h.sources), h.left, true, p.Inventory); err != nil {
		return err
	}
	defer w.close()
	p.spareCache(p.cache, w, h.slice, h.left)
	kept, cohorts, derived := quietCache{p.cache}, w.levels.Cohorts(h.slice.ID), 0
	wanted := func() bool { return !h.left.Empty() && derived < derivedDays && p.room.Load() > 0 }
	for ; wanted(); h.left.To = model.Floor(h.left.To-1, model.Day) {
		day := h.left.Intersect(model.Span{From: model.Floor(h.left.To-1, model.Day), To: h.left.To})
		for i := 0; i < len(cohorts) && w.reader.Caching().LatestStamp(day) <= p.settled; i++ {
			if err := w.levels.Load(ctx, cohorts[i], kept, day); err != nil {
				return err
			}
			p.room.Add(-cohorts[i].LastBytes())
			derived = max(derived, cohorts[i].Derived)
		}
	}
	return nil
}

// spareCache keeps the pages that a worker reads out of the cache, if they are old and would push out others: if
// it is nearly full, or this node is not home to their shard. It keeps recent ones, which it needs at once when the
// home fails.
func (w *Warming) spareCache(c *cache.Cache, reading *worker, slice *catalog.Slice, span model.Span) {
	if span.To <= w.Recent.From && (w.Rank(slice.Shard) > 0 || c.Used() > c.Size()/10*9) {
		reading.reader.Caching().SpareCache()
	}
}
