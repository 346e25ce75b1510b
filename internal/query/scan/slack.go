package scan

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// However a cell was summed, a source with negative values then adds its slack to it: see [model.SlackBelow].
// Mostly the least value that it ever had gives so little that it cannot matter. Otherwise the store finds its
// least in each bucket.

// mayCancel tells whether the question adds readings up, and its cells can be recounted if those cancel.
func (s *scan) mayCancel() bool {
	overTime := s.Over.Sums()
	if s.Level {
		overTime = s.Then == model.ThenAvg || s.Then == model.ThenIntegral
	}
	counts := s.Across == model.AcrossCount || !s.Level && s.Over == model.OverCount
	return !counts && (overTime || s.Across.Sums() && !s.ByMachine()) && s.Inventory.Features >= inventory.CheckedFeatures
}

// signed is an open source that has had a negative value, and the row of cells that it adds to.
type signed struct{ source, row int }

// signedSources returns those of the sources from first to end-1 that have a row, and the most slack of any reading.
func (s *scan) signedSources(w *worker, first, end int, rowOf func(int) int) (list []signed, most float64) {
	for i := first; i < end && w.anySigned && s.mayCancel(); i++ {
		if least := w.sources[i].least; least < 0 && rowOf(i) >= 0 {
			list, most = append(list, signed{i, rowOf(i)}), max(most, model.SlackBelow(least))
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
func (s *scan) slackenShares(w *worker, shares []level.Share, shareOf func(int) int) error {
	list, most := s.signedSources(w, 0, len(w.sources), shareOf)
	if len(list) == 0 {
		return nil
	}
	atMost := make([]float64, len(shares))
	var hold, period int64
	for _, p := range list {
		source := &w.sources[p.source]
		if atMost[p.row] += most; s.Across != model.AcrossSum {
			atMost[p.row] = most
		}
		hold, period = max(hold, source.Hold, source.Period), max(period, source.Period)
	}
	// Without a figure to compare it with, slack is taken to matter from the usual marks for "no value", such as -9999.
	additive := shares[0].Additive()
	matters := !additive && most > model.SlackBelow(-1000)
	for row := range shares {
		share := &shares[row]
		for i := 0; i < share.Buckets && additive && !matters; i++ {
			mean := share.Cells[i].Observed / share.Weight(share.Bucket(i).Length(), true)
			matters = share.Cells[i].Seen && !model.Negligible(atMost[row], mean)
		}
	}
	if matters {
		return w.eachNegative(list, shares[0].Grid, hold, period, tile.Min, func(row, bucket int, r reading) {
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

// eachNegative visits the buckets in which a figure of the standing readings of some sources is negative. Those from a
// hold before a bucket to a period after it count too, since they may give a level in it.
func (w *worker) eachNegative(
	list []signed, g model.Grid, hold, period int64, stat tile.Stat, visit func(row, bucket int, r reading),
) error {
	const together = blockFigures / pageSources
	var p panes
	for offset := 0; offset < g.Buckets; offset += together {
		windows := make([]model.Span, min(together, g.Buckets-offset))
		for i := range windows {
			b, seen := g.Bucket(offset+i), w.reader.Span()
			windows[i].From, windows[i].To = min(max(b.From-hold, seen.From), seen.To), min(max(b.To+period, seen.From), seen.To)
		}
		if p.cover(windows); len(p.edges) < 2 {
			continue
		}
		for rest := list; len(rest) > 0; {
			first := rest[0].source
			end := w.reader.Batch(first, rest[len(rest)-1].source+1, pageSources)
			if err := w.reader.Fold(&w.table, first, end, p.edges, stat); err != nil {
				return err
			}
			for b := p.join(&w.table.Buckets, end-first); len(rest) > 0 && rest[0].source < end; rest = rest[1:] {
				a := w.sources[rest[0].source].Amendments()
				for i, window := range windows {
					var err error
					r := readingAt(b, i*b.Stride+rest[0].source-first)
					if r.count > 0 && len(a.RetractedIn(window)) > 0 {
						if r, err = w.foldStanding(rest[0].source, window, stat); err != nil {
							return err
						}
					}
					if r.value < 0 {
						visit(rest[0].row, offset+i, r)
					}
				}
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
