package model

import (
	"math"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// UnitAdder is [Reduction.AddSeries] for sums and means of finite samples, whose totals are whole units of a decimal
// place. Floats hold most such totals and their bounds, so one division gives each mean.
type UnitAdder struct {
	Reduction
	places int
	limits Limits
	power  float64
	// least and greatest are the limits in units, if they are such numbers or infinite.
	least, greatest   float64
	means, wholeLimit bool
}

// UnitAdder returns one for units with so many places.
func (r Reduction) UnitAdder(places int, l Limits) UnitAdder {
	a := UnitAdder{Reduction: r, places: places, limits: l, power: exact.Power(places), means: r.Over == OverAvg && r.Across.Sums()}
	var low, high bool
	a.least, low = exact.Digits(l.Min, a.power)
	a.greatest, high = exact.Digits(l.Max, a.power)
	a.wholeLimit = (low || math.IsInf(l.Min, 0)) && (high || math.IsInf(l.Max, 0))
	return a
}

// wholeFloats is a size below which two whole floats add up without rounding.
const wholeFloats = 1 << 52

// Add adds a series with one or more samples, given their total and how many scrapes are missing.
func (a *UnitAdder) Add(c *Cell, units, samples, missing int64) {
	total, n := float64(units), float64(samples)*a.power
	switch {
	case a.Over == OverSum && missing == 0:
		a.Across.AddComplete(c, exact.Decimal(units, a.places), samples, 1)
		return
	case !a.means || math.Abs(total) >= wholeFloats || n >= wholeFloats:
	case missing > 0:
		if a.addHoled(c, total, samples, missing) {
			return
		}
	case c.Complete > 0 || exact.IsBinary(total/n): // an only mean that counts as a decimal is looked at more closely
		mean := total / n
		rounded := math.FMA(mean, n, -total) != 0
		c.Rounded, c.Inexact = c.Rounded || rounded, rounded && c.Complete == 0
		c.Cover(mean, mean)
		c.Stored, c.Complete = c.Stored+samples, c.Complete+1
		c.Exact.AddBinary(mean)
		return
	}
	a.AddSeries(c, &SeriesBucket{Known: samples, Value: exact.Decimal(units, a.places), Missing: missing}, a.limits)
}

// addHoled follows [Over.Bounds], and tells whether it could.
func (a *UnitAdder) addHoled(c *Cell, total float64, samples, missing int64) bool {
	mean, all := total/(float64(samples)*a.power), float64(samples+missing)*a.power
	least, greatest := a.least*float64(missing), a.greatest*float64(missing)
	fits := func(v float64) bool { return math.Abs(v) < wholeFloats || math.IsInf(v, 0) }
	if !a.wholeLimit || mean < a.limits.Min || mean > a.limits.Max || !fits(least) || !fits(greatest) || all >= wholeFloats {
		return false
	}
	c.Stored, c.Missing, c.Seen, c.Certain = c.Stored+samples, c.Missing+missing, c.Seen+1, c.Certain+1
	lower, upper := (total+least)/all, (total+greatest)/all
	c.Cover(lower, upper)
	c.Observed.AddBinary(mean)
	c.Lower.AddBinary(lower)
	c.Upper.AddBinary(upper)
	return true
}
