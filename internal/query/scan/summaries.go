package scan

import (
	"math"
	"slices"
	"weak"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	minute = 60_000
	// pageSize is the number of cells in a page: a day's.
	pageSize = model.MaxTallies
	// maxSummaryBuckets keeps a very long question from pushing out all other pages.
	maxSummaryBuckets = 100 * pageSize
)

// summaries keeps the finished hourly cells of whole slices, since many questions have those in common. One
// cell serves every reduction across sources.
// They are made when first asked for, and checked against the store's stamps at each use, so late
// data costs just the buckets that it changed.
type summaries struct{ pages *pageCache }

type pageKey struct {
	slice, metric uint32
	over          model.Over
	from          int64
}

// page is consecutive cells of one slice. It never changes once it is in the cache.
type page struct {
	// The cells hold for this slice, or a later one with the same members, with these limits broken.
	// The pointer is weak, or a small page would keep all the machines of an old slice in memory.
	slice           weak.Pointer[catalog.Slice]
	members, limits uint64
	// stamps holds the state of each cell's hours, or 0 if there is no cell.
	stamps [pageSize]uint64
	cells  model.Tallies
	shared [pageSize]bool // see folder.shared
}

// pageWork is a worker's memory for making pages.
type pageWork struct {
	stamps []uint64
	stale  []bool
	// additive tells that none of the cells shares absent readings with another.
	additive bool
	rows     [len(model.TallyParts)]target
	made     []model.Tally
}

func newSummaries(bytes int64) *summaries { return &summaries{newPageCache(bytes)} }

// Summarizable tells whether the buckets are whole hours or, as those of Prometheus do, begin a millisecond later.
// Summaries of other grids were seldom used twice, and cost more to make than a scan; see journal/regular-sources.md.
func (q *Question) Summarizable() bool {
	return !q.Level && q.Step == model.Hour && q.Width == model.Hour && q.From%model.Hour <= 1 &&
		q.Buckets > 1 && q.Buckets <= maxSummaryBuckets
}

// locate returns the page that has bucket i of a question, and the bucket's place there.
func locate(q *Question, slice *catalog.Slice, metric uint32, i int) (pageKey, int) {
	from := q.From + int64(i)*q.Step
	at := from / q.Step % pageSize
	return pageKey{slice.ID, metric, q.Over, from - at*q.Step}, int(at)
}

// has guesses whether most of a question's cells are there.
func (m *summaries) has(q *Question, selected catalog.Selected) bool {
	key, _ := locate(q, selected.Slice, selected.Sources[0].Metric, 0)
	return m.get(key, selected.Slice) != nil
}

// get returns a page, if there is one that holds for a slice. Machines that come and go after the
// page's time make no difference to it.
func (m *summaries) get(key pageKey, slice *catalog.Slice) *page {
	p := m.pages.get(key)
	switch {
	case p == nil || p.slice.Value() == slice:
		return p
	case p.members != members(key, slice):
		return nil
	}
	renewed := *p
	renewed.slice = weak.Make(slice)
	m.pages.put(key, &renewed)
	return &renewed
}

// members returns a checksum of what a slice declares about the time of a page.
func members(key pageKey, slice *catalog.Slice) (sum uint64) {
	to := key.from + model.Day
	for _, s := range slice.Sources(key.metric) {
		if s.Start < to && s.End > key.from {
			for _, v := range [...]uint64{uint64(s.ID), uint64(s.Start), uint64(min(s.End, to)), math.Float64bits(s.Min), math.Float64bits(s.Max)} {
				sum = mix(sum, v)
			}
			sum = mix(sum, view.Digest(&s))
		}
	}
	return sum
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
func (f *folder) stamp(bucket model.Span, width int64) (sum uint64) {
	if bucket.To-bucket.From < width {
		return 0
	}
	for hour := model.Floor(bucket.From, model.Hour); hour < bucket.To; hour += model.Hour {
		sum = mix(sum, f.reader.Caching().Stamp(hour))
	}
	return sum | 1<<63
}

// fill sets the worker's cells to those of the slice whose sources it has open.
func (m *summaries) fill(q *Question, slice *catalog.Slice, w *worker) error {
	metric, limits, work := w.sources[0].Metric, w.brokenLimits(), &w.pages
	w.cells = buffers.Sized(w.cells, q.Buckets)
	work.stamps, work.stale = buffers.Sized(work.stamps, q.Buckets), buffers.Sized(work.stale, q.Buckets)
	work.additive = q.Partitions()
	current := func(key pageKey) *page {
		if p := m.get(key, slice); p != nil && p.limits == limits {
			return p
		}
		return nil
	}
	for i := 0; i < q.Buckets; {
		key, at := locate(q, slice, metric, i)
		p := current(key)
		if p != nil {
			p.cells.Cells(w.cells[i:min(i+pageSize-at, q.Buckets)], at, q.Across)
		}
		for ; at < pageSize && i < q.Buckets; at, i = at+1, i+1 {
			stamp := w.stamp(q.Bucket(i), q.Width)
			work.stamps[i], work.stale[i] = stamp, p == nil || stamp == 0 || p.stamps[at] != stamp
			if !work.stale[i] {
				work.additive = work.additive && !p.shared[at]
			}
		}
	}
	for from, to := work.nextStale(0); from < to; from, to = work.nextStale(to) {
		if err := w.tally(q.Cut(from, to), q.Over); err != nil {
			return err
		}
		for i := from; i < to; {
			key, at := locate(q, slice, metric, i)
			first, p := i, &page{slice: weak.Make(slice), limits: limits}
			for ; i < to && i-first < pageSize-at; i++ {
				w.cells[i] = work.made[i-from].Cell(q.Across)
				work.additive = work.additive && !w.shared[i-from]
			}
			whole := slices.Index(work.stamps[first:i], 0) // buckets that are cut short come last
			if whole < 0 {
				whole = i - first
			} else if whole == 0 {
				continue
			}
			if old := current(key); old != nil {
				*p = *old
			} else {
				p.members = members(key, slice)
			}
			copy(p.stamps[at:], work.stamps[first:][:whole])
			copy(p.shared[at:], w.shared[first-from:][:whole])
			p.cells = p.cells.With(at, work.made[first-from:][:whole])
			m.pages.put(key, p)
		}
	}
	return nil
}

// nextStale returns the next range of stale cells from some index on. It takes in a few good ones
// between two stale ones, since each pass over the sources has a cost of its own.
func (p *pageWork) nextStale(start int) (from, to int) {
	const few = 8
	skip := slices.Index(p.stale[start:], true)
	if skip < 0 {
		return 0, 0
	}
	from = start + skip
	to = from + 1
	for i := to; i < min(len(p.stale), to+few); i++ {
		if p.stale[i] {
			to = i + 1
		}
	}
	return from, to
}

// tally makes the cells of the open sources for a grid.
func (w *worker) tally(g model.Grid, over model.Over) error {
	rows := &w.pages.rows
	for i, across := range model.TallyParts {
		rows[i] = target{model.Reduction{Over: over, Across: across}, buffers.Sized(rows[i].cells, g.Buckets)}
		clear(rows[i].cells)
	}
	if err := w.fold(g, 0, make([]uint8, len(w.sources)), rows[:]...); err != nil {
		return err
	}
	w.pages.made = buffers.Sized(w.pages.made, g.Buckets)
	for i := range w.pages.made {
		w.pages.made[i] = model.Tally{rows[0].cells[i], rows[1].cells[i], rows[2].cells[i]}
	}
	return nil
}
