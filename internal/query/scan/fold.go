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
	touched  model.Sieve
	silences silences
	// holed has, for each bucket, a bit for each of 64 sources that was added by its holes. Irregular has one for each
	// that is regular in just one of that bucket and the one before.
	holed, irregular []uint64
	spans            []model.Span
	lanes            bucketLanes
	members          []rowSources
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
	l.begin(b, sources, f.over, f.table.Period, f.grid.Width)
	regular := ^uint64(0) >> (tile.Lanes - len(rows))
	cutsSlots := f.table.Period != 0 && cutsSlots(&f.grid, f.table.Period)
	for i, holed := range f.holed {
		l.moveTo(i*b.Stride + column)
		if regular, l.holed = regular^f.irregular[i], 0; regular != 0 {
			from, to := f.panes.edgesOf(i)
			l.cut(&f.table.Cut[from], &f.table.Cut[to], column/tile.Lanes, regular)
		}
		for _, m := range f.members {
			for j := range f.targets {
				t := &f.targets[j]
				if l.addTo(&t.cells[f.cellOf(m.row, i)], t.Reduction, m.sources&^holed) && cutsSlots {
					f.shared[f.offset+i] = true
				}
			}
		}
	}
	l.sources = nil
	return nil
}

func (f *folder) enrol(lane int, row uint8) {
	for i := len(f.members) - 1; i >= 0; i-- {
		if f.members[i].row == row {
			f.members[i].sources |= 1 << lane
			return
		}
	}
	f.members = append(f.members, rowSources{row, 1 << lane})
}
