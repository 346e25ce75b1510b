package model

import (
	"math"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// MeanCell is a [Cell] in a third of the memory, for means that are added up. The zero MeanCell has none.
type MeanCell struct {
	// The first is for complete series, and the others for those that a hole touches.
	sure, observed, lower, upper pair
	complete, holed              int32
	means                        Means
}

// pair is the sum of two floats, which holds nearly every sum of means without rounding.
type pair struct{ high, low float64 }

// plus tells whether the pair can hold the sum.
func (p pair) plus(v float64) (_ pair, ok bool) {
	high, rest := exact.TwoSum(p.high, v)
	low, lost := exact.TwoSum(p.low, rest)
	if lost != 0 {
		return pair{high: high}, math.IsInf(high, 0)
	}
	return pair{high, low}, true
}

func (p pair) with(o pair) (_ pair, ok bool) {
	if p == (pair{}) {
		return o, true
	}
	if p, ok = p.plus(o.high); !ok || o.low == 0 {
		return p, ok
	}
	return p.plus(o.low)
}

func (p pair) addTo(s *exact.Sum) {
	if s.AddBinary(p.high); p.low != 0 {
		*s = s.Add(exact.Binary(p.low))
	}
}

// IsEmpty tells whether it has no series.
func (m *MeanCell) IsEmpty() bool { return m.complete|m.holed == 0 }

// Join adds the series of another, and tells whether it could.
func (m *MeanCell) Join(o *MeanCell) bool {
	sure, a := m.sure.with(o.sure)
	observed, b := m.observed.with(o.observed)
	lower, c := m.lower.with(o.lower)
	upper, d := m.upper.with(o.upper)
	if !a || !b || !c || !d {
		return false
	}
	m.sure, m.observed, m.lower, m.upper, m.complete, m.holed = sure, observed, lower, upper, m.complete+o.complete, m.holed+o.holed
	m.means = Means{
		m.means.Rounded || o.means.Rounded, m.means.Inexact || o.means.Inexact,
		max(m.means.Negative, o.means.Negative), max(m.means.Positive, o.means.Positive),
	}
	return true
}

// AddTo adds the series to a cell. Of its counts, only whether any reading is missing then means anything.
func (m *MeanCell) AddTo(c *Cell) {
	AcrossSum.AddMeans(c, nil, m.complete, m.means)
	if m.complete > 0 {
		m.sure.addTo(&c.Exact)
	}
	if m.holed > 0 {
		m.observed.addTo(&c.Observed)
		m.lower.addTo(&c.Lower)
		m.upper.addTo(&c.Upper)
	}
	c.Complete, c.Seen, c.Certain, c.Missing = c.Complete+m.complete, c.Seen+m.holed, c.Certain+m.holed, c.Missing+int64(m.holed)
}

// Sum returns the figures of the series' sum without their rounding, given the least and the most that others may add. It tells
// whether it could.
func (m *MeanCell) Sum(least, most float64) (_ Figures, ok bool) {
	if m.holed == 0 && m.sure.low == 0 {
		return Figures{Observed: m.sure.high, Lower: m.sure.high + least, Upper: m.sure.high + most}, true
	}
	ok = true
	total := func(holed pair, more float64) float64 {
		sum, joined := m.sure.with(holed)
		sum, added := sum.plus(more)
		ok = ok && joined && added
		return sum.high + sum.low
	}
	f := Figures{Observed: total(m.observed, 0), Lower: total(m.lower, least), Upper: total(m.upper, most)}
	return f, ok
}

// MeanAdder is [Reduction.AddSeries] for means of finite samples, whose totals are whole units of a decimal
// place. Floats hold most such totals and their bounds, so one division gives each mean.
type MeanAdder struct {
	limits Limits
	power  float64
	// least and greatest are the limits in units, if they are such numbers or infinite.
	least, greatest      float64
	wholeLimit, rounding bool
}

// NewMeanAdder returns one for units with so many places. It keeps [Means] only if the figures' rounding is wanted.
func NewMeanAdder(places int, l Limits, rounding bool) MeanAdder {
	a := MeanAdder{limits: l, power: exact.Power(places), rounding: rounding}
	var low, high bool
	a.least, low = exact.Digits(l.Min, a.power)
	a.greatest, high = exact.Digits(l.Max, a.power)
	a.wholeLimit = (low || math.IsInf(l.Min, 0)) && (high || math.IsInf(l.Max, 0))
	return a
}

// wholeFloats is a size below which two whole floats add up without rounding.
const wholeFloats = 1 << 52

// Add adds a series with one or more samples, given their total and how many scrapes are missing. It tells whether it could.
func (a *MeanAdder) Add(m *MeanCell, units, samples, missing int64) bool {
	total, n := float64(units), float64(samples)*a.power
	mean := total / n
	if math.Abs(total) >= wholeFloats || n >= wholeFloats {
		return false
	} else if missing > 0 {
		return a.addHoled(m, total, mean, samples, missing)
	}
	sure, ok := m.sure.plus(mean)
	if !ok {
		return false
	}
	if m.sure, m.complete = sure, m.complete+1; !a.rounding {
		return true
	}
	m.means.Rounded = m.means.Rounded || math.FMA(mean, n, -total) != 0
	if m.means.Cover(mean, mean); m.complete == 1 {
		_, side := exact.WholeQuotient(units, int64(n))
		m.means.Inexact = side != 0
	}
	return true
}

// addHoled follows [Over.Bounds].
func (a *MeanAdder) addHoled(m *MeanCell, total, mean float64, samples, missing int64) bool {
	all, least, greatest := float64(samples+missing)*a.power, a.least*float64(missing), a.greatest*float64(missing)
	fits := func(v float64) bool { return math.Abs(v) < wholeFloats || math.IsInf(v, 0) }
	if !a.wholeLimit || mean < a.limits.Min || mean > a.limits.Max || !fits(least) || !fits(greatest) || all >= wholeFloats {
		return false
	}
	least, greatest = (total+least)/all, (total+greatest)/all
	observed, x := m.observed.plus(mean)
	lower, y := m.lower.plus(least)
	upper, z := m.upper.plus(greatest)
	if !x || !y || !z {
		return false
	}
	if m.observed, m.lower, m.upper, m.holed = observed, lower, upper, m.holed+1; a.rounding {
		m.means.Cover(least, greatest)
	}
	return true
}
