package model

import (
	"math"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// Means is what a cell knows of the rounding of its sources' means, which comes before they are combined.
type Means struct {
	// Rounded tells that the mean of some complete source is no float64.
	Rounded bool
	// Inexact is for complete sources whose figure is the mean of one: the only, the least or the greatest. It tells that
	// this mean is not what its float64 counts as, as ⅓ is not and 0.1 is.
	Inexact bool
	// Negative is the size of the most negative mean. Only by such means can a sum be smaller than its terms.
	Negative Size
}

// Size is the exponent of a float64. It is 0 for none.
type Size uint16

// SizeOf returns that of a finite number above 0, and otherwise none.
func SizeOf(v float64) Size {
	if v > 0 && v <= math.MaxFloat64 {
		return max(Size(math.Float64bits(v)>>52), 1)
	}
	return 0
}

// lastDigit returns that of a float64 of the size.
func (s Size) lastDigit() float64 { return math.Float64frombits(uint64(s)<<52) * 0x1p-52 }

// AddMeans comes before complete sources are added to a cell, with the figure that their means make.
func (a Across) AddMeans(c *Cell, figure *exact.Sum, sources int32, m Means) {
	c.Rounded, c.Negative = c.Rounded || m.Rounded, max(c.Negative, m.Negative)
	switch {
	case sources == 0:
	case !a.Picks():
		c.Inexact = m.Inexact && c.Complete+sources == 1
	case c.Complete == 0 || c.Inexact == m.Inexact:
		c.Inexact = m.Inexact
	case (a == AcrossMin) == m.Inexact: // the inexact one wins a tie
		c.Inexact = !c.Exact.Less(*figure)
	default:
		c.Inexact = !figure.Less(c.Exact)
	}
}

// roundingOfMeans returns that of a cell's figures, given those that take each mean for its float64.
func (a Across) roundingOfMeans(c *Cell, f Figures) Rounding {
	sources := c.Complete + c.Certain + c.Optional
	switch one := a.Picks() || sources == 1; {
	case one && c.Missing > 0:
		return f.MaybeRounded()
	case one && c.Inexact:
		return RoundedOnce
	case one:
		return 0
	case !c.Rounded && c.Missing == 0:
		return f.Rounding
	}
	// Each mean is off by half its last digit at most. Their sizes add up to that of their sum, and twice that of the negative
	// ones. For lower bounds the positive ones serve, which are at most the observed sum and the negative means.
	slack := 4 * c.Negative.lastDigit()
	if a == AcrossSum {
		slack *= float64(sources)
	}
	if c.Missing > 0 {
		slack += 4 * SizeOf(f.Observed).lastDigit()
	}
	r := f.MaybeRounded()
	if c.Rounded { // a tiny mean may have become 0
		r = RoundedOnce
	}
	return r | roundedTwice | Rounding(SizeOf(2*slack))<<slackShift
}
