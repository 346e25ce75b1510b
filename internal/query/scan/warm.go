package scan

import (
	"context"
	"math"
	"math/big"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/store/cache"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// warmOvers are the reductions over time, the most asked for first.
var warmOvers = []model.Over{model.OverAvg, model.OverMax, model.OverMin, model.OverSum, model.OverCount, model.OverLast}

// WarmReplicas is how many of a shard's replicas keep all its hourly summaries: its home, and the
// one that stands in for that.
const WarmReplicas = 2

const (
	// warmDays is the most days times reductions in one task, which a heavy query may have to wait for.
	warmDays = 12
	// recheckEvery is how often pages are looked at although their hours have not changed. They may
	// have been pushed out, or have room now.
	recheckEvery = minute
)

// Warming says which summaries to keep ready.
type Warming struct {
	Inventory *inventory.Snapshot
	Shards    map[int]view.Shard
	// Rank tells how many other replicas of a shard are asked first for its summaries.
	Rank func(shard int) int
	// Recent and Older are whole hours, and Older ends where Recent begins.
	Recent, Older model.Span
	// Now is the time, in Unix milliseconds.
	Now int64
}

// Warmer keeps a scanner's hourly summaries up to date. It is for one goroutine.
type Warmer struct {
	scanner *Scanner
	// What the last pass that succeeded was about.
	revision uint64
	checked  int64
	shards   map[int]bool
	// began has the store's last stamp at the beginning of the last two passes, the earlier first.
	began [2]uint64
	// settled is the store's last stamp when the totals were last looked at.
	settled uint64
	// horizon is that of the last call of Expire.
	horizon int64
}

// NewWarmer returns a warmer for the scanner.
func (sc *Scanner) NewWarmer() *Warmer { return &Warmer{scanner: sc} }

// Expire frees the totals and summaries of the days before a horizon. The caches would evict them only once
// full, so a node's memory would rise for months after its data had stopped growing.
func (wr *Warmer) Expire(horizon int64) {
	if horizon <= wr.horizon {
		return
	}
	wr.horizon = horizon
	level.DropBefore(wr.scanner.cache, horizon)
	wr.scanner.summaries.pages.dropBefore(horizon)
}

type columnKey struct {
	shard  int
	metric uint32
}

// column tells which hours of one metric in one shard, which share their stamps, are due in this pass.
// There may be tens of thousands, so it has a bit for each hour, and those only if it needs them.
type column struct {
	all   bool
	hours big.Int
}

// survey makes a column from a snapshot of one source, which has the stamps of them all. An hour is due if
// its stamp is after one given and no later than another.
func survey(shard view.Shard, source model.SourceID, hours model.Span, after, upTo uint64) (*column, error) {
	var reader view.Reader
	if err := reader.OpenOutlined(shard, []view.Outline{{ID: source, End: model.Forever}}, hours, nil); err != nil {
		return nil, err
	}
	defer reader.Close()
	latest := reader.Caching().LatestStamp(hours)
	c := &column{all: after == 0 && latest <= upTo}
	for i := int((hours.To-hours.From)/model.Hour) - 1; i >= 0 && !c.all && latest > after; i-- {
		if stamp := reader.Caching().Stamp(hours.From + int64(i)*model.Hour); stamp > after && stamp <= upTo {
			c.hours.SetBit(&c.hours, i, 1)
		}
	}
	return c, nil
}

func (c *column) anyDue() bool { return c.all || c.hours.Sign() > 0 }

// dueIn returns the stretch of some hours from the first that is due to the last. The column begins at origin.
func (c *column) dueIn(hours model.Span, origin int64) model.Span {
	due := func(t int64) bool { return c.all || c.hours.Bit(int((t-origin)/model.Hour)) == 1 }
	for !hours.Empty() && !due(hours.From) {
		hours.From += model.Hour
	}
	for !hours.Empty() && !due(hours.To-model.Hour) {
		hours.To -= model.Hour
	}
	return hours
}

// holding is a slice's sources of one metric.
type holding struct {
	slice   *catalog.Slice
	sources []catalog.Source
	column  *column
}

// warmTask is some of a holding's hourly cells, for some reductions. Those are made together, since reading
// a page takes longer than all of them do.
type warmTask struct {
	*holding
	overs []model.Over
	hours model.Span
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

// plan lists what is due among what is worth warming, the most useful first, up to a number of
// pages: the default reduction of recent hours for every shard, then the rest by rank.
func (w *Warming) plan(holdings []holding, pages int) (tasks []warmTask) {
	lives := make([]model.Span, len(holdings))
	for i, h := range holdings {
		lives[i] = wholeLife(h.slice, h.sources[0].Metric, model.Hour)
	}
	add := func(hours model.Span, overs []model.Over, ranked func(int) bool) {
		for to := hours.To; to > hours.From; {
			from := max(hours.From, model.Floor(to, model.Day)-warmDays/int64(len(overs))*model.Day)
			for i := range holdings {
				h, lived := &holdings[i], lives[i].Intersect(model.Span{From: from, To: to})
				if pages <= 0 || lived.Empty() || !ranked(w.Rank(h.slice.Shard)) {
					continue
				}
				pages -= len(overs) * int((lived.To-1)/model.Day-lived.From/model.Day+1)
				if due := h.column.dueIn(lived, w.Older.From); !due.Empty() {
					tasks = append(tasks, warmTask{h, overs, due})
				}
			}
			to = from
		}
	}
	add(w.Recent, warmOvers[:1], func(int) bool { return true })
	for rank := range WarmReplicas {
		ranked := func(r int) bool { return r == rank }
		add(w.Recent, warmOvers[1:], ranked)
		add(w.Older, warmOvers, ranked)
	}
	return tasks
}

// Warm brings hourly summaries up to date, as many as fit in nine tenths of their room. The rest
// is left for what questions bring.
func (wr *Warmer) Warm(ctx context.Context, w *Warming) error {
	next := *wr
	next.revision, next.checked, next.shards = w.Inventory.Revision, w.Now/recheckEvery, map[int]bool{}
	next.began = [2]uint64{wr.began[1], view.LastStamp()}
	// An hour that has changed since the last pass began is left for the next: in a storm it would be out of date
	// again before it was used.
	after, upTo := wr.began[0], wr.began[1]
	if next.revision != wr.revision || next.checked != wr.checked {
		after = 0
	}
	var holdings []holding
	anyDue, columns := false, map[columnKey]*column{}
	for _, slice := range w.Inventory.Slices() {
		if w.Shards[slice.Shard] == nil {
			continue
		}
		next.shards[slice.Shard] = true
		after, upTo := after, upTo
		if !wr.shards[slice.Shard] {
			after, upTo = 0, math.MaxUint64
		}
		for _, metric := range slice.Metrics() {
			key, sources := columnKey{slice.Shard, metric}, slice.Sources(metric)
			if !w.hasReadings(slice, metric) {
				continue
			}
			if columns[key] == nil {
				hours := model.Span{From: w.Older.From, To: w.Recent.To}
				c, err := survey(w.Shards[slice.Shard], sources[0].ID, hours, after, upTo)
				if err != nil {
					return err
				}
				columns[key], anyDue = c, anyDue || c.anyDue()
			}
			holdings = append(holdings, holding{slice, sources, columns[key]})
		}
	}
	var tasks []warmTask
	if anyDue {
		tasks = w.plan(holdings, wr.scanner.summaries.pages.capacity()*9/10)
	}
	err := wr.scanner.scheduler.Run(ctx, sched.Job{Background: true, Tasks: len(tasks), Run: func(i int) error {
		return workers.With(func(room *worker) error {
			return wr.scanner.summaries.warm(room, &tasks[i], w, wr.scanner.cache)
		})
	}})
	if err == nil {
		*wr = next
	}
	return err
}

func (m *summaries) warm(w *worker, t *warmTask, warming *Warming, c *cache.Cache) error {
	shard := warming.Shards[t.slice.Shard]
	grid := model.Grid{Span: t.hours, Step: model.Hour, Width: model.Hour, Buckets: int((t.hours.To - t.hours.From) / model.Hour)}
	if err := w.open(shard, t.sources[:1], t.hours); err != nil {
		return err
	}
	var due []*Question
	for _, over := range t.overs {
		if q := (&Question{Grid: grid, Reduction: model.Reduction{Over: over}}); !m.current(q, t.slice, w) {
			due = append(due, q)
		}
	}
	if w.close(); len(due) == 0 {
		return nil
	}
	if err := w.open(shard, inStoreOrder(t.sources), t.hours); err != nil {
		return err
	}
	defer w.close()

	warming.spareCache(c, w, t.slice, t.hours)
	for _, q := range due {
		if err := m.fill(q, t.slice, w); err != nil {
			return err
		}
	}
	return nil
}

// current tells whether no data has landed since a question's cells were made.
func (m *summaries) current(q *Question, slice *catalog.Slice, w *worker) bool {
	for i := 0; i < q.Buckets; {
		key, at := locate(q, slice, w.sources[0].Metric, i)
		p := m.get(key, slice)
		for ; at < pageSize && i < q.Buckets; at, i = at+1, i+1 {
			if p == nil || p.stamps[at] != w.stamp(q.Bucket(i), q.Width) {
				return false
			}
		}
	}
	return true
}
