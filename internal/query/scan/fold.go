package scan

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// folder adds the sources of a snapshot to cells. It takes a batch of sources and a block of
// buckets at a time, so that their figures stay in a core's cache.
type folder struct {
	snapshot
	// shared marks the buckets whose absent readings may also count in a neighbour. The counts of
	// all other buckets add up to those of their range, and what their gaps hide is certain.
	shared []bool

	targets []target
	over    model.Over
	grid    model.Grid // of the block
	offset  int        // of its first bucket among all

	panes    panes
	table    tile.Table
	stored   [tile.MaxColumns]float64
	touched  touched
	silences silences
	// holed has, for each bucket, a bit for each of 64 sources that a hole touches there.
	holed   []uint64
	members []rowSources
	huge    []hugeCell
}

// target is rows of cells, one after another, and how sources are combined in them.
type target struct {
	model.Reduction
	cells []model.Cell
}

// rowSources has a bit for each of 64 sources that belongs to a row.
type rowSources struct {
	row     uint8
	sources uint64
}

var stats = [...]tile.Stat{
	model.OverAvg: tile.Sum, model.OverSum: tile.Sum, model.OverCount: tile.Count,
	model.OverMin: tile.Min, model.OverMax: tile.Max, model.OverLast: tile.Last,
}

// blockFigures is the most sources times buckets in a block.
const blockFigures = 22 << 10

// fold adds the sources from some index on, each to the row that rows names for it, in targets that
// have one reduction over time.
func (f *folder) fold(g model.Grid, first int, rows []uint8, targets ...target) error {
	f.targets, f.over, f.shared = append(f.targets[:0], targets...), targets[0].Over, buffers.Sized(f.shared, g.Buckets)
	clear(f.shared)
	f.huge = nil
	blocks := (g.Buckets*min(len(rows), tile.Lanes)-1)/blockFigures + 1
	size := (g.Buckets-1)/blocks + 1
	for f.offset = 0; f.offset < g.Buckets; f.offset += size {
		if block := g.Cut(f.offset, min(f.offset+size, g.Buckets)); block != f.grid {
			f.grid = block
			f.panes.reset(&block)
		}
		f.silences.reset()
		for i, to := first, 0; i < first+len(rows); i = to {
			to = f.reader.Batch(i, first+len(rows), max(blockFigures/size, tile.Lanes))
			if err := f.foldBatch(i, rows[i-first:to-first]); err != nil {
				return err
			}
		}
		f.addSilences()
		f.mergeHuge()
	}
	return nil
}

// cellOf returns the index in a target of one of the block's buckets.
func (f *folder) cellOf(row uint8, bucket int) int { return int(row)*len(f.shared) + f.offset + bucket }

func (f *folder) foldBatch(first int, rows []uint8) error {
	if f.allSilent(f.sources[first:first+len(rows)], rows) {
		return nil
	}
	if err := f.reader.Fold(&f.table, first, first+len(rows), f.panes.edges, stats[f.over]); err != nil {
		return err
	}
	b := f.panes.join(&f.table.Buckets, len(rows))
	f.table.Stored(&f.stored)
	for column := 0; column < len(rows); column += tile.Lanes {
		if err := f.addColumns(b, column, first+column, rows[column:min(column+tile.Lanes, len(rows))]); err != nil {
			return err
		}
	}
	return nil
}

// addColumns adds up to 64 sources from some index on, which some buckets have from some column on.
func (f *folder) addColumns(b *tile.Buckets, column, first int, rows []uint8) error {
	f.holed, f.members = buffers.Sized(f.holed, f.grid.Buckets), f.members[:0]
	clear(f.holed)
	f.prefetch(f.sources[first:first+len(rows)], f.grid.Span, f.grid.Bucket(0) != f.span)
	for lane, row := range rows {
		f.sources[first+lane].stored += int64(f.stored[column+lane])
		if err := f.addHoled(first+lane, column+lane, row, b); err != nil {
			return err
		}
		f.enrol(lane, row)
	}
	for i, holed := range f.holed {
		counts, figures := b.At(i, column)
		if f.over == model.OverCount {
			figures = counts
		}
		for _, m := range f.members {
			for j := range f.targets {
				t := &f.targets[j]
				figure, stored, sources := vector.Combine(combiners[t.Across], figures, counts, m.sources&^holed, f.over == model.OverAvg)
				t.Across.AddComplete(&t.cells[f.cellOf(m.row, i)], figure, int64(stored), int32(sources))
			}
		}
	}
	return nil
}

var combiners = [model.AcrossMax + 1]vector.Combiner{model.AcrossMin: vector.Least, model.AcrossMax: vector.Greatest}

func (f *folder) enrol(lane int, row uint8) {
	for i := len(f.members) - 1; i >= 0; i-- {
		if f.members[i].row == row {
			f.members[i].sources |= 1 << lane
			return
		}
	}
	f.members = append(f.members, rowSources{row, 1 << lane})
}

// Where buckets are wider than wideBucket, and have over manyHoles each, the timeline's running
// totals are faster than a visit to each hole.
const (
	wideBucket = 2 * model.Day
	manyHoles  = 48
)

// addHoled adds the source with some index to the buckets that its holes touch.
func (f *folder) addHoled(index, column int, row uint8, b *tile.Buckets) error {
	s, g, t := &f.sources[index], &f.grid, &f.touched
	if s.Amended() {
		f.spreadAmended(s)
	} else if g.Bucket(0) == f.span || g.Width > wideBucket && f.count(s).Gaps > manyHoles*int64(g.Buckets) {
		f.spreadByTotals(s, column, b)
	} else if counts := t.spread(g, s, row, &f.silences); g.Span == f.span {
		s.counts, s.counted = counts, true
	}
	if s.huge {
		f.touchAll(column, b)
	}
	first := f.cellOf(row, 0)
	var bucket model.Bucket // filled field by field: copying a literal stalls on its fresh stores
	for _, i := range t.Touched {
		h, at := &t.Hidden[i], int(i)*b.Stride+column
		bucket.Stored, bucket.Value = int64(b.Count[at]), b.Value[at]
		bucket.AtLeast, bucket.Missing, bucket.InTail = h.AtLeast, h.AtLeast+h.Doubtful, h.InTail
		bucket.OpenEnd = f.over == model.OverLast && h.LastFrom > b.Time[at]
		if h.Doubtful > h.InTail || h.InTail > 0 && cutsSlots(g, s.Period) {
			f.shared[f.offset+int(i)] = true
		}
		if s.Retraction != nil {
			var err error
			if bucket.Retracted, err = f.storesRetracted(index, g.Bucket(int(i))); err != nil {
				return err
			}
		}
		if !s.huge {
			for j := range f.targets {
				target := &f.targets[j]
				target.Add(&target.cells[first+int(i)], &bucket, s.limits)
			}
		} else if err := f.addHuge(index, row, int(i), bucket); err != nil {
			return err
		}
		f.holed[i] |= 1 << (column % tile.Lanes)
		*h = model.Hidden{}
	}
	return nil
}

// spreadByTotals asks the timeline about each bucket.
func (f *folder) spreadByTotals(s *source, column int, b *tile.Buckets) {
	t := &f.touched
	t.Reset(f.grid.Buckets)
	for i := range f.grid.Buckets {
		var c model.Counts
		window := f.grid.Bucket(i)
		if window == f.span {
			c = *f.count(s)
		} else {
			c = s.timeline.Counts(s.Period, s.life(), window)
		}
		if c.Missing() == 0 {
			continue
		}
		h := model.Hidden{AtLeast: c.AtLeast, Doubtful: c.Missing() - c.AtLeast, InTail: c.InTail}
		if at := i*b.Stride + column; f.over == model.OverLast && b.Count[at] > 0 {
			if window.From = b.Time[at]; s.timeline.Counts(s.Period, s.life(), window).Missing() > 0 {
				h.LastFrom = window.To
			}
		}
		t.Touched, t.Hidden[i] = append(t.Touched, int32(i)), h
	}
}
