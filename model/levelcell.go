package model

import (
	"math"
	"math/bits"
)

// LevelReduction is the arithmetic of a level question: across sources at each instant, then over time.
type LevelReduction struct {
	Across Across
	Then   Then
}

// Adds tells whether a group's level is a sum in which each source has a share, and so is 0 with none.
func (a Across) Adds() bool { return a == AcrossSum || a == AcrossCount }

// Additive tells whether the figures of a group's cell are sums of those of its sources. No source
// then has to meet another in time.
func (r LevelReduction) Additive() bool {
	return r.Across.Adds() && (r.Then == ThenAvg || r.Then == ThenIntegral || r.Then == ThenLast)
}

// LevelCell gathers the sources of one group in one bucket of a level question. Cells over disjoint
// sets of sources add up in any order. The zero LevelCell holds no source.
type LevelCell struct {
	Stored, Missing, InTail int64
	// Alive is the milliseconds between the sources' starts and ends, and Holed those of them in holes.
	Alive, Holed int64
	// Seen tells that a stored reading gives a level somewhere in the bucket.
	Seen bool
	// Figures are sums of levels times their [LevelRow.Weight] if the question is additive, until
	// [LevelRow.Finish] makes them the result.
	Figures
}

// Figures is a result on the stored readings alone, and the bounds of its true value.
type Figures struct{ Observed, Lower, Upper float64 }

// NoFigures stands where there is certainly no result.
var NoFigures = Figures{math.NaN(), math.NaN(), math.NaN()}

// AddExact adds the same to all three.
func (f *Figures) AddExact(v float64) {
	f.Observed, f.Lower, f.Upper = f.Observed+v, f.Lower+v, f.Upper+v
}

// Saturated returns the figures with an infinite bound where a sum has left the range of float64,
// and so says nothing about that side.
func (f Figures) Saturated() Figures {
	if !(f.Lower <= math.MaxFloat64) {
		f.Lower = math.Inf(-1)
	}
	if !(f.Upper >= -math.MaxFloat64) {
		f.Upper = math.Inf(1)
	}
	return f
}

// Add adds the sources of another cell.
func (c *LevelCell) Add(d *LevelCell) {
	c.Stored, c.Missing, c.InTail = c.Stored+d.Stored, c.Missing+d.Missing, c.InTail+d.InTail
	c.Alive, c.Holed, c.Seen = c.Alive+d.Alive, c.Holed+d.Holed, c.Seen || d.Seen
	c.Observed, c.Lower, c.Upper = c.Observed+d.Observed, c.Lower+d.Lower, c.Upper+d.Upper
}

// Coverage returns the share of the sources' time that lies in no hole.
func (c *LevelCell) Coverage() float64 {
	if c.Holed == 0 {
		return 1
	}
	return float64(c.Alive-c.Holed) / float64(c.Alive)
}

// LevelRow is one group's cells. A source is added by its life, each of its holes, each of its runs
// and each of its stretches, in any order.
type LevelRow struct {
	Grid
	LevelReduction
	Cells []LevelCell
	// Large, unless it is nil, has the part of each cell's sums that may overflow, times [Shrink].
	Large []Figures
	// Slack, unless it is nil, has what each cell's level may have lost of terms that cancel.
	Slack []float64
}

// timeUnit returns the weight of a millisecond in a bucket of some width. It is a power of two, so it
// changes no digits, and small enough that a sum of finite levels over the bucket stays finite.
func timeUnit(width int64) float64 {
	return math.Float64frombits(uint64(1023-bits.Len64(uint64(width))) << 52)
}

// Weight returns how much a level counts in an additive cell, if it lasts for so many of the bucket's
// milliseconds, which may include the last.
func (r *LevelRow) Weight(length int64, last bool) float64 {
	switch {
	case r.Then != ThenLast:
		return float64(length) * timeUnit(r.Width)
	case last:
		return 1
	}
	return 0
}

// AddLife adds the time from the start to the end of n sources that are alike.
func (r *LevelRow) AddLife(s *LevelSource, n int64) {
	for i, j := r.Overlapping(s.Life); i < j; i++ {
		in := r.Bucket(i).Intersect(s.Life)
		r.Cells[i].Alive += n * in.Length()
		if s.Hold == 0 {
			r.untrusted(i, n*SlotsOf(in, s.Period).Touch)
		}
	}
	if unseen := s.Unseen(); unseen.From < unseen.To {
		r.AddMissing(s, &unseen, n)
	}
}

// untrusted counts slots of a source without a hold as a tail's. All its slots are counted so, and
// those with a stored reading or in a full gap are then taken away.
func (r *LevelRow) untrusted(i int, slots int64) {
	r.Cells[i].Missing += slots
	r.Cells[i].InTail += slots
}

// AddHole adds the counts of a hole that n sources have alike.
func (r *LevelRow) AddHole(s *LevelSource, h *Hole, n int64) {
	for i, j := r.Overlapping(h.Span()); i < j; i++ {
		in := r.Bucket(i).Intersect(h.Span())
		r.Cells[i].Holed += n * in.Length()
		if s.Hold == 0 && h.Full(s.Period) {
			r.Cells[i].InTail -= n * SlotsOf(in, s.Period).Touch
		}
	}
	if s.Hold != 0 {
		r.AddMissing(s, h, n)
	}
}

// AddMissing is AddHole for sources with a hold, without the hole's part in coverage.
func (r *LevelRow) AddMissing(s *LevelSource, h *Hole, n int64) {
	for i, j := r.Overlapping(Span{h.From, min(h.To, r.To) + s.Reach()}); i < j; i++ {
		c := h.Counts(s.Period, s.Window(r.Bucket(i)))
		r.Cells[i].Missing += n * c.Missing()
		r.Cells[i].InTail += n * c.InTail
	}
}

// AddRun counts a run's readings in the buckets where their times lie.
func (r *LevelRow) AddRun(f *Fact) {
	for i, j := r.Overlapping(Span{f.Time, f.Last() + 1}); i < j; i++ {
		b := r.Bucket(i)
		r.Cells[i].Stored += int64(f.Before(b.To) - f.Before(b.From))
	}
}

// AddStretch adds a stretch that n sources have alike. No slot of a source may be added twice.
func (r *LevelRow) AddStretch(s *LevelSource, st *Stretch, n int64) {
	additive, limits, value := r.Additive(), s.Limits, st.Value
	if r.Across == AcrossCount {
		limits, value = Limits{1, 1}, 1 // a count is a sum of ones
	}
	for i, j := r.Overlapping(st.Span); i < j; i++ {
		c, b := &r.Cells[i], r.Bucket(i)
		in := b.Intersect(st.Span)
		if c.Seen = c.Seen || st.Held || st.Values != nil; (st.Values != nil || st.Rough) && s.Hold == 0 {
			r.untrusted(i, -n*SlotsOf(in, s.Period).Touch)
		}
		weight := float64(n) * r.Weight(in.Length(), in.To == b.To)
		switch {
		case !additive || weight == 0:
		case st.Values != nil && r.Across == AcrossSum:
			c.AddExact(float64(n) * r.weigh(st, s.Period, in))
		case st.Rough && math.Abs(value) >= huge:
			lower, upper := st.Bounds(limits)
			r.AddLarge(i, Figures{value * Shrink * weight, lower * Shrink * weight, upper * Shrink * weight})
		case !st.Doubtful:
			c.AddExact(weight * value)
		default:
			lower, upper := st.Bounds(limits)
			if c.Lower, c.Upper = c.Lower+weight*lower, c.Upper+weight*upper; st.Held {
				c.Observed += weight * value
			}
		}
	}
}

// AddLarge adds to the Large part of cell i.
func (r *LevelRow) AddLarge(i int, f Figures) {
	if r.Large == nil {
		r.Large = make([]Figures, len(r.Cells))
	}
	sum := &r.Large[i]
	sum.Observed, sum.Lower, sum.Upper = sum.Observed+f.Observed, sum.Lower+f.Lower, sum.Upper+f.Upper
}

// MergeLarge moves the Large parts into the cells.
func (r *LevelRow) MergeLarge() {
	for i, f := range r.Large {
		r.Cells[i].Add(&LevelCell{Figures: Figures{f.Observed / Shrink, f.Lower / Shrink, f.Upper / Shrink}})
	}
	r.Large = nil
}

// weigh returns the share in a bucket of the stored readings that stand for some of its time.
func (r *LevelRow) weigh(st *Stretch, period int64, in Span) (sum float64) {
	first, last := (in.From-st.From)/period, (in.To-1-st.From)/period
	if r.Then == ThenLast || first == last {
		return st.Values[last] * r.Weight(in.Length(), true)
	}
	whole := r.Weight(period, false)
	inner := st.Values[first+1 : last]
	for ; len(inner) >= 4; inner = inner[4:] { // in pairs, so that few additions wait for the last
		sum += (inner[0]*whole + inner[1]*whole) + (inner[2]*whole + inner[3]*whole)
	}
	for _, v := range inner {
		sum += v * whole
	}
	head, tail := st.From+(first+1)*period-in.From, in.To-st.From-last*period
	return sum + st.Values[first]*r.Weight(head, false) + st.Values[last]*r.Weight(tail, false)
}

// Finish turns the cells of a whole group into its result. Start is the earliest of its sources: time
// before that has no level. If the question is not additive, reduce gives the figures for a span.
func (r *LevelRow) Finish(start int64, reduce func(Span) Figures) {
	r.MergeLarge()
	for i := range r.Cells {
		c, span := &r.Cells[i], r.Bucket(i).Intersect(Span{start, Forever})
		switch {
		case span.Empty():
			c.Figures = NoFigures
		case !r.Additive():
			c.Figures = reduce(span)
		default:
			c.Figures = r.Then.ofWeighted(c.Figures, span.Length(), r.Width).Saturated()
		}
		if c.Missing == 0 && !math.IsInf(c.Observed, 0) && !math.IsNaN(c.Observed) {
			c.Figures = c.settled()
		} else if c.Missing > 0 && !c.Seen {
			c.Observed = math.NaN()
		}
		switch {
		case r.Slack == nil || !c.Seen:
		case r.Then == ThenIntegral:
			c.Figures = c.allowing(r.Slack[i] * float64(span.Length()) / 1000)
		default:
			c.Figures = c.allowing(r.Slack[i])
		}
	}
}
