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
	// Negative is the size of the most negative mean or lower bound, and Positive that of the most positive mean or upper bound.
	// The lesser tells how far they can cancel. Neither grows as readings arrive.
	Negative, Positive Size
}

// Cover widens the sizes for means, or their bounds, from least to greatest.
func (m *Means) Cover(least, greatest float64) {
	m.Negative, m.Positive = max(m.Negative, SizeOf(-least)), max(m.Positive, SizeOf(greatest))
}

// coverSigns is for the totals of means that may have been rounded to 0.
func (m *Means) coverSigns(least, greatest exact.Sum) {
	m.Cover(float64(least.Sign())*math.SmallestNonzeroFloat64, float64(greatest.Sign())*math.SmallestNonzeroFloat64)
}

// Size is the exponent of a float64. It is 0 for none.
type Size uint16

// SizeOf returns that of a number above 0, and otherwise none.
func SizeOf(v float64) Size {
	if v > 0 {
		return max(Size(math.Float64bits(v)>>52), 1)
	}
	return 0
}

// lastDigit returns that of a float64 of the size.
func (s Size) lastDigit() float64 { return math.Float64frombits(uint64(s)<<52) * 0x1p-52 }

// AddMeans comes before complete sources are added to a cell, with the figure that their means make.
func (a Across) AddMeans(c *Cell, figure *exact.Sum, sources int32, m Means) {
	c.Rounded, c.Negative, c.Positive = c.Rounded || m.Rounded, max(c.Negative, m.Negative), max(c.Positive, m.Positive)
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
	sources := min(c.Complete+c.Certain+c.Optional, Countless)
	signs := func(negative, positive bool) (r Rounding) {
		if negative {
			r |= RoundedBelow
		}
		if positive {
			r |= RoundedAbove
		}
		return r
	}
	switch one := a.Picks() || sources == 1; {
	case one && c.Missing > 0: // only the tiniest bound becomes 0
		return f.MaybeRounded() | signs(c.Negative == 1, c.Positive == 1)
	case one && c.Inexact:
		return f.MaybeRounded() | signs(c.Negative > 0, c.Positive > 0)
	case one:
		return 0
	case !c.Rounded && c.Missing == 0:
		return f.Rounding
	}
	// Each mean is off by half its last digit at most. Their sizes add up to that of their sum, and at most twice that of
	// those with one sign.
	slack := 4 * min(c.Negative, c.Positive).lastDigit()
	if a == AcrossSum {
		slack *= float64(sources)
	}
	return signs(c.Negative > 0, c.Positive > 0) | roundedTwice | Rounding(SizeOf(2*slack))<<slackShift
}
