package level

import (
	"iter"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Sheet is a share whose level the caller works out, as for the series of targets. Unless the question is additive,
// all is added between Begin and End.
type Sheet struct {
	Share
	walked Walked
	curve  *curve
}

// Reset empties the sheet for some buckets.
func (s *Sheet) Reset(grid model.Grid, r model.LevelReduction) {
	s.Share.Reset(grid, r, &s.walked)
}

// Release lets go of the level, and returns the memory that End has told of.
func (s *Sheet) Release() int64 {
	s.Forget()
	return s.walked.Release()
}

// Include adds the sources of another sheet, which must then stay as it is.
func (s *Sheet) Include(o *Sheet) {
	if s.Add(&o.Share); len(o.walked.curves.pieces) > 0 {
		s.tracks = append(s.tracks, &o.walked.curves)
	}
}

// AddCounts adds the start and the counts of a share with any reduction.
func (s *Sheet) AddCounts(o *Share) {
	for i := range s.Cells {
		s.Cells[i].Add(&o.Cells[i])
	}
	s.Start = min(s.Start, o.Start)
}

// Begin prepares for a level in a span that changes at most at n slot boundaries, which are in order.
func (s *Sheet) Begin(span model.Span, period int64, n int, changes iter.Seq[int64]) {
	switch {
	case s.Additive():
	case span.Length()/period <= min(maxSlots, int64(n)*slotsPerStep):
		s.curve = newCurve(s.Across, span, period)
	default:
		c := newCurve(s.Across, span, 0)
		for t := range changes {
			if t > c.starts[len(c.starts)-1] && t < span.To {
				c.starts = append(c.starts, t)
			}
		}
		c.steps, s.curve = len(c.starts), c
	}
}

// End returns by how much the sheet's memory has grown.
func (s *Sheet) End() (grown int64) {
	if s.Additive() {
		return 0
	}
	grown, s.curve = s.walked.add(s.curve, 0), nil
	return grown
}

// Seal follows the last End. A track must have a piece for all its time.
func (s *Sheet) Seal() {
	t := &s.walked.curves
	for at, i := s.From, 0; at < s.To && len(t.pieces) > 0; at, i = t.pieces[i].To, i+1 {
		if i == len(t.pieces) {
			t.insert(i, newCurve(s.Across, model.Span{From: at, To: s.To}, 0))
		} else if next := t.pieces[i].From; next > at {
			t.insert(i, newCurve(s.Across, model.Span{From: at, To: next}, 0))
		}
	}
}

// AddLevels adds, to a sheet that is not additive, levels that follow one another from some time on, and each last so long.
func (s *Sheet) AddLevels(from, each int64, levels []float64) {
	c, together := s.curve, 1
	if each == c.period {
		together = len(levels)
	}
	for ; len(levels) > 0; from, levels = from+each, levels[together:] {
		i, j := c.stepsOf(c.Intersect(model.Span{From: from, To: from + each*int64(together)}))
		if together > 1 {
			c.put(i, j, &model.Stretch{}, levels, model.Limits{})
		} else {
			c.put(i, j, &model.Stretch{Value: levels[0]}, nil, model.Limits{})
		}
	}
}

// AddDoubt adds a cell of sources that are in doubt throughout a span.
func (s *Sheet) AddDoubt(span model.Span, cell *model.Cell) {
	var sums model.Unrounded
	if s.Across.Adds() {
		sums = s.Across.Unrounded(cell)
	}
	if s.Additive() {
		s.addAreas(span, &sums)
		return
	}
	c := s.curve
	i, j := c.stepsOf(span)
	put := func(k column, sources int32, figure exact.Sum) {
		switch by := k.combiner(c.across); {
		case sources == 0:
		case by != vector.Sum:
			by.All(c.column(k).Units[i:j], figure.Float())
		case figure.IsInf():
			c.column(k).Raise(i, j, figure.Float())
		case figure != exact.Sum{}:
			c.column(k).RaiseSum(i, j, figure)
		}
	}
	if s.Across.Adds() {
		put(observed, 1, sums.Observed.Sum)
		put(lower, 1, sums.Lower.Sum)
		put(upper, 1, sums.Upper.Sum)
		return
	}
	put(observed, cell.Seen, cell.Observed)
	put(lower, cell.Certain, cell.Lower)
	put(upper, cell.Certain, cell.Upper)
	put(least, cell.Optional, cell.Least)
	put(greatest, cell.Optional, cell.Greatest)
	for k, n := range [...]int32{seen: cell.Seen, certain: cell.Certain, optional: cell.Optional} {
		put(column(k), n, exact.Decimal(int64(n), 0))
	}
}

func (s *Sheet) addAreas(span model.Span, sums *model.Unrounded) {
	var area model.Area
	var weight int64
	for i, j := s.Overlapping(span); i < j; i++ {
		bucket := s.Bucket(i)
		in := bucket.Intersect(span)
		if w := s.Weight(in.Length(), in.To == bucket.To); w != weight {
			weight, area = w, model.Area{Observed: sums.Observed.Sum.Times(w), Lower: sums.Lower.Sum.Times(w), Upper: sums.Upper.Sum.Times(w)}
		}
		s.Areas[i].Add(&area)
	}
}

// Windows cuts a span into its days that have readings, which are given, and the times between them.
func Windows(span model.Span, days []int64) iter.Seq[model.Span] {
	return func(yield func(model.Span) bool) {
		for !span.Empty() {
			window, _ := nextWindow(span, days)
			if span.From = window.To; !yield(window) {
				return
			}
		}
	}
}
