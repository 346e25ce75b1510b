package model

import (
	"math"
)

// Cell gathers the sources of one group in one bucket. Cells over disjoint
// sets of sources merge in any order. The zero Cell holds no source.
//
// Complete sources are kept apart from those that a hole touches: they are
// the common case and cost one addition, and a cell of only complete sources
// has exactly equal observed, lower and upper figures.
type Cell struct {
	Stored int64
	// Exact combines the figures of the Complete sources.
	Exact    float64
	Complete int32

	// The rest is about sources that a hole touches, and is zero if Missing is.
	// Seen of them have a stored reading that stands. Each is Certain or Optional.
	Seen, Certain, Optional int32
	Missing, InTail         int64
	// Observed combines the figures of the Seen sources.
	Observed float64
	// Lower and Upper combine the bounds of the Certain sources.
	Lower, Upper float64
	// Least and Greatest are the extreme bounds of the Optional sources. For
	// AcrossSum they are the sums of their negative and their positive bounds.
	Least, Greatest float64

	// Shrunk tells that the figures are kept times [Shrink]. Only AcrossSum and AcrossAvg have that.
	Shrunk bool
	// Slack is what their sums may have lost of terms that cancel.
	Slack float64
}

// Reduction is the arithmetic of a query: over time, then across sources.
type Reduction struct {
	Over   Over
	Across Across
}

// combine joins figure x of nx sources with figure y of ny others.
func (a Across) combine(x float64, nx int32, y float64, ny int32) float64 {
	switch {
	case ny == 0:
		return x
	case nx == 0:
		return y
	case a == AcrossMin:
		return min(x, y)
	case a == AcrossMax:
		return max(x, y)
	}
	return x + y
}

// AddComplete adds sources that have a reading and that none of their holes touch, given their figures
// as the reduction combines them, and the number of their readings.
func (a Across) AddComplete(c *Cell, figure float64, stored int64, sources int32) {
	c.Exact = a.combine(c.Exact, c.Complete, figure, sources)
	c.Stored, c.Complete = c.Stored+stored, c.Complete+sources
}

// AddSeen is AddComplete for sources that have a reading, and others missing in gaps.
func (a Across) AddSeen(c *Cell, stored, missing int64, observed, lower, upper float64, sources int32) {
	c.Observed = a.combine(c.Observed, c.Seen, observed, sources)
	c.Lower, c.Upper = a.combine(c.Lower, c.Certain, lower, sources), a.combine(c.Upper, c.Certain, upper, sources)
	c.Stored, c.Missing, c.Seen, c.Certain = c.Stored+stored, c.Missing+missing, c.Seen+sources, c.Certain+sources
}

// Add adds one source to a cell.
func (r Reduction) Add(c *Cell, b *Bucket, l Limits) {
	a := r.Across
	c.Stored += b.Stored + b.Retracted
	if b.Missing == 0 {
		if b.Stored > 0 {
			c.Exact = a.combine(c.Exact, c.Complete, r.Over.Observed(b.Stored, b.Value), 1)
			c.Complete++
		}
		return
	}
	c.Missing += b.Missing
	c.InTail += b.InTail
	if b.Stored > 0 {
		c.Observed = a.combine(c.Observed, c.Seen, r.Over.Observed(b.Stored, b.Value), 1)
		c.Seen++
	}
	lower, upper := r.Over.Bounds(b, l)
	switch {
	case b.Certain():
		c.Lower = a.combine(c.Lower, c.Certain, lower, 1)
		c.Upper = a.combine(c.Upper, c.Certain, upper, 1)
		c.Certain++
	case a == AcrossSum:
		a.addOptional(c, min(0, lower), max(0, upper), 1)
	default:
		a.addOptional(c, lower, upper, 1)
	}
}

// AddSilent adds n sources to a cell, each with the same bucket, in which nothing is stored.
func (r Reduction) AddSilent(c *Cell, b *Bucket, l Limits, n int32) {
	a, all := r.Across, float64(n)
	c.Missing += b.Missing * int64(n)
	c.InTail += b.InTail * int64(n)
	lower, upper := r.Over.Bounds(b, l)
	switch {
	case b.Certain():
		if a != AcrossMin && a != AcrossMax {
			lower, upper = all*lower, all*upper
		}
		c.Lower = a.combine(c.Lower, c.Certain, lower, n)
		c.Upper = a.combine(c.Upper, c.Certain, upper, n)
		c.Certain += n
	case a == AcrossSum:
		a.addOptional(c, all*min(0, lower), all*max(0, upper), n)
	default:
		a.addOptional(c, lower, upper, n)
	}
}

func (a Across) addOptional(c *Cell, least, greatest float64, n int32) {
	if a == AcrossSum {
		c.Least += least
		c.Greatest += greatest
	} else {
		c.Least = AcrossMin.combine(c.Least, c.Optional, least, n)
		c.Greatest = AcrossMax.combine(c.Greatest, c.Optional, greatest, n)
	}
	c.Optional += n
}

// Merge adds the sources of each cell in from to its counterpart in cells.
func (a Across) Merge(cells, from []Cell) {
	cells = cells[:len(from)]
	for i := range from {
		c, d := &cells[i], &from[i]
		if a.Sums() && (c.nearOverflow() || d.nearOverflow()) {
			*c, d = c.shrunk(), new(d.shrunk())
		}
		a.Join(c, d)
	}
}

// Join adds the sources of one cell to another, whose figures are on the same scale.
func (a Across) Join(c, d *Cell) {
	c.Stored, c.Slack = c.Stored+d.Stored, a.joinSlack(c.Slack, d.Slack)
	c.Exact = a.combine(c.Exact, c.Complete, d.Exact, d.Complete)
	c.Complete += d.Complete
	if d.Missing == 0 {
		return
	}
	c.Missing += d.Missing
	c.InTail += d.InTail
	c.Observed = a.combine(c.Observed, c.Seen, d.Observed, d.Seen)
	c.Seen += d.Seen
	c.Lower = a.combine(c.Lower, c.Certain, d.Lower, d.Certain)
	c.Upper = a.combine(c.Upper, c.Certain, d.Upper, d.Certain)
	c.Certain += d.Certain
	a.addOptional(c, d.Least, d.Greatest, d.Optional)
}

// Figures returns a cell's result on the stored readings, and the bounds of
// its true value. Observed is NaN if nothing is stored; the bounds are NaN if
// nothing is missing either.
func (a Across) Figures(c *Cell) (observed, lower, upper float64) {
	observed = a.Combined(c)
	switch seen := c.Complete + c.Seen; {
	case seen == 0:
		observed = math.NaN()
	case a == AcrossCount:
		observed = float64(seen)
	case a == AcrossAvg:
		observed /= float64(seen)
	}
	switch {
	case c.Missing > 0:
		lower, upper = a.bounds(c)
	case c.Stored == 0:
		return observed, observed, observed
	default:
		lower, upper = observed, observed
	}
	slack := c.Slack
	if slack != 0 && a == AcrossAvg {
		slack /= float64(c.Complete + c.Certain)
	}
	if c.Shrunk {
		observed, lower, upper, slack = a.grow(observed), a.grow(lower), a.grow(upper), a.grow(slack)
	}
	f := Figures{observed, lower, upper}.Saturated()
	if slack != 0 {
		f = f.allowing(slack)
	}
	return f.Observed, f.Lower, f.Upper
}

func (a Across) bounds(c *Cell) (lower, upper float64) {
	certain := c.Complete + c.Certain
	lower = a.combine(c.Exact, c.Complete, c.Lower, c.Certain)
	upper = a.combine(c.Exact, c.Complete, c.Upper, c.Certain)
	switch {
	case a == AcrossCount:
		return float64(certain), float64(certain + c.Optional)
	case a == AcrossSum:
		return lower + c.Least, upper + c.Greatest
	case certain == 0:
		return c.Least, c.Greatest
	case a == AcrossMin:
		return a.combine(lower, certain, c.Least, c.Optional), upper
	case a == AcrossMax:
		return lower, a.combine(upper, certain, c.Greatest, c.Optional)
	}
	// The mean is most extreme with none of the optional sources, or with all.
	n, p := float64(certain), float64(c.Optional)
	return min(lower/n, (lower+p*c.Least)/(n+p)), max(upper/n, (upper+p*c.Greatest)/(n+p))
}
