package scan

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// However a cell was summed, a source with negative values then adds its slack to it: see [model.SlackBelow].
// Mostly the least value that it ever had, or has in the range, gives so little that it cannot matter. Otherwise the
// store finds its least in each bucket.

// SumsOverTime tells whether the question adds up the readings or levels of a bucket.
func (q *Question) SumsOverTime() bool {
	if q.Level {
		return q.Then == model.ThenAvg || q.Then == model.ThenIntegral
	}
	return q.Over.Sums()
}

// mayCancel tells whether the question adds readings up, and its cells can be recounted if those cancel.
func (s *scan) mayCancel() bool {
	counts := s.Across == model.AcrossCount || !s.Level && s.Over == model.OverCount
	return !counts && (s.SumsOverTime() || s.Across.Sums() && !s.ByMachine()) && s.Inventory.Features >= placement.CheckedFeatures
}

// signed is an open source that has had a negative value, and the row of cells that it adds to.
type signed struct {
	source, row int
	least       float64
}

// signedSources returns those of the sources from first to end-1 that have a row, and the most slack of any reading.
func (s *scan) signedSources(w *worker, first, end int, rowOf func(int) int) (list []signed, most float64) {
	for i := first; i < end && w.anySigned && s.mayCancel(); i++ {
		if least := w.sources[i].least; least < 0 && rowOf(i) >= 0 {
			list, most = append(list, signed{i, rowOf(i), least}), max(most, model.SlackBelow(least))
		}
	}
	return list, most
}

// slackenCells adds the slack of the sources from first to end-1 to the worker's rows of cells.
func (s *scan) slackenCells(w *worker, g model.Grid, first, end int, rowOf func(int) int) error {
	list, most := s.signedSources(w, first, end, rowOf)
	if len(list) == 0 {
		return nil
	}
	atMost := func(c *model.Cell) float64 {
		if s.Over == model.OverSum {
			return most * float64(c.Stored)
		}
		return most * float64(c.Complete+c.Seen)
	}
	matters := false
	for i := 0; i < len(w.cells) && !matters; i++ {
		matters = !model.Negligible(atMost(&w.cells[i]), s.Across.Combined(&w.cells[i]))
	}
	if !matters {
		for i := range w.cells {
			s.Across.Slacken(&w.cells[i], atMost(&w.cells[i]))
		}
		return nil
	}
	stat := stats[s.Over]
	if stat == tile.Sum {
		stat = tile.Min
	}
	return w.eachNegative(list, g, 0, 0, stat, func(row, bucket int, r reading) {
		if s.Over != model.OverSum {
			r.count = 1
		}
		s.Across.Slacken(&w.cells[row*g.Buckets+bucket], model.SlackBelow(r.value)*float64(r.count))
	})
}

// slackenShares is slackenCells for a level question.
func (s *scan) slackenShares(w *worker, shares []level.Share, shareOf func(int) int) (err error) {
	list, _ := s.signedSources(w, 0, len(w.sources), shareOf)
	if len(list) == 0 {
		return nil
	}
	var hold, period int64
	for _, p := range list {
		source := &w.sources[p.source]
		hold, period = max(hold, source.Hold, source.Period), max(period, source.Period)
	}
	g, additive, matters := shares[0].Grid, shares[0].Additive(), false
	if !additive { // there is no figure yet to compare the slack with
		all := model.Span{From: g.Bucket(0).From, To: g.Bucket(g.Buckets - 1).To}
		if list, err = w.negativeIn(list, w.widened(all, hold, period)); err != nil || len(list) == 0 {
			return err
		}
		if matters, err = w.mayMatter(list, w.widened(all, 0, 0)); err != nil {
			return err
		}
	}
	atMost := make([]float64, len(shares))
	for _, p := range list {
		if slack := model.SlackBelow(p.least); s.Across == model.AcrossSum {
			atMost[p.row] += slack
		} else {
			atMost[p.row] = max(atMost[p.row], slack)
		}
	}
	for row := range shares {
		share := &shares[row]
		for i := 0; i < share.Buckets && additive && !matters; i++ {
			mean := share.Cells[i].Observed / share.Weight(share.Bucket(i).Length(), true)
			matters = share.Cells[i].Seen && !model.Negligible(atMost[row], mean)
		}
	}
	if matters {
		return w.eachNegative(list, g, hold, period, tile.Min, func(row, bucket int, r reading) {
			shares[row].Slacken(bucket, model.SlackBelow(r.value))
		})
	}
	for row := range shares {
		for i := range shares[row].Cells {
			if shares[row].Cells[i].Seen && atMost[row] > 0 {
				shares[row].Slacken(i, atMost[row])
			}
		}
	}
	return nil
}

// negativeIn returns those of some sources that have a negative reading in a span, with their least there.
func (w *worker) negativeIn(list []signed, span model.Span) (kept []signed, _ error) {
	err := w.eachFigure(list, []model.Span{span}, tile.Min, func(p signed, _ int, r reading) {
		if p.least = r.value; r.value < 0 {
			kept = append(kept, p)
		}
	})
	return kept, err
}

// mayMatter guesses whether it is worth finding the least of some sources in each bucket of a span. It is from the usual
// marks for "no value", such as -9999, and for sources that are often 0 or off, since any slack matters beside 0.
// A wrong guess costs only time.
func (w *worker) mayMatter(list []signed, span model.Span) (bool, error) {
	if slices.ContainsFunc(list, func(p signed) bool { return p.least < -1000 }) {
		return true, nil
	}
	const samples, often = 23, 16 // a prime, so that they fall at all times of day
	windows, idle := make([]model.Span, samples), 0
	for i := range int64(samples) {
		windows[i] = model.Span{From: span.From + span.Length()*i/samples, To: span.From + span.Length()*(i+1)/samples}
	}
	err := w.eachFigure(list, windows, tile.Last, func(_ signed, _ int, r reading) {
		if r.count == 0 || r.value == 0 {
			idle++
		}
	})
	return idle*often >= samples*len(list), err
}

// widened returns what the reader has from a hold before a span to a period after it. Those readings may give a level in it.
func (w *worker) widened(span model.Span, hold, period int64) model.Span {
	seen := w.reader.Span()
	return model.Span{From: min(max(span.From-hold, seen.From), seen.To), To: min(max(span.To+period, seen.From), seen.To)}
}

// eachNegative visits the buckets in which, once they are widened, a figure of some sources is negative.
func (w *worker) eachNegative(
	list []signed, g model.Grid, hold, period int64, stat tile.Stat, visit func(row, bucket int, r reading),
) error {
	const together = blockFigures / pageSources
	for offset := 0; offset < g.Buckets; offset += together {
		windows := make([]model.Span, min(together, g.Buckets-offset))
		for i := range windows {
			windows[i] = w.widened(g.Bucket(offset+i), hold, period)
		}
		err := w.eachFigure(list, windows, stat, func(p signed, i int, r reading) {
			if r.value < 0 {
				visit(p.row, offset+i, r)
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// eachFigure visits a figure of the standing readings that each of some sources has in each of some windows.
func (w *worker) eachFigure(list []signed, windows []model.Span, stat tile.Stat, visit func(p signed, window int, r reading)) error {
	var p panes
	if p.cover(windows); len(p.edges) < 2 {
		return nil
	}
	for len(list) > 0 {
		first := list[0].source
		end := w.reader.Batch(first, list[len(list)-1].source+1, pageSources)
		if err := w.reader.Fold(&w.table, first, end, p.edges, stat); err != nil {
			return err
		}
		for b := p.join(&w.table.Buckets, end-first); len(list) > 0 && list[0].source < end; list = list[1:] {
			for i, window := range windows {
				var err error
				r := readingAt(b, i*b.Stride+list[0].source-first)
				if r.count > 0 && !w.sources[list[0].source].AllStandIn(window) {
					if r, err = w.foldStanding(list[0].source, window, stat); err != nil {
						return err
					}
				}
				visit(list[0], i, r)
			}
		}
	}
	return nil
}

// cover is reset for windows that begin in order and end in order.
func (p *panes) cover(windows []model.Span) {
	p.edges, p.first, p.end = p.edges[:0], p.first[:0], p.end[:0]
	for _, window := range windows {
		p.edges = append(p.edges, window.From, window.To)
	}
	slices.Sort(p.edges)
	p.edges = slices.Compact(p.edges)
	for _, window := range windows {
		first, _ := slices.BinarySearch(p.edges, window.From)
		end, _ := slices.BinarySearch(p.edges, window.To)
		p.first, p.end = append(p.first, first), append(p.end, end)
	}
}
