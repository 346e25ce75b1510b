package model

import (
	"math"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// Cell gathers the sources of one group in one bucket. Cells over disjoint
// sets of sources merge in any order, to the same result. The zero Cell holds no source.
//
// Complete sources are kept apart from those that a hole touches: they are
// the common case and cost one addition, and a cell of only complete sources
// has exactly equal observed, lower and upper figures.
type Cell struct {
	Stored int64
	// Exact combines the figures of the Complete sources.
	Exact    exact.Sum
	Complete int32
	Means

	// The rest is about sources that a hole touches, and is zero if Missing is.
	// Seen of them have a stored reading that stands. Each is Certain or Optional.
	Seen, Certain, Optional int32
	Missing, InTail         int64
	// Observed combines the figures of the Seen sources.
	Observed exact.Sum
	// Lower and Upper combine the bounds of the Certain sources.
	Lower, Upper exact.Sum
	// Least and Greatest are the extreme bounds of the Optional sources. For
	// AcrossSum they are the sums of their negative and their positive bounds.
	Least, Greatest exact.Sum
}

// bytes returns about how much memory the cell holds beyond its struct.
func (c *Cell) bytes() int {
	if c.Missing == 0 {
		return c.Exact.Bytes()
	}
	return c.Exact.Bytes() + c.Observed.Bytes() + c.Lower.Bytes() + c.Upper.Bytes() + c.Least.Bytes() + c.Greatest.Bytes()
}

// Reduction is the arithmetic of a query: over time, then across sources.
type Reduction struct {
	Over   Over
	Across Across
}

// combine joins figure x of nx sources with figure y of ny others.
func (a Across) combine(x exact.Sum, nx int32, y exact.Sum, ny int32) exact.Sum {
	switch {
	case ny == 0:
		return x
	case nx == 0:
		return y
	case a == AcrossMin:
		return exact.Min(x, y)
	case a == AcrossMax:
		return exact.Max(x, y)
	}
	return x.Add(y)
}

// into is combine in place.
func (a Across) into(x *exact.Sum, nx int32, y *exact.Sum, ny int32) {
	if ny == 0 {
		return
	}
	if nx == 0 { // adding to 0 is quicker than a copy, which stalls on the fresh stores of y
		*x = exact.Sum{}
	}
	if nx > 0 && a.Picks() || !x.Grow(y) {
		*x = a.combine(*x, nx, *y, ny)
	}
}

// AddComplete adds sources that have a reading and that none of their holes touch, given their figures
// as the reduction combines them, and the number of their readings.
func (a Across) AddComplete(c *Cell, figure exact.Sum, stored int64, sources int32) {
	a.into(&c.Exact, c.Complete, &figure, sources)
	c.Stored, c.Complete = c.Stored+stored, c.Complete+sources
}

// AddSeen is AddComplete for sources that have a reading, and others missing in gaps.
func (a Across) AddSeen(c *Cell, stored, missing int64, observed, lower, upper exact.Sum, sources int32) {
	a.into(&c.Observed, c.Seen, &observed, sources)
	a.into(&c.Lower, c.Certain, &lower, sources)
	a.into(&c.Upper, c.Certain, &upper, sources)
	c.Stored, c.Missing, c.Seen, c.Certain = c.Stored+stored, c.Missing+missing, c.Seen+sources, c.Certain+sources
}

// Add adds one source to a cell.
func (r Reduction) Add(c *Cell, b *Bucket, l Limits) {
	a := r.Across
	c.Stored += b.Stored + b.Retracted
	if b.Missing == 0 {
		if b.Stored > 0 {
			figure, means := r.Over.Observed(b)
			a.AddMeans(c, &figure, 1, means)
			c.Exact, c.Complete = a.combine(c.Exact, c.Complete, figure, 1), c.Complete+1
		}
		return
	}
	if b.Stored > 0 {
		figure, _ := r.Over.Observed(b)
		c.Observed, c.Seen = a.combine(c.Observed, c.Seen, figure, 1), c.Seen+1
	}
	r.AddAbsent(c, b, l, 1)
}

// AddAbsent adds to a cell the missing readings and the bounds of n sources, each with the same bucket. If nothing is
// stored in it, that is all there is to them.
func (r Reduction) AddAbsent(c *Cell, b *Bucket, l Limits, n int32) {
	a, certain := r.Across, b.Certain()
	c.Missing += b.Missing * int64(n)
	c.InTail += b.InTail * int64(n)
	lower, upper := r.Over.Bounds(b, l)
	if r.Over == OverAvg && b.Stored == 0 {
		c.Cover(l.Min, l.Max)
	} else if r.Over == OverAvg {
		c.Cover(lower.Float(), upper.Float())
		if lower.Sign() == 0 || upper.Sign() == 0 {
			c.coverSigns(OverSum.Bounds(b, l))
		}
	}
	if a == AcrossSum && !certain {
		lower, upper = exact.Min(lower, exact.Sum{}), exact.Max(upper, exact.Sum{})
	}
	if n > 1 && (a == AcrossSum || certain && !a.Picks()) {
		lower, upper = lower.Times(int64(n)), upper.Times(int64(n))
	}
	if !certain {
		a.addOptional(c, lower, upper, n)
		return
	}
	c.Lower = a.combine(c.Lower, c.Certain, lower, n)
	c.Upper = a.combine(c.Upper, c.Certain, upper, n)
	c.Certain += n
}

func (a Across) addOptional(c *Cell, least, greatest exact.Sum, n int32) {
	if a == AcrossSum {
		c.Least, c.Greatest = c.Least.Add(least), c.Greatest.Add(greatest)
	} else {
		c.Least = AcrossMin.combine(c.Least, c.Optional, least, n)
		c.Greatest = AcrossMax.combine(c.Greatest, c.Optional, greatest, n)
	}
	c.Optional = min(c.Optional+n, Countless)
}

// Merge adds the sources of each cell in from to its counterpart in cells. It returns by how much the memory of their
// sums has grown.
func (a Across) Merge(cells, from []Cell) (grown int64) {
	cells = cells[:len(from)]
	for i := range from {
		c, d := &cells[i], &from[i]
		if !exact.AnyWide(&d.Exact, &d.Observed, &d.Lower, &d.Upper, &d.Least, &d.Greatest) {
			a.Join(c, d)
			continue
		}
		before := c.bytes()
		a.Join(c, d)
		grown += int64(c.bytes() - before)
	}
	return grown
}

// Join adds the sources of one cell to another.
func (a Across) Join(c, d *Cell) {
	c.Stored += d.Stored
	if c.Means != d.Means || c.Inexact {
		a.AddMeans(c, &d.Exact, d.Complete, d.Means)
	}
	a.into(&c.Exact, c.Complete, &d.Exact, d.Complete)
	c.Complete += d.Complete
	if d.Missing == 0 {
		return
	}
	c.Missing += d.Missing
	c.InTail += d.InTail
	a.into(&c.Observed, c.Seen, &d.Observed, d.Seen)
	c.Seen += d.Seen
	a.into(&c.Lower, c.Certain, &d.Lower, d.Certain)
	a.into(&c.Upper, c.Certain, &d.Upper, d.Certain)
	c.Certain += d.Certain
	if d.Optional > 0 {
		a.addOptional(c, d.Least, d.Greatest, d.Optional)
	}
}

// Figures returns a cell's result on the stored readings, and the bounds of
// its true value. Observed is NaN if nothing is stored; the bounds are NaN if
// nothing is missing either.
func (r Reduction) Figures(c *Cell) Figures {
	f := new(r.Across.Unrounded(c)).Round()
	if r.Over == OverAvg {
		f.Rounding = r.Across.roundingOfMeans(c, f)
	}
	if r.Across == AcrossCount {
		f.Rounding = 0
	}
	return f.final()
}

// BareFigures is [Reduction.Figures] without their Rounding, which costs more than they do.
func (r Reduction) BareFigures(c *Cell) Figures {
	if a := r.Across; c.Optional == 0 && c.Complete > 0 && c.Missing == 0 { // as in most cells of few sources
		v := a.withComplete(c, &c.Observed, 0)
		return Figures{Observed: v, Lower: v, Upper: v}.final()
	} else if c.Optional == 0 && c.Complete > 0 { // and of many
		return Figures{
			Observed: a.withComplete(c, &c.Observed, c.Seen),
			Lower:    a.withComplete(c, &c.Lower, c.Certain), Upper: a.withComplete(c, &c.Upper, c.Certain),
		}.final()
	}
	u := r.Across.Unrounded(c)
	f := Figures{Observed: nearest(&u.Observed)}
	f.Lower, f.Upper = f.Observed, f.Observed
	if c.Missing != 0 {
		f.Lower, f.Upper = nearest(&u.Lower), nearest(&u.Upper)
	}
	return f.final()
}

// withComplete returns the result of a cell's complete sources, of which there are some, and of n others with a combined figure.
func (a Across) withComplete(c *Cell, others *exact.Sum, n int32) float64 {
	sources, per := int64(c.Complete+n), int64(1)
	switch a {
	case AcrossCount:
		return float64(sources)
	case AcrossAvg:
		per = sources
	}
	value, _ := a.combine(c.Exact, c.Complete, *others, n).Over(per)
	return value
}

func nearest(f *exact.Fraction) float64 {
	if f.Per == 0 {
		return math.NaN()
	}
	value, _ := f.Round()
	return value
}

// Unrounded is [Reduction.Figures] before any rounding across the sources.
func (a Across) Unrounded(c *Cell) (u Unrounded) {
	u.Observed = a.figure(a.combine(c.Exact, c.Complete, c.Observed, c.Seen), c.Complete+c.Seen)
	if c.Missing == 0 {
		u.Lower, u.Upper = u.Observed, u.Observed
		return u
	}
	certain := c.Complete + c.Certain
	lower, upper := a.combine(c.Exact, c.Complete, c.Lower, c.Certain), a.combine(c.Exact, c.Complete, c.Upper, c.Certain)
	atLower, atUpper := certain, certain // sources
	switch {
	case c.Optional == 0:
	case a == AcrossCount && c.Optional == Countless:
		return Unrounded{u.Observed, exact.Fraction{Sum: whole(int64(certain)), Per: 1}, exact.Fraction{Sum: exact.Of(math.Inf(1)), Per: 1}}
	case a == AcrossCount:
		return Unrounded{u.Observed, exact.Fraction{Sum: whole(int64(certain)), Per: 1}, a.figure(upper, certain+c.Optional)}
	case a == AcrossSum:
		lower, upper, atLower, atUpper = lower.Add(c.Least), upper.Add(c.Greatest), 1, 1
	case certain == 0:
		lower, upper, atLower, atUpper = c.Least, c.Greatest, 1, 1
	case a == AcrossMin:
		lower = exact.Min(lower, c.Least)
	case a == AcrossMax:
		upper = exact.Max(upper, c.Greatest)
	default: // the mean is most extreme with none of the optional sources, or with all
		if c.Least.Times(int64(certain)).Less(lower) {
			lower, atLower = c.withOptional(lower, certain, c.Least)
		}
		if upper.Less(c.Greatest.Times(int64(certain))) {
			upper, atUpper = c.withOptional(upper, certain, c.Greatest)
		}
	}
	u.Lower, u.Upper = a.figure(lower, atLower), a.figure(upper, atUpper)
	return u
}

// withOptional adds all optional sources, each at a bound, to the total of n others. Countless ones outweigh those.
func (c *Cell) withOptional(total exact.Sum, n int32, bound exact.Sum) (exact.Sum, int32) {
	if c.Optional == Countless {
		return bound, 1
	}
	return total.Add(bound.Times(int64(c.Optional))), n + c.Optional
}

// figure returns the result of some sources, given their combined figures.
func (a Across) figure(combined exact.Sum, sources int32) exact.Fraction {
	switch {
	case sources <= 0:
		return exact.Fraction{}
	case a == AcrossCount:
		return exact.Fraction{Sum: whole(int64(sources)), Per: 1}
	case a == AcrossAvg:
		return exact.Fraction{Sum: combined, Per: int64(sources)}
	}
	return exact.Fraction{Sum: combined, Per: 1}
}
