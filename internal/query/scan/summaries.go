package scan

import (
	"context"
	"math"
	"slices"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// pageSize is the number of cells in a page: for hourly cells, a day.
	pageSize = 24
	// maxPages bounds the summaries' memory to about 160 MB.
	maxPages = 64 << 10
	// Grids that are finer or longer than this would only push the others out.
	minSummaryStep    = 5 * 60_000
	maxSummaryBuckets = 100 * pageSize
	// maxSummaryRange bounds the number of hours whose stamps a question reads.
	maxSummaryRange = 400 * model.Day
)

// summaries keeps the finished cells of whole slices, for grids that questions have in common.
// They are made when first asked for, and checked against the store's stamps at each use, so late
// data costs just the buckets that it changed.
type summaries struct{ pages *lru.Cache[pageKey, *page] }

type pageKey struct {
	slice, metric uint32
	reduction     model.Reduction
	step, from    int64
}

// page is consecutive cells of one slice. It never changes once it is in the cache.
type page struct {
	// The cells hold for these sources, with these limits broken.
	slice  *inventory.Slice
	limits uint64
	// stamps holds the state of each cell's hours, or 0 if there is no cell.
	stamps [pageSize]uint64
	cells  [pageSize]model.Cell
}

func newSummaries() *summaries {
	pages, err := lru.New[pageKey, *page](maxPages)
	if err != nil {
		panic(err) // the size is positive
	}
	return &summaries{pages}
}

// summarizable tells whether the buckets begin on multiples of the step, or, as those of
// Prometheus do, a millisecond later.
func (g *Grid) summarizable() bool {
	return g.tiles() && g.Step >= minSummaryStep && g.From%g.Step <= 1 && g.From+g.Step <= g.To &&
		g.Buckets <= maxSummaryBuckets && g.To-g.From <= maxSummaryRange
}

// locate returns the page that has bucket i of a question, and the bucket's place there.
func locate(q *Question, slice *inventory.Slice, metric uint32, i int) (pageKey, int) {
	from := q.From + int64(i)*q.Step
	at := from / q.Step % pageSize
	return pageKey{slice.ID, metric, q.Reduction, q.Step, from - at*q.Step}, int(at)
}

// has guesses whether most of a question's cells are there.
func (m *summaries) has(q *Question, selected inventory.Selected) bool {
	key, _ := locate(q, selected.Slice, selected.Sources[0].Metric, 0)
	p, ok := m.pages.Peek(key)
	return ok && p.slice == selected.Slice
}

func mix(sum, v uint64) uint64 {
	sum = (sum ^ v) * 0x9e3779b97f4a7c15
	return sum ^ sum>>29
}

// brokenLimits returns a checksum of the limits that stored values have changed.
func (f *folder) brokenLimits() (sum uint64) {
	for i := range f.sources {
		if s := &f.sources[i]; s.broken {
			sum = mix(mix(mix(sum, uint64(s.ID)), math.Float64bits(s.limits.Min)), math.Float64bits(s.limits.Max))
		}
	}
	return sum
}

// stamp returns the state of the hours that a bucket touches. A bucket that is cut short has none.
func (f *folder) stamp(bucket model.Span, step int64) (sum uint64) {
	if bucket.To-bucket.From < step {
		return 0
	}
	for hour := model.Floor(bucket.From, model.Hour); hour < bucket.To; hour += model.Hour {
		sum = mix(sum, f.reader.Stamp(hour))
	}
	return sum | 1<<63
}

// fill sets the worker's cells to those of the slice whose sources it has open.
func (m *summaries) fill(q *Question, slice *inventory.Slice, w *worker) error {
	metric, limits := w.sources[0].Metric, w.brokenLimits()
	w.cells, w.stamps, w.stale = sized(w.cells, q.Buckets), sized(w.stamps, q.Buckets), sized(w.stale, q.Buckets)
	current := func(key pageKey) *page {
		if p, ok := m.pages.Get(key); ok && p.slice == slice && p.limits == limits {
			return p
		}
		return nil
	}
	for i := 0; i < q.Buckets; {
		key, at := locate(q, slice, metric, i)
		for p := current(key); at < pageSize && i < q.Buckets; at, i = at+1, i+1 {
			stamp := w.stamp(q.bucket(i), q.Step)
			w.stamps[i], w.stale[i] = stamp, p == nil || stamp == 0 || p.stamps[at] != stamp
			if !w.stale[i] {
				w.cells[i] = p.cells[at]
			}
		}
	}
	if err := w.foldStale(q); err != nil {
		return err
	}
	for i := 0; i < q.Buckets; {
		key, at := locate(q, slice, metric, i)
		end := min(i+pageSize-at, q.Buckets)
		whole := end
		if w.stamps[end-1] == 0 {
			whole--
		}
		if slices.Contains(w.stale[i:whole], true) {
			p := &page{slice: slice, limits: limits}
			if old := current(key); old != nil {
				*p = *old
			}
			copy(p.stamps[at:], w.stamps[i:whole])
			copy(p.cells[at:], w.cells[i:whole])
			m.pages.Add(key, p)
		}
		i = end
	}
	return nil
}

// foldStale makes the stale cells again. It takes in the few good ones between two stale ones,
// since each pass over the sources has a cost of its own.
func (w *worker) foldStale(q *Question) error {
	const few = 8
	for i := 0; i < q.Buckets; i++ {
		if !w.stale[i] {
			continue
		}
		end := i + 1
		for j := end; j < min(q.Buckets, end+few); j++ {
			if w.stale[j] {
				end = j + 1
			}
		}
		w.use(q.cut(i, end))
		clear(w.cells[i:end])
		for source := range w.sources {
			if err := w.fold(w.cells[i:end], source, q.Reduction); err != nil {
				return err
			}
		}
		i = end
	}
	return nil
}

// Warm brings the summaries for a metric's default hourly question up to date, over whole hours.
func (sc *Scanner) Warm(ctx context.Context, shard Shard, slices []*inventory.Slice, metric uint32, hours model.Span) error {
	grid := Grid{Span: hours, Step: model.Hour, Width: model.Hour, Buckets: int((hours.To - hours.From) / model.Hour)}
	q := &Question{Grid: grid, Detail: client.DetailSummary}
	return sc.scheduler.Run(ctx, sched.Job{Cost: sched.Background, Tasks: len(slices), Run: func(i int) error {
		sources := inStoreOrder(slices[i].Sources(metric))
		if len(sources) == 0 {
			return nil
		}
		w := workers.Get().(*worker)
		defer w.recycle()
		if err := w.open(shard, sources, hours); err != nil {
			return err
		}
		defer w.close()
		return sc.summaries.fill(q, slices[i], w)
	}})
}
