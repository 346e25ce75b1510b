package scan

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// WarmReplicas is how many of a shard's replicas keep its totals: its home, and the
// one that stands in for that.
const WarmReplicas = 2

// recheckEvery is how often retired slices are looked at, in milliseconds.
const recheckEvery = 60_000

// Warming says which totals to keep ready.
type Warming struct {
	Inventory *inventory.Snapshot
	Shards    map[int]view.Shard
	// Rank tells how many other replicas of a shard are asked first for its totals.
	Rank func(shard int) int
	// Recent and Older are whole hours, and Older ends where Recent begins.
	Recent, Older model.Span
	// Now is the time, in Unix milliseconds.
	Now int64
}

// Warmer keeps a scanner's totals up to date. It is for one goroutine.
type Warmer struct {
	scanner *Scanner
	checked int64
	// settled is the store's last stamp when the totals were last looked at.
	settled uint64
	// horizon is that of the last call of Expire.
	horizon int64
}

// NewWarmer returns a warmer for the scanner.
func (sc *Scanner) NewWarmer() *Warmer { return &Warmer{scanner: sc} }

// Expire frees the totals of the days before a horizon. The caches would evict them only once
// full, so a node's memory would rise for months after its data had stopped growing.
func (wr *Warmer) Expire(horizon int64) {
	if horizon <= wr.horizon {
		return
	}
	wr.horizon = horizon
	level.DropBefore(wr.scanner.cache, horizon)
}

// wholeLife returns the time for which a slice's sources of a metric are worth warming: from the unit of time in
// which the first starts, to the end of the day in which the last has ended. Where machines come and go, most
// slices are retired for most of the days that are kept.
func wholeLife(slice *catalog.Slice, metric uint32, unit int64) model.Span {
	life := slice.Life(metric)
	if life.From = model.Floor(life.From, unit); life.To != catalog.NoEnd {
		life.To = model.Ceil(life.To, model.Day)
	}
	return life
}

// hasReadings tells whether any of a slice's sources of a metric has one. Warming the others would cost
// kilobytes for each day of each metric that is merely declared.
func (w *Warming) hasReadings(slice *catalog.Slice, metric uint32) bool {
	shard := w.Shards[slice.Shard]
	return slices.ContainsFunc(slice.Sources(metric), func(s catalog.Source) bool { return shard.HasReadings(s.ID) })
}
