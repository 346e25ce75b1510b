package level

import (
	"cmp"
	"context"
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// foldedEdges is the most edges in one fold, whose table should stay in a core's cache.
const foldedEdges = 144

// fold counts the readings of plain sources afresh, by way of a table that has each source. It also adds their sums to
// the panes of an additive question, and for a lone source's peak their extremes.
func (w *Worker) fold(ctx context.Context, shares []Share, picks []pick) error {
	took(ByFolds)
	p, row := &w.panes, &shares[0].LevelRow
	stat, by := tile.Sum, vector.Sum
	switch {
	case shares[0].reduced:
		stat, by = tile.Max, peakCombiner(row.Then)
		if by == vector.Least {
			stat = tile.Min
		}
		for i := range w.sums {
			w.sums[i].peaks = zeroed(w.sums[i].peaks, p.count())
			vector.Raise(w.sums[i].peaks, by.Neutral())
		}
	case row.Across == model.AcrossCount || !row.Additive():
		stat = tile.Count
	}
	for i := range w.sums {
		clear(w.sums[i].stored)
	}
	for _, picked := range picks {
		w.Counts[picked.source].Stored = 0
	}
	w.gatherLanes(picks)
	for i := 0; i < len(p.times)-1; i += foldedEdges {
		some := p.times[i:min(i+foldedEdges+1, len(p.times))]
		err := w.Reader.Fold(&w.table, picks[0].source, picks[len(picks)-1].source+1, some, stat)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
		w.addFolded(i, len(some)-1, by)
		w.countFolded(picks, some, row.Span)
	}
	return nil
}

// shareLanes has a bit for each source of a share, among the 64 of a table from some column on.
type shareLanes struct {
	share, column int
	lanes         uint64
}

func (w *Worker) gatherLanes(batch []pick) {
	w.lanes = w.lanes[:0]
	unseen := 0 // and all later shares
	for _, p := range batch {
		column := p.source - batch[0].source
		own, i := shareLanes{share: p.share, column: column - column%tile.Lanes}, len(w.lanes)-1
		if p.share >= unseen {
			i, unseen = -1, p.share+1
		}
		for i >= 0 && w.lanes[i].column == own.column && w.lanes[i].share != own.share {
			i--
		}
		if i < 0 || w.lanes[i].column != own.column {
			i, w.lanes = len(w.lanes), append(w.lanes, own)
		}
		w.lanes[i].lanes |= 1 << (column % tile.Lanes)
	}
}

// addFolded adds the table, which has the readings after each of n times from some index on, to their shares' sums.
func (w *Worker) addFolded(first, n int, by vector.Combiner) {
	p, table := &w.panes, &w.table
	var digest vector.Digest
	for i := range n {
		pane := p.paneOf(p.times[first+i] / p.period)
		for _, l := range w.lanes {
			sums := &w.sums[l.share]
			if l.lanes&(l.lanes-1) == 0 || by != vector.Sum || table.Stat == tile.Sum && !table.Sums.Plain() {
				sums.stored[first+i+1] += w.addEachFolded(sums, pane, i*table.Stride+l.column, l.lanes, by)
				continue
			}
			counts, values := table.At(i, l.column)
			digest.Take(values, counts, l.lanes, 0)
			if table.Stat == tile.Sum {
				grow(&sums.column(p, sure)[pane], digest.Units(table.Sums.Places()))
			}
			sums.stored[first+i+1] += int64(digest.Count)
		}
	}
}

// addEachFolded adds some lanes of the table, from an index on, one by one. It returns the number of their readings.
func (w *Worker) addEachFolded(sums *paneSums, pane, first int, lanes uint64, by vector.Combiner) (stored int64) {
	for table := &w.table; lanes != 0; lanes &= lanes - 1 {
		at := first + bits.TrailingZeros64(lanes)
		stored += int64(table.Count[at])
		switch {
		case table.Count[at] == 0:
		case by != vector.Sum:
			sums.peaks[pane] = by.Join(sums.peaks[pane], table.Value[at])
		case table.Stat == tile.Sum:
			grow(&sums.column(&w.panes, sure)[pane], table.Sums.At(at))
		}
	}
	return stored
}

// countFolded adds to the counts of a batch its readings in a span, from the table, which has those between some times.
func (w *Worker) countFolded(batch []pick, times []int64, span model.Span) {
	first := batch[0].source
	w.folded = zeroed(w.folded, batch[len(batch)-1].source+1-first)
	for i, from := range times[:len(times)-1] {
		if from >= span.From && from < span.To {
			vector.Add(w.folded, w.folded, w.table.Count[i*w.table.Stride:])
		}
	}
	for _, p := range batch {
		w.Counts[p.source].Stored += int64(w.folded[p.source-first])
	}
}
