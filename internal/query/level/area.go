package level

import (
	"cmp"
	"context"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

const (
	// The store goes through 64 sources at once, and cuts three times for each edge. For up to fewSources,
	// and buckets of fewer than manySlots, decoding each reading is quicker.
	fewSources, manySlots = 4, 64
	// foldedEdges is the most edges in one fold, whose table should stay in a core's cache.
	foldedEdges = 144
	// With fewer sources than this in a group, on average, the store is quicker at keeping all apart.
	sourcesPerGroup = 6
)

// storeCanSum tells whether a source's share follows from sums of its readings: between a few times if
// the question is additive, and else in each slot.
func storeCanSum(s *Source, share *Share) bool {
	if s.Hold != s.Period || !s.AllStand() {
		return false
	}
	if share.reduced {
		return share.Then == model.ThenMin || share.Then == model.ThenMax
	}
	return share.Additive() || (share.Across.Adds() || share.Across == model.AcrossAvg) && model.Day%s.Period == 0 && model.Day/s.Period <= maxSlots
}

// worthSumming tells whether the store is quicker than a walk for the sources that it can sum.
func (w *Worker) worthSumming(share *Share) bool {
	if n := len(w.summed); n == 0 || n > fewSources {
		return n > 0
	}
	return (share.Additive() || share.reduced) && share.Step >= manySlots*w.Sources[w.summed[0].source].Period
}

// addAreas adds the sources that the store can sum, which have one period, to the cells.
func (w *Worker) addAreas(ctx context.Context, shares []Share) error {
	if len(w.summed) == 0 {
		return nil
	}
	p, row := &w.panes, &shares[0].LevelRow
	p.reset(row, w.Sources[w.summed[0].source].Period, 0)
	done := false
	var err error
	if len(shares)*sourcesPerGroup <= len(w.summed) && !shares[0].reduced {
		done, err = w.sumGroups(ctx, shares)
	}
	if !done && err == nil {
		err = w.sumEach(ctx, shares)
	}
	if err != nil {
		return err
	}
	for i := range shares {
		sums := &w.sums[i]
		for cut := 1; cut < len(p.cuts); cut++ {
			if row.Across == model.AcrossCount && row.Additive() { // a count is a sum of ones
				sums.add(sure, cut-1, exact.Decimal(sums.stored[cut], 0))
			}
			sums.stored[cut] += sums.stored[cut-1]
		}
		p.addTo(&shares[i].LevelRow, sums)
	}
	for some := range slices.Chunk(w.summed, tile.Lanes) {
		for _, picked := range some {
			w.fetcher.Add(w.Reader.Timeline(picked.source))
		}
		w.fetcher.Fetch(row.Span, true)
		for _, picked := range some {
			w.addHoles(shares, picked)
		}
	}
	return ctx.Err()
}

// resetSums empties the sums of some shares, and the summed sources' counts of readings.
func (w *Worker) resetSums(shares []Share) {
	w.sums = buffers.Sized(w.sums, len(shares))
	for i := range w.sums {
		w.sums[i].reset(&w.panes)
	}
	for _, p := range w.summed {
		if n := w.countOf(p.source, shares[0].Span); n != nil {
			n.Stored = 0
		}
	}
}

// batches yields the summed sources, as many at a time as the store takes.
func (w *Worker) batches(yield func([]pick) bool) {
	for rest, n := w.summed, 0; len(rest) > 0; rest, n = rest[n:], 0 {
		end := w.Reader.Batch(rest[0].source, len(w.Sources), tile.MaxColumns)
		for n < len(rest) && rest[n].source < end {
			n++
		}
		if !yield(rest[:n]) {
			return
		}
	}
}

// setGroups sets the share of each source from the first of some to the last, and returns those two ends.
func (w *Worker) setGroups(picks []pick) (first, end int) {
	first, end = picks[0].source, picks[len(picks)-1].source+1
	w.groups = buffers.Sized(w.groups, end-first)
	for i := range w.groups {
		w.groups[i] = -1
	}
	for _, p := range picks {
		w.groups[p.source-first] = p.share
	}
	return first, end
}

// sumGroups sets the shares' sums, with the readings of each pane in place of those before each cut. The store
// adds a share's sources up, unless it tells that their readings are unsuited to that.
func (w *Worker) sumGroups(ctx context.Context, shares []Share) (done bool, _ error) {
	p, row := &w.panes, &shares[0].LevelRow
	w.resetSums(shares)
	w.groupSums = buffers.Sized(w.groupSums, len(shares))
	for i := range shares {
		sums := &w.sums[i]
		w.groupSums[i] = tile.PaneSums{Stored: sums.stored, Early: sums.early}
		if row.Additive() && row.Across == model.AcrossSum {
			w.groupSums[i].Sums = sums.column(sure)
		}
	}
	for batch := range w.batches {
		first, end := w.setGroups(batch)
		w.grouped.Reset(row.Span, p.period, p.cuts, p.edges, w.groups, w.groupSums)
		if err := cmp.Or(w.Reader.AddPanes(&w.grouped, first, end), ctx.Err()); err != nil || w.grouped.Unsuited {
			return false, err
		}
		for _, picked := range batch {
			if n := w.countOf(picked.source, row.Span); n != nil {
				n.Stored = w.grouped.Stored[picked.source-first]
			}
		}
	}
	return true, nil
}

// sumEach is sumGroups by way of a table that has each source. For a lone source's peak, a pane has its extreme.
func (w *Worker) sumEach(ctx context.Context, shares []Share) error {
	p, row := &w.panes, &shares[0].LevelRow
	w.resetSums(shares)
	times, stat, by := p.times(), tile.Sum, vector.Sum
	switch {
	case shares[0].reduced:
		if stat, by = tile.Max, peakCombiner(row.Then); by == vector.Least {
			stat = tile.Min
		}
		for i := range w.sums {
			w.sums[i].peaks = zeroed(w.sums[i].peaks, len(p.cuts)-1)
			vector.Raise(w.sums[i].peaks, by.Neutral())
		}
	case row.Across == model.AcrossCount || !row.Additive():
		stat = tile.Count
	}
	for batch := range w.batches {
		w.gatherLanes(batch)
		var at paneCursor
		for i := 0; i < len(times)-1; i += foldedEdges {
			some := times[i:min(i+foldedEdges+1, len(times))]
			err := w.Reader.Fold(&w.table, batch[0].source, batch[len(batch)-1].source+1, some, stat)
			if err = cmp.Or(err, ctx.Err()); err != nil {
				return err
			}
			w.addFolded(&at, some, by)
			w.countFolded(batch, some, row.Span)
		}
	}
	for i := range w.sums {
		for e, early := 1, w.sums[i].early; e < len(p.edges); e++ {
			if p.edges[e].Slot == p.edges[e-1].Slot {
				early[e] += early[e-1]
			}
		}
	}
	return nil
}

// times returns the cuts and the edges, in order.
func (p *panes) times() []int64 {
	times, edges := make([]int64, 0, len(p.cuts)+len(p.edges)), p.edges
	for _, slot := range p.cuts {
		for times = append(times, slot*p.period); len(edges) > 0 && edges[0].Slot == slot; edges = edges[1:] {
			times = append(times, slot*p.period+edges[0].Offset)
		}
	}
	return times
}

// paneCursor is the pane, and the next edge, that a fold has reached.
type paneCursor struct{ pane, edge int }

// shareLanes has a bit for each source of a share, among the 64 of a table from some column on.
type shareLanes struct {
	share, column int
	lanes         uint64
}

func (w *Worker) gatherLanes(batch []pick) {
	w.lanes = w.lanes[:0]
	for _, p := range batch {
		column := p.source - batch[0].source
		own, i := shareLanes{share: p.share, column: column - column%tile.Lanes}, len(w.lanes)-1
		for i >= 0 && w.lanes[i].column == own.column && w.lanes[i].share != own.share {
			i--
		}
		if i < 0 || w.lanes[i].column != own.column {
			i, w.lanes = len(w.lanes), append(w.lanes, own)
		}
		w.lanes[i].lanes |= 1 << (column % tile.Lanes)
	}
}

// addFolded adds the table, which has the readings of a batch between some times, to their shares' sums.
func (w *Worker) addFolded(at *paneCursor, times []int64, by vector.Combiner) {
	p, table := &w.panes, &w.table
	var room [tile.Lanes]float64
	for i, end := range times[1:] {
		atCut := end == p.cuts[at.pane+1]*p.period
		for _, l := range w.lanes {
			counts, values := table.At(i, l.column)
			figures, count := vector.Gather(&room, values, counts, l.lanes, 0)
			sums := &w.sums[l.share]
			switch {
			case by != vector.Sum:
				sums.peaks[at.pane] = by.Join(sums.peaks[at.pane], by.Of(figures))
			case table.Stat == tile.Sum && table.Sums.Plain():
				sums.add(sure, at.pane, vector.TotalUnits(figures, table.Sums.Places()))
			case table.Stat == tile.Sum:
				for lanes := l.lanes; lanes != 0; lanes &= lanes - 1 {
					sums.add(sure, at.pane, table.Sums.At(i*table.Stride+l.column+bits.TrailingZeros64(lanes)))
				}
			}
			if sums.stored[at.pane+1] += int64(count); !atCut {
				sums.early[at.edge] += int64(count)
			}
		}
		if atCut {
			at.pane++
		} else {
			at.edge++
		}
	}
}

// countOf returns where a source is counted, if a span is the whole range that is counted.
func (w *Worker) countOf(source int, span model.Span) *Count {
	if span != w.counted {
		return nil
	}
	return &w.Counts[source]
}

// countFolded adds to the counts of a batch its readings in a span, from the table, which has those between some times.
func (w *Worker) countFolded(batch []pick, times []int64, span model.Span) {
	if span != w.counted {
		return
	}
	first := batch[0].source
	w.stored = zeroed(w.stored, batch[len(batch)-1].source+1-first)
	for i, from := range times[:len(times)-1] {
		if from >= span.From && from < span.To {
			vector.Add(w.stored, w.stored, w.table.Count[i*w.table.Stride:])
		}
	}
	for _, p := range batch {
		w.Counts[p.source].Stored += int64(w.stored[p.source-first])
	}
}

// addHoles adds the counts and bounds of a source whose readings the store has summed.
func (w *Worker) addHoles(shares []Share, p pick) {
	s, share, sieve := &w.Sources[p.source], &shares[p.share], &w.sieve
	if sieve.Reset(share.Buckets); share.Partitions() && share.Then != model.ThenLast {
		w.Reader.Timeline(p.source).Sift(sieve, s.Life, share.Span, share.From, share.Step)
	} else {
		sieve.Others = w.Reader.Timeline(p.source).Holes(sieve.Others, s.Life, share.Span)
	}
	if share.reduced {
		w.reducePeaks(s, share, &w.sums[p.share])
	}
	if n := w.countOf(p.source, share.Span); n != nil {
		n.Counts, n.Known = sieve.Counted, true
		for i := range sieve.Others {
			n.Add(sieve.Others[i].Counts(s.Period, share.Span))
		}
	}
	limits := s.Limits
	if share.Across == model.AcrossCount {
		limits = model.Limits{Min: 1, Max: 1}
	}
	additive, least, greatest := share.Additive(), exact.Of(limits.Min), exact.Of(limits.Max)
	for _, i := range sieve.Touched { // full gaps that lie within one bucket
		c, slots := &share.Cells[i], sieve.Hidden[i].AtLeast
		weight := share.Weight(slots*s.Period, false)
		if c.Missing, c.Holed = c.Missing+slots, c.Holed+slots*s.Period; additive {
			a := &share.Areas[i]
			a.Lower, a.Upper = a.Lower.Add(least.Times(weight)), a.Upper.Add(greatest.Times(weight))
		}
	}
	for _, h := range sieve.Others {
		w.addHole(shares, p, h)
	}
}
