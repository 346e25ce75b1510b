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

	// counting has the sources' holes counted while their timelines are in the core's cache.
	counting bool

	panes    panes
	table    tile.Table
	touched  model.Sieve
	silences silences
	seams    seams
	holes    []model.Hole
	// holed has, for each bucket, the sources of the batch that were added by their holes. Irregular has those that are
	// regular in just one of that bucket and the one before.
	holed, irregular []tile.Set
	// listed has, for each bucket, those of the holed sources whose figures are still to be added.
	listed  [][]irregularLane
	spans   []model.Span
	runs    []irregularRun // of the batch, by column
	lanes   bucketLanes
	members []rowSources
}

// rowSources has the sources of a batch that belong to a row. They lie in the pages from first to end-1.
type rowSources struct {
	row        uint8
	first, end int
	sources    tile.Set
}

var stats = [...]tile.Stat{
	model.OverAvg: tile.Sum, model.OverSum: tile.Sum, model.OverCount: tile.Count,
	model.OverMin: tile.Min, model.OverMax: tile.Max, model.OverLast: tile.Last,
}

// blockFigures is the most sources times buckets in a block.
const blockFigures = 44 << 10

// batchSize returns the most sources that are folded together into a grid. They fill whole pages. A bucket costs least if many share
// it, so a long grid is rather cut into blocks, unless those would overlap.
func batchSize(g *model.Grid) int {
	if g.Partitions() {
		return tile.MaxColumns
	}
	return min(max(blockFigures/g.Buckets/tile.Lanes, 1)*tile.Lanes, tile.MaxColumns)
}

// fold adds the sources from some index on, each to the row of cells that rows names for it.
func (f *folder) fold(g model.Grid, first int, rows []uint8, r model.Reduction, cells []model.Cell) error {
	if r.Across == model.AcrossCount { // no value makes a difference, so none is read
		r.Over = model.OverCount
	}
	f.Reduction, f.target, f.buckets = r, cells, g.Buckets
	blocks := (g.Buckets*min(len(rows), batchSize(&g))-1)/blockFigures + 1
	size := (g.Buckets-1)/blocks + 1
	for f.offset = 0; f.offset < g.Buckets; f.offset += size {
		if block := g.Cut(f.offset, min(f.offset+size, g.Buckets)); block != f.grid {
			f.grid = block
			f.panes.reset(&block)
		}
		f.silences.reset()
		f.seams.reset()
		for i, to := first, 0; i < first+len(rows); i = to {
			to = f.reader.Batch(i, first+len(rows), batchSize(&g))
			if err := f.foldBatch(i, rows[i-first:to-first]); err != nil {
				return err
			}
		}
		f.addSilences()
		f.addSeams()
	}
	return nil
}

// cell returns that of a row in one of the block's buckets.
func (f *folder) cell(row uint8, bucket int) *model.Cell {
	return &f.target[int(row)*f.buckets+f.offset+bucket]
}

func (f *folder) foldBatch(first int, rows []uint8) error {
	if f.seams.terms == nil && f.allSilent(f.sources[first:first+len(rows)], rows) {
		return nil
	}
	f.survey(f.sources[first : first+len(rows)])
	if err := f.reader.Fold(&f.table, first, first+len(rows), f.panes.edges, stats[f.Over]); err != nil {
		return err
	}
	return f.addColumns(f.panes.join(&f.table.Buckets, len(rows)), first, rows)
}

// addColumns adds the sources from some index on, which are the columns of some buckets.
func (f *folder) addColumns(b *tile.Buckets, first int, rows []uint8) error {
	f.holed, f.irregular = buffers.Sized(f.holed, f.grid.Buckets), buffers.Sized(f.irregular, f.grid.Buckets+1)
	sources := f.sources[first : first+len(rows)]
	clear(f.holed)
	clear(f.irregular)
	f.clearListed()
	f.members = f.members[:0]
	l := &f.lanes
	l.begin(b, sources, f.Over, f.table.Period, f.grid.Width)
	f.prefetchRuns(sources)
	runs := f.runs
	for column, row := range rows {
		n := 0
		for n < len(runs) && runs[n].column == column {
			n++
		}
		if err := f.addIrregular(first+column, column, row, b, runs[:n]); err != nil {
			return err
		}
		runs = runs[n:]
		if f.counting {
			f.count(&sources[column])
		}
		f.enrol(column, row)
	}
	for i := range f.holed {
		l.moveTo(i * b.Stride)
		if from, to := f.panes.edgesOf(i); f.table.Period != 0 {
			l.cut(&f.table.Cut[from], &f.table.Cut[to], &f.irregular[i])
		} else { // no source is regular
			l.cut(&uncut, &uncut, &f.irregular[i])
		}
		for k := range f.members {
			m := &f.members[k]
			l.addTo(f.cell(m.row, i), f.Reduction, m, &f.holed[i])
		}
		f.addListed(i)
	}
	for column, n := range l.counts.Totals[:len(rows)] {
		sources[column].stored += int64(n)
	}
	l.sources = nil
	return nil
}

var uncut tile.CutSlot

func (f *folder) enrol(column int, row uint8) {
	i := len(f.members) - 1
	for i >= 0 && f.members[i].row != row {
		i--
	}
	if i < 0 {
		i, f.members = len(f.members), append(f.members, rowSources{row: row, first: column / tile.Lanes})
	}
	f.members[i].end = column/tile.Lanes + 1
	f.members[i].sources.Flip(column)
}
