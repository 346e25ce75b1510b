package model

import (
	"math"

	"github.com/lacuna-archive/lacuna/model/exact"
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
	// Figures are set by [LevelRow.Finish].
	Figures
}

// Area is the sum of some sources' levels in a bucket of an additive question, each times its [LevelRow.Weight].
type Area struct {
	// Exact is that of the levels that are in no doubt. The others have the stored levels in doubt, and the bounds.
	Exact, Observed, Lower, Upper exact.Sum
}

// Add adds the area of other sources.
func (a *Area) Add(o *Area) {
	if a.Exact = a.Exact.Add(o.Exact); o.inDoubt() {
		a.Observed, a.Lower, a.Upper = a.Observed.Add(o.Observed), a.Lower.Add(o.Lower), a.Upper.Add(o.Upper)
	}
}

// Bytes returns about how much memory the area holds beyond its struct.
func (a *Area) Bytes() int {
	return a.Exact.Bytes() + a.Observed.Bytes() + a.Lower.Bytes() + a.Upper.Bytes()
}

func (a *Area) inDoubt() bool {
	return a.Upper != exact.Sum{} || a.Lower != exact.Sum{} || a.Observed != exact.Sum{}
}

// over returns the figures of the area divided by n, with their rounding or without.
func (a *Area) over(n int64, bare bool) Figures {
	divide := over
	if bare {
		divide = func(sum exact.Sum, n int64) rounded {
			value, _ := sum.Over(n)
			return rounded{value: value}
		}
	}
	sure := divide(a.Exact, n)
	with := func(more *exact.Sum) rounded {
		if *more == (exact.Sum{}) {
			return sure
		}
		return divide(a.Exact.Add(*more), n)
	}
	return figuresOf(with(&a.Observed).value, with(&a.Lower), with(&a.Upper))
}

// Add adds the counts of another cell's sources.
func (c *LevelCell) Add(d *LevelCell) {
	c.Stored, c.Missing, c.InTail = c.Stored+d.Stored, c.Missing+d.Missing, c.InTail+d.InTail
	c.Alive, c.Holed, c.Seen = c.Alive+d.Alive, c.Holed+d.Holed, c.Seen || d.Seen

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
	// Areas has that of each cell, if the question is additive.
	Areas []Area
	// Bare tells that nobody will ask for the [Rounding] of the figures, which takes as long as they do.
	Bare bool
}

// Weight returns how much a level counts in an additive cell, if it lasts for so many of the bucket's
// milliseconds, which may include the last.
func (r *LevelRow) Weight(length int64, last bool) int64 {
	switch {
	case r.Then != ThenLast:
		return length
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

// AddHoled adds the time of a hole that n sources have alike.
func (r *LevelRow) AddHoled(s *LevelSource, h *Hole, n int64) {
	for i, j := r.Overlapping(h.Span()); i < j; i++ {
		in := r.Bucket(i).Intersect(h.Span())
		r.Cells[i].Holed += n * in.Length()
		if s.Hold == 0 && h.Full(s.Period) {
			r.Cells[i].InTail -= n * SlotsOf(in, s.Period).Touch
		}
	}
}

// AddMissing adds what such a hole hides, for sources with a hold.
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
		if c.Seen = c.Seen || st.Held || st.Values != nil; st.Values != nil && s.Hold == 0 {
			r.untrusted(i, -n*SlotsOf(in, s.Period).Touch)
		}
		weight := n * r.Weight(in.Length(), in.To == b.To)
		if !additive || weight == 0 {
			continue
		}
		switch area := &r.Areas[i]; {
		case st.Values != nil && r.Across == AcrossSum:
			area.Exact = area.Exact.Add(r.weigh(st, s.Period, in).Times(n))
		case !st.Doubtful:
			area.Exact = area.Exact.Add(exact.Of(value).Times(weight))
		default:
			lower, upper := st.Bounds(limits)
			area.Lower, area.Upper = area.Lower.Add(exact.Of(lower).Times(weight)), area.Upper.Add(exact.Of(upper).Times(weight))
			if st.Held {
				area.Observed = area.Observed.Add(exact.Of(value).Times(weight))
			}
		}
	}
}

// weigh returns the share in a bucket of the stored readings that stand for some of its time.
func (r *LevelRow) weigh(st *Stretch, period int64, in Span) exact.Sum {
	first, last := (in.From-st.From)/period, (in.To-1-st.From)/period
	if r.Then == ThenLast || first == last {
		return exact.Of(st.Values[last]).Times(r.Weight(in.Length(), true))
	}
	head, tail := st.From+(first+1)*period-in.From, in.To-st.From-last*period
	ends := exact.Of(st.Values[first]).Times(head).Add(exact.Of(st.Values[last]).Times(tail))
	return exact.Total(st.Values[first+1 : last]).Times(period).Add(ends)
}

// Finish turns the cells of a whole group into its result. Start is the earliest of its sources: time
// before that has no level. If the row has no areas, reduce gives the figures for a cell's span.
func (r *LevelRow) Finish(start int64, reduce func(cell int, _ Span) Figures) {
	for i := range r.Cells {
		c, span := &r.Cells[i], r.Bucket(i).Intersect(Span{start, Forever})
		switch {
		case span.Empty():
			c.Figures = NoFigures
		case len(r.Areas) == 0:
			c.Figures = reduce(i, span)
		default:
			c.Figures = r.Areas[i].over(r.Then.Divisor(span.Length()), r.Bare)
		}
		c.finish()
	}
}

// FinishGiven is Finish for cells that have been given their figures.
func (r *LevelRow) FinishGiven(start int64) {
	for i := 0; i < len(r.Cells) && r.Bucket(i).To <= start; i++ {
		r.Cells[i].Figures = NoFigures
	}
	for i := range r.Cells {
		r.Cells[i].finish()
	}
}

func (c *LevelCell) finish() {
	c.Observed, c.Lower, c.Upper = c.Observed+0, c.Lower+0, c.Upper+0
	if c.Lower > math.MaxFloat64 || c.Upper < -math.MaxFloat64 {
		c.Figures = c.final()
	}
	if !c.Seen && c.Missing > 0 {
		c.Observed = math.NaN()
	}
}
