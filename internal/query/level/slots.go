package level

import (
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// Where a reading stands for its own slot alone, no single value matters. The store then sums whole rows
// of sources, and says only who has a reading when.

// sumSlots sets the worker's slots to those of a batch of one period, each source in the group of its share.
func (w *Worker) sumSlots(picks []pick, shares int, window model.Span, counted bool) error {
	first, end := w.setGroups(picks)
	if counted {
		w.slots.Reset(window, w.Sources[first].Period, w.groups, shares)
	} else {
		w.slots.ResetSums(window, w.Sources[first].Period, w.groups, shares)
	}
	return w.Reader.AddSlots(&w.slots, first, end)
}

// eachFlip visits, in time order, each slot at which a column begins or ceases to have readings.
func eachFlip(flips []tile.Set, visit func(column, slot int, comes bool)) {
	var present tile.Set
	for slot := range flips {
		if flips[slot] == (tile.Set{}) {
			continue
		}
		for i, word := range &flips[slot] {
			for present[i] ^= word; word != 0; word &= word - 1 {
				column := i*tile.Lanes + bits.TrailingZeros64(word)
				visit(column, slot, present.Has(column))
			}
		}
	}
}

// listedHoles has the holes of some sources for several windows in a row. Finding a source's first takes
// longer than to list a week of them.
type listedHoles struct {
	model.Span
	holes []model.Hole
	left  [][2]int // of each source, the indexes from one to another that no window has passed
}

// listedDays is how many days are listed at a time.
const listedDays = 8

// listHoles lists those of the summed sources, unless it has them for a window.
func (w *Worker) listHoles(window model.Span) {
	l := &w.listed
	if window.To <= l.To {
		return
	}
	l.Span = model.Span{From: window.From,
		To: min(max(window.To, window.From+listedDays*model.Day), w.Reader.Span().To)}
	l.holes, l.left = l.holes[:0], l.left[:0]
	for _, p := range w.summed {
		first := len(l.holes)
		l.holes = w.Reader.Timeline(p.source).Holes(l.holes, w.Sources[p.source].Life, l.Span)
		l.left = append(l.left, [2]int{first, len(l.holes)})
	}
}

// take returns the holes of source i in a window, which follows the one before.
func (l *listedHoles) take(i int, window model.Span) []model.Hole {
	first := l.left[i][0]
	for first < l.left[i][1] && l.holes[first].To <= window.From {
		first++
	}
	end := first
	for end < l.left[i][1] && l.holes[end].From < window.To {
		end++
	}
	l.left[i][0] = max(first, end-1)
	return l.holes[first:end]
}

// addSummedCurves adds the sources that the store sums to the builders. Stored tells that the window's day has readings.
func (w *Worker) addSummedCurves(window model.Span, stored bool) error {
	if len(w.summed) == 0 {
		return nil
	}
	period := w.Sources[w.summed[0].source].Period
	whole := window.Whole(period)
	w.listHoles(whole)
	for i, p := range w.summed {
		s, holes := &w.Sources[p.source], w.listed.take(i, whole)
		if stored {
			w.builders[p.share].slots(period).putHoles(s, holes)
		} else {
			w.stretches = s.Rules.Stretches(w.stretches[:0], &s.LevelSource, nil, holes, whole)
			w.builders[p.share].addSource(s, w.stretches, false)
		}
	}
	if !stored {
		return nil
	}
	for batch := range w.batches {
		if err := w.addSummedBatch(batch, whole); err != nil {
			return err
		}
	}
	return nil
}

// addSummedBatch adds the readings of a batch in some whole slots to the builders.
func (w *Worker) addSummedBatch(batch []pick, whole model.Span) error {
	period, across := w.Sources[batch[0].source].Period, w.builders[0].across
	if err := w.sumSlots(batch, len(w.builders), whole, across != model.AcrossSum); err != nil {
		return err
	}
	for i := 0; i < len(w.builders) && across != model.AcrossCount; i++ {
		sums := &w.slots.Sums[i]
		w.builders[i].slots(period).column(sure).AddSums(0, sums, 0, len(sums.Units))
	}
	if across == model.AcrossSum {
		return nil
	}
	counts, k := w.slots.Sums, complete
	if across == model.AcrossCount {
		k = sure
	}
	for i := range counts {
		clear(counts[i].Units)
	}
	eachFlip(w.slots.Flips[:len(w.slots.Flips)-1], func(column, slot int, comes bool) {
		if comes {
			counts[w.groups[column]].Units[slot]++
		} else {
			counts[w.groups[column]].Units[slot]--
		}
	})
	for i := range counts {
		if present := runningTotals(counts[i].Units); present != nil {
			w.builders[i].slots(period).column(k).AddUnits(0, present, 0)
		}
	}
	return nil
}

// runningTotals turns changes into counts, or into nothing if all are 0.
func runningTotals(changes []float64) []float64 {
	first := slices.IndexFunc(changes, func(v float64) bool { return v != 0 })
	if first < 0 {
		return nil
	}
	var sum int64 // adding floats would wait four cycles for each
	for i := first; i < len(changes); i++ {
		sum += int64(changes[i])
		changes[i] = float64(sum)
	}
	return changes
}
