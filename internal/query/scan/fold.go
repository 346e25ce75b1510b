package scan

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// folder adds the sources of a snapshot to cells. It takes a batch of sources and a block of
// buckets at a time, so that their figures stay in a core's cache.
type folder struct {
	snapshot

	model.Reduction
	// target has a row of so many cells for each group.
	target  []model.Cell
	buckets int
	grid    model.Grid // of the block
	offset  int        // of its first bucket among all

	panes    panes
	table    tile.Table
	stored   [tile.MaxColumns]float64
	touched  model.Sieve
	silences silences
	// holed has, for each bucket, a bit for each of 64 sources that was added by its holes. Irregular has one for each
	// that is regular in just one of that bucket and the one before.
	holed, irregular []uint64
	spans            []model.Span
	lanes            bucketLanes
	members          []rowSources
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
const blockFigures = 44 << 10

// batchSize returns the most sources that are folded together into so many buckets. They fill whole pages.
func batchSize(buckets int) int { return max(blockFigures/buckets/tile.Lanes, 1) * tile.Lanes }

// fold adds the sources from some index on, each to the row of cells that rows names for it.
func (f *folder) fold(g model.Grid, first int, rows []uint8, r model.Reduction, cells []model.Cell) error {
	if r.Across == model.AcrossCount { // no value makes a difference, so none is read
		r.Over = model.OverCount
	}
	f.Reduction, f.target, f.buckets = r, cells, g.Buckets
	blocks := (g.Buckets*min(len(rows), tile.Lanes)-1)/blockFigures + 1
	size := (g.Buckets-1)/blocks + 1
	for f.offset = 0; f.offset < g.Buckets; f.offset += size {
		if block := g.Cut(f.offset, min(f.offset+size, g.Buckets)); block != f.grid {
			f.grid = block
			f.panes.reset(&block)
		}
		f.silences.reset()
		for i, to := first, 0; i < first+len(rows); i = to {
			to = f.reader.Batch(i, first+len(rows), batchSize(size))
			if err := f.foldBatch(i, rows[i-first:to-first]); err != nil {
				return err
			}
		}
		f.addSilences()
	}
	return nil
}

// cell returns that of a row in one of the block's buckets.
func (f *folder) cell(row uint8, bucket int) *model.Cell {
	return &f.target[int(row)*f.buckets+f.offset+bucket]
}

func (f *folder) foldBatch(first int, rows []uint8) error {
	if f.allSilent(f.sources[first:first+len(rows)], rows) {
		return nil
	}
	if err := f.reader.Fold(&f.table, first, first+len(rows), f.panes.edges, stats[f.Over]); err != nil {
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
	f.holed, f.irregular = buffers.Sized(f.holed, f.grid.Buckets), buffers.Sized(f.irregular, f.grid.Buckets+1)
	clear(f.holed)
	clear(f.irregular)
	sources := f.sources[first : first+len(rows)]
	for i := range sources {
		f.fetcher.Add(sources[i].Timeline)
	}
	f.fetcher.FetchIrregular(f.grid.Span)
	f.members = f.members[:0]
	for lane, row := range rows {
		sources[lane].stored += int64(f.stored[column+lane])
		if err := f.addIrregular(first+lane, column+lane, row, b); err != nil {
			return err
		}
		f.enrol(lane, row)
	}
	l := &f.lanes
	l.begin(b, sources, f.Over, f.table.Period, f.grid.Width)
	regular := ^uint64(0) >> (tile.Lanes - len(rows))
	for i, holed := range f.holed {
		l.moveTo(i*b.Stride + column)
		regular ^= f.irregular[i]
		if from, to := f.panes.edgesOf(i); regular != 0 {
			l.cut(&f.table.Cut[from], &f.table.Cut[to], column/tile.Lanes, regular)
		} else { // the table may have no cuts
			l.cut(&uncut, &uncut, 0, 0)
		}
		for _, m := range f.members {
			l.addTo(f.cell(m.row, i), f.Reduction, m.sources&^holed)
		}
	}
	l.sources = nil
	return nil
}

var uncut tile.CutSlot

func (f *folder) enrol(lane int, row uint8) {
	for i := len(f.members) - 1; i >= 0; i-- {
		if f.members[i].row == row {
			f.members[i].sources |= 1 << lane
			return
		}
	}
	f.members = append(f.members, rowSources{row, 1 << lane})
}
