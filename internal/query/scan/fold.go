package scan

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/codec"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/model"
)

// Shard is a store that has passed a read barrier.
type Shard interface {
	Read(sources []model.SourceID, span model.Span) (*store.Reader, error)
}

// source is one source in a snapshot.
type source struct {
	inventory.Source
	timeline *model.Timeline
	limits   model.Limits // those that still hold
	broken   bool
	stored   int64 // in the buckets folded so far
	// counts is what its holes may hide in the snapshot's whole span, once counted is set.
	counts  model.Counts
	counted bool
}

func (s *source) life() model.Span { return model.Span{From: s.Start, To: s.End} }

// folder adds sources to cells. It reuses its memory from one snapshot to the next.
type folder struct {
	reader  *store.Reader
	span    model.Span
	sources []source

	ids     []model.SourceID
	grid    Grid
	panes   panes
	buckets codec.Buckets
	holes   []model.Hole
	touched touched
	// shared marks the buckets whose absent readings may also count in a neighbour. The counts of
	// all other buckets add up to those of their range, and what their gaps hide is certain.
	shared []bool
	// cutsSlots tells that edges of the grid lie inside slots of the source being folded.
	cutsSlots bool
}

var stats = [...]codec.Stat{
	model.OverAvg: codec.Sum, model.OverSum: codec.Sum, model.OverCount: codec.Count,
	model.OverMin: codec.Min, model.OverMax: codec.Max, model.OverLast: codec.Last,
}

// inStoreOrder returns sources in the order of their IDs, in which the store files them.
func inStoreOrder(sources []inventory.Source) []inventory.Source {
	byID := func(a, b inventory.Source) int { return cmp.Compare(a.ID, b.ID) }
	if slices.IsSortedFunc(sources, byID) {
		return sources
	}
	return slices.SortedFunc(slices.Values(sources), byID)
}

// open takes a snapshot of some sources of one shard, in store order. The caller must call close.
func (f *folder) open(shard Shard, sources []inventory.Source, span model.Span) (err error) {
	f.span, f.sources, f.ids = span, sized(f.sources, len(sources)), sized(f.ids, len(sources))
	for i := range sources {
		f.ids[i] = sources[i].ID
	}
	if f.reader, err = shard.Read(f.ids, span); err != nil {
		return err
	}
	for i := range sources {
		s := &f.sources[i]
		*s = source{Source: sources[i], timeline: f.reader.Timeline(i)}
		s.limits, s.broken = model.Limits{Min: s.Min, Max: s.Max}.Effective(f.reader.Extremes(i))
	}
	return nil
}

func (f *folder) close() {
	f.reader.Close()
	f.reader = nil
	clear(f.sources)
}

// count returns what a source's holes may hide in the snapshot's span.
func (f *folder) count(s *source) *model.Counts {
	if !s.counted {
		s.counts, s.counted = s.timeline.Counts(s.Period, s.life(), f.span), true
	}
	return &s.counts
}

// use sets the grid for fold.
func (f *folder) use(g Grid) {
	if g != f.grid {
		f.grid = g
		f.panes.reset(&g)
	}
	f.shared = sized(f.shared, g.Buckets)
	clear(f.shared)
}

// Where buckets are wider than wideBucket, and have over manyHoles each, the timeline's running
// totals are faster than a visit to each hole.
const (
	wideBucket = 2 * model.Day
	manyHoles  = 48
)

// row is a cell for each bucket of the grid, and how sources are combined in it.
type row struct {
	cells  []model.Cell
	across model.Across
}

// fold adds source i to some rows.
func (f *folder) fold(i int, over model.Over, rows ...row) error {
	s, g := &f.sources[i], &f.grid
	if err := f.reader.Fold(i, f.panes.edges, stats[over], &f.buckets); err != nil {
		return err
	}
	s.stored += sum(f.buckets.Count)
	b := f.panes.join(&f.buckets)
	f.cutsSlots = g.From%s.Period != 0 || g.Step%s.Period != 0
	if g.bucket(0) == f.span || g.Width > wideBucket && f.count(s).Gaps > manyHoles*int64(g.Buckets) {
		f.addByTotals(rows, s, b, over)
		return nil
	}
	f.holes = s.timeline.Holes(f.holes[:0], s.life(), g.Span)
	if counts := f.touched.spread(g, f.holes, s.Period); g.Span == f.span {
		s.counts, s.counted = counts, true
	}
	var bucket model.Bucket // filled field by field: copying a literal stalls on its fresh stores
	for _, i := range f.touched.buckets {
		t := &f.touched.hidden[i]
		bucket.Stored, bucket.Value = b.Count[i], b.Value[i]
		bucket.AtLeast, bucket.Missing, bucket.InTail = t.atLeast, t.missing, t.inTail
		bucket.OpenEnd = over == model.OverLast && t.lastFrom > b.Time[i]
		f.add(rows, int(i), s, &bucket, over)
		b.Count[i], *t = 0, hidden{}
	}
	over.Observe(b.Count, b.Value)
	for i := range rows {
		rows[i].across.AddComplete(rows[i].cells, b.Count, b.Value)
	}
	return nil
}

// sum is kept out of line, where its loop has the registers to itself.
//
//go:noinline
func sum(counts []int64) int64 {
	var even, odd int64
	for ; len(counts) >= 2; counts = counts[2:] {
		even, odd = even+counts[0], odd+counts[1]
	}
	if len(counts) > 0 {
		even += counts[0]
	}
	return even + odd
}

func (f *folder) add(rows []row, i int, s *source, b *model.Bucket, over model.Over) {
	if b.AtLeast+b.InTail < b.Missing || b.InTail > 0 && f.cutsSlots {
		f.shared[i] = true
	}
	for j := range rows {
		model.Reduction{Over: over, Across: rows[j].across}.Add(&rows[j].cells[i], b, s.limits)
	}
}

// addByTotals asks the timeline about each bucket.
func (f *folder) addByTotals(rows []row, s *source, b *codec.Buckets, over model.Over) {
	for i := range f.grid.Buckets {
		window := f.grid.bucket(i)
		bucket := model.Bucket{Stored: b.Count[i], Value: b.Value[i]}
		if window == f.span {
			bucket.AddCounts(*f.count(s))
		} else {
			bucket.AddCounts(s.timeline.Counts(s.Period, s.life(), window))
		}
		if over == model.OverLast && bucket.Stored > 0 && bucket.Missing > 0 {
			window.From = b.Time[i]
			bucket.OpenEnd = s.timeline.Counts(s.Period, s.life(), window).Missing() > 0
		}
		f.add(rows, i, s, &bucket, over)
	}
}
