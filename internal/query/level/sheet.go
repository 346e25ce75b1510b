package level

import (
	"iter"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Sheet is a share whose level the caller works out, as for the series of targets. Unless the question is additive,
// all is added between Begin and End.
type Sheet struct {
	Share
	walked Walked
	// curve is the one that is being added to. If it is among the walked ones, it had so many bytes.
	curve *curve
	bytes int64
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
	s.AddCounts(&o.Share)
	for i := range s.Areas {
		if area := &o.Areas[i]; *area != (model.Area{}) {
			s.Areas[i].Add(area)
		}
	}
	s.tracks = append(s.tracks, o.tracks...)
	if len(o.walked.curves.pieces) > 0 {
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
	const slotsPerLoneStep = 8 // while no other curve has to be cut like it
	slots := int64(n) * slotsPerLoneStep
	if s.Has(span) {
		slots = int64(n) * slotsPerStep
	}
	switch {
	case s.Additive() || s.resume(span, period):
	case span.Length()/period <= min(maxSlots, slots):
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

// BeginSlots is Begin for a level that may change in any slot.
func (s *Sheet) BeginSlots(span model.Span, period int64) {
	if !s.Additive() && !s.resume(span, period) {
		s.curve = newCurve(s.Across, span, period)
	}
}

// resume goes on with the curve that has the slots of a span, if there is one.
func (s *Sheet) resume(span model.Span, period int64) bool {
	t := &s.walked.curves
	if i := t.pieceAt(span.From); i < len(t.pieces) && t.pieces[i].Span == span && t.pieces[i].period == period {
		s.curve, s.bytes = t.pieces[i], t.pieces[i].bytes()
	}
	return s.curve != nil
}

// End returns by how much the sheet's memory has grown.
func (s *Sheet) End() (grown int64) {
	switch {
	case s.Additive():
	case s.bytes == 0:
		grown = s.walked.add(s.curve, 0)
	default:
		grown = max(s.curve.bytes()-s.bytes, 0)
		s.walked.bytes += grown
	}
	s.curve, s.bytes = nil, 0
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

// Has tells whether a sheet that is not additive has been given a level for a span.
func (s *Sheet) Has(span model.Span) bool {
	t := &s.walked.curves
	i := t.pieceAt(span.From)
	return i < len(t.pieces) && t.pieces[i].From < span.To
}

// AddLevels adds, to a sheet that is not additive, levels that follow one another from some time on, and each last so long.
func (s *Sheet) AddLevels(from, each int64, levels []float64) {
	s.AddSteps(levels, func(i int) int64 { return from + int64(i)*each })
}

// AddSteps is AddLevels for any lengths, given when each level begins, and the last ends.
func (s *Sheet) AddSteps(levels []float64, begins func(i int) int64) {
	c := s.curve
	i, j := c.stepsOf(c.Intersect(model.Span{From: begins(0), To: begins(len(levels))}))
	if len(levels) < j-i {
		spread := buffers.Sized(units.Get(j-i), j-i)
		defer units.Put(spread)
		for k, end := len(levels)-1, j-i; k >= 0; k-- {
			for from := c.stepAt(max(begins(k), c.From)) - i; end > from; end-- {
				spread[end-1] = levels[k]
			}
		}
		levels = spread
	}
	c.put(i, j, &model.Stretch{}, levels, model.Limits{})
}

// AddHeld adds levels that are in no doubt throughout a span.
func (s *Sheet) AddHeld(span model.Span, levels []float64) {
	for _, level := range levels {
		st := model.Stretch{Span: span, Value: level, Held: true}
		if s.Additive() {
			s.AddStretch(new(model.LevelSource), &st, 1)
		} else {
			i, j := s.curve.stepsOf(span)
			s.curve.put(i, j, &st, nil, model.Limits{})
		}
	}
}

// AddSlots adds levels that are in no doubt, given their sum and their number in each slot that overlaps a span. It takes
// the place of Begin and End.
func (s *Sheet) AddSlots(span model.Span, period int64, sums, counts *vector.Sums) (grown int64) {
	if s.Across == model.AcrossCount {
		sums = counts
	}
	if s.Additive() {
		s.addSlotAreas(span, period, sums)
		return 0
	}
	s.BeginSlots(span, period)
	s.curve.column(sure).AddSums(0, sums, 0, s.curve.steps)
	if !s.Across.Adds() {
		s.curve.column(complete).AddSums(0, counts, 0, s.curve.steps)
	}
	return s.End()
}

func (s *Sheet) addSlotAreas(span model.Span, period int64, sums *vector.Sums) {
	origin, addable := model.Floor(span.From, period), sums.Addable(len(sums.Units))
	for i, j := s.Overlapping(span); i < j; i++ {
		bucket := s.Bucket(i)
		in := bucket.Intersect(span)
		first, last := (in.From-origin)/period, (in.To-1-origin)/period
		area := sums.At(int(last)).Times(s.Weight(in.To-max(in.From, origin+last*period), in.To == bucket.To))
		if first < last && s.Then != model.ThenLast {
			grow(&area, sums.At(int(first)).Times(origin+(first+1)*period-in.From))
			grow(&area, totalOf(sums, int(first+1), int(last), addable).Times(period))
		}
		grow(&s.Areas[i].Exact, area)
	}
}

// totalOf adds up the sums from i to j-1.
func totalOf(sums *vector.Sums, i, j int, addable bool) (total exact.Sum) {
	for ; i < j && !addable; i++ {
		grow(&total, sums.At(i))
	}
	var units int64
	for _, n := range sums.Units[i:j] {
		units += int64(n)
	}
	return total.Add(exact.Decimal(units, sums.Places()))
}

// AddDoubts adds, for each of some spans, a cell of sources that are in doubt throughout it.
func (s *Sheet) AddDoubts(cell *model.Cell, spans ...model.Span) {
	if s.Across.Adds() {
		sums := s.Across.Unrounded(cell)
		if s.Additive() {
			s.addAreas(spans, &sums)
			return
		}
		s.raise(observed, 1, sums.Observed.Sum, spans)
		s.raise(lower, 1, sums.Lower.Sum, spans)
		s.raise(upper, 1, sums.Upper.Sum, spans)
		return
	}
	s.raise(observed, cell.Seen, cell.Observed, spans)
	s.raise(lower, cell.Certain, cell.Lower, spans)
	s.raise(upper, cell.Certain, cell.Upper, spans)
	s.raise(least, cell.Optional, cell.Least, spans)
	s.raise(greatest, cell.Optional, cell.Greatest, spans)
	for k, n := range [...]int32{seen: cell.Seen, certain: cell.Certain, optional: cell.Optional} {
		s.raise(column(k), n, exact.Decimal(int64(n), 0), spans)
	}
}

// raise joins the figure of some sources with a column, in some spans.
func (s *Sheet) raise(k column, sources int32, figure exact.Sum, spans []model.Span) {
	c, by := s.curve, k.combiner(s.Across)
	if sources == 0 || by == vector.Sum && figure == (exact.Sum{}) {
		return
	}
	v, side := figure.Figure(1)
	for _, span := range spans {
		switch i, j := c.stepsOf(span); {
		case by != vector.Sum:
			by.All(c.column(k).Units[i:j], v)
		case side == 0:
			c.column(k).Raise(i, j, v)
		default:
			c.column(k).RaiseSum(i, j, figure)
		}
	}
}

func (s *Sheet) addAreas(spans []model.Span, sums *model.Unrounded) {
	for _, span := range spans {
		for i, j := s.Overlapping(span); i < j; i++ {
			bucket := s.Bucket(i)
			w := s.Weight(bucket.Intersect(span).Length(), span.To >= bucket.To)
			s.Areas[i].Add(&model.Area{Observed: sums.Observed.Sum.Times(w), Lower: sums.Lower.Sum.Times(w), Upper: sums.Upper.Sum.Times(w)})
		}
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
