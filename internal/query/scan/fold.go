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
	index    int // in the reader
	timeline model.Timeline
	limits   model.Limits // those that still hold
	broken   bool
	counts   model.Counts // for the whole range
	stored   int64        // in the buckets folded so far
}

func (s *source) life() model.Span { return model.Span{From: s.Start, To: s.End} }

// folder adds sources to cells. It reuses its memory from one snapshot to the next.
type folder struct {
	reader  *store.Reader
	sources []source

	order   []*source
	ids     []model.SourceID
	grid    Grid
	panes   panes
	buckets codec.Buckets
	holes   []model.Hole
}

var stats = [...]codec.Stat{
	model.OverAvg: codec.Sum, model.OverSum: codec.Sum, model.OverCount: codec.Count,
	model.OverMin: codec.Min, model.OverMax: codec.Max, model.OverLast: codec.Last,
}

// open takes a snapshot of some sources of one shard. The caller must call close.
func (f *folder) open(shard Shard, sources []inventory.Source, span model.Span) (err error) {
	f.sources, f.order, f.ids = sized(f.sources, len(sources)), f.order[:0], f.ids[:0]
	for i := range sources {
		f.sources[i] = source{Source: sources[i]}
		f.order = append(f.order, &f.sources[i])
	}
	slices.SortFunc(f.order, func(a, b *source) int { return cmp.Compare(a.ID, b.ID) })
	for _, s := range f.order {
		f.ids = append(f.ids, s.ID)
	}
	if f.reader, err = shard.Read(f.ids, span); err != nil {
		return err
	}
	for i, s := range f.order {
		s.index, s.timeline = i, *f.reader.Timeline(i)
		s.limits, s.broken = model.Limits{Min: s.Min, Max: s.Max}.Effective(f.reader.Extremes(i))
	}
	return nil
}

func (f *folder) close() {
	f.reader.Close()
	f.reader = nil
	clear(f.sources)
}

// count fills in what each source's holes may hide in a range.
func (f *folder) count(span model.Span) {
	for i := range f.sources {
		s := &f.sources[i]
		s.counts = s.timeline.Counts(s.Period, s.life(), span)
	}
}

// use sets the grid for fold.
func (f *folder) use(g Grid) {
	if g != f.grid {
		f.grid = g
		f.panes.reset(&g)
	}
}

// manyHoles is the number of holes in a bucket from which the timeline's running totals are faster
// than visiting each.
const manyHoles = 48

// fold adds sources to a row of cells, one for each bucket of the grid.
func (f *folder) fold(cells []model.Cell, sources []source, r model.Reduction) error {
	for i := range sources {
		s := &sources[i]
		if s.life().Intersect(f.grid.Span).Empty() {
			continue
		}
		if err := f.reader.Fold(s.index, f.panes.edges, stats[r.Over], &f.buckets); err != nil {
			return err
		}
		for _, n := range f.buckets.Count {
			s.stored += n
		}
		b := f.panes.join(&f.buckets)
		if s.counts.Gaps > manyHoles*int64(len(cells)) {
			f.addByTotals(cells, s, b, r)
		} else {
			f.addByHoles(cells, s, b, r)
		}
	}
	return nil
}

// addByHoles walks the holes, and adds the complete buckets between them in bulk.
func (f *folder) addByHoles(cells []model.Cell, s *source, b *codec.Buckets, r model.Reduction) {
	g := &f.grid
	f.holes = s.timeline.Holes(f.holes[:0], s.life(), g.Span)
	holes, done := f.holes, 0
	for len(holes) > 0 && done < len(cells) {
		i, window := done, g.bucket(done)
		if holes[0].To <= window.From {
			holes = holes[1:]
			continue
		}
		if holes[0].From >= window.To {
			if i = g.firstAfter(holes[0].From); i >= len(cells) {
				break
			}
			window = g.bucket(i)
			r.AddComplete(cells[done:i], b.Count[done:], b.Value[done:])
		}
		bucket := model.Bucket{Stored: b.Count[i], Value: b.Value[i]}
		for j := 0; j < len(holes) && holes[j].From < window.To; j++ {
			c := holes[j].Counts(s.Period, window)
			bucket.AddCounts(c)
			bucket.OpenEnd = r.Over == model.OverLast && c.Missing() > 0 && holes[j].From > b.Time[i]
		}
		r.Add(&cells[i], &bucket, s.limits)
		done = i + 1
	}
	r.AddComplete(cells[done:], b.Count[done:], b.Value[done:])
}

// addByTotals asks the timeline about each bucket.
func (f *folder) addByTotals(cells []model.Cell, s *source, b *codec.Buckets, r model.Reduction) {
	for i := range cells {
		window := f.grid.bucket(i)
		bucket := model.Bucket{Stored: b.Count[i], Value: b.Value[i]}
		bucket.AddCounts(s.timeline.Counts(s.Period, s.life(), window))
		if r.Over == model.OverLast && bucket.Stored > 0 {
			window.From = b.Time[i]
			bucket.OpenEnd = s.timeline.Counts(s.Period, s.life(), window).Missing() > 0
		}
		r.Add(&cells[i], &bucket, s.limits)
	}
}
