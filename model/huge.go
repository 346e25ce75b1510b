package model

import "math"

// An average of finite values is finite, but the sum on the way to it may not be. Such a sum is
// kept shrunk by a power of two, which changes none of its digits.
const (
	// Shrink takes a sum of up to 2^63 finite values back into the range of float64.
	Shrink = 0x1p-64
	// huge is the size below which no sum over time and then across sources overflows.
	huge = 0x1p900
)

// IsHuge tells whether sums of values from least to greatest may overflow or cancel. Such a source is added
// to a cell by merging its [Reduction.CellOf], after all that are added directly.
func IsHuge(least, greatest float64) bool { return least <= -deep || greatest >= huge }

// CellOf returns the cell of one source. Shrunk tells that the bucket's Value is a sum times [Shrink].
func (r Reduction) CellOf(b Bucket, l Limits, shrunk bool) (c Cell) {
	if shrunk {
		l = Limits{l.Min * Shrink, l.Max * Shrink}
	}
	r.Add(&c, &b, l)
	if c.Shrunk = shrunk; shrunk && r.Across != AcrossSum {
		for _, f := range c.sums() {
			*f = r.Over.grow(*f)
		}
		c.Shrunk = false
	}
	switch figure := c.Exact + c.Observed; { // one of them is zero
	case !r.Across.Sums():
	case c.Shrunk:
		c.Slack = max(-figure*lostShare, 0)
	default:
		c.Slack = slackOf(figure)
	}
	return c
}

// Sums tells whether readings are added up.
func (o Over) Sums() bool { return o == OverSum || o == OverAvg }

// Sums tells whether the sources' figures are added up.
func (a Across) Sums() bool { return a == AcrossSum || a == AcrossAvg }

// grow undoes [Shrink] for a figure across sources.
func (a Across) grow(f float64) float64 {
	if a == AcrossAvg {
		return growMean(f)
	}
	return f / Shrink
}

// Plain returns a cell as the first set of features knows it: without slack, and shrunk only for an average.
func (a Across) Plain(c Cell) Cell {
	if c.Slack = 0; c.Shrunk && a == AcrossSum {
		for _, f := range c.sums() {
			*f /= Shrink
		}
		c.Shrunk = false
	}
	return c
}

// grow undoes [Shrink] for a figure over time.
func (o Over) grow(f float64) float64 {
	if o == OverAvg {
		return growMean(f)
	}
	return f / Shrink
}

// growMean undoes [Shrink] for a mean, which rounding may have put just past the largest value.
func growMean(f float64) float64 {
	if math.IsInf(f, 0) {
		return f
	}
	return max(-math.MaxFloat64, min(f/Shrink, math.MaxFloat64))
}

func (c *Cell) sums() [7]*float64 {
	return [...]*float64{&c.Exact, &c.Observed, &c.Lower, &c.Upper, &c.Least, &c.Greatest, &c.Slack}
}

// nearOverflow tells whether adding to the cell's sums could leave the range of float64.
func (c *Cell) nearOverflow() bool {
	near := func(f float64) bool { return math.Abs(f) >= huge && !math.IsInf(f, 0) }
	return c.Shrunk || near(c.Exact) || c.Missing > 0 && (near(c.Observed) || near(c.Lower) || near(c.Upper))
}

// shrunk returns the cell with its sums times [Shrink].
func (c Cell) shrunk() Cell {
	if !c.Shrunk {
		for _, f := range c.sums() {
			*f *= Shrink
		}
	}
	c.Shrunk = true
	return c
}
