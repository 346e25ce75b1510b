package level

import (
	"math"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// sides tells whether a figure that is the level of some instant was rounded. It has the range of the lower bounds that
// truly lie below their float64, and that of the upper bounds that lie above.
type sides struct{ below, above extent }

type extent struct {
	any             bool
	least, greatest float64
}

func (e *extent) add(v float64) {
	if !e.any {
		*e = extent{true, v, v}
	}
	e.least, e.greatest = min(e.least, v), max(e.greatest, v)
}

func (e *extent) has(v float64) bool { return e.any && e.least <= v && v <= e.greatest }

func (s *sides) add(f model.Figures) {
	if f.Rounding&model.RoundedBelow != 0 {
		s.below.add(f.Lower)
	}
	if f.Rounding&model.RoundedAbove != 0 {
		s.above.add(f.Upper)
	}
}

func (s *sides) of(f model.Figures) (r model.Rounding) {
	if s.below.has(f.Lower) {
		r |= model.RoundedBelow
	}
	if s.above.has(f.Upper) {
		r |= model.RoundedAbove
	}
	return r
}

// roundedSum returns the bounds of a sum in a step.
func (c *curve) roundedSum(i int) model.Figures {
	of := func(more exact.Sum) exact.Fraction { return exact.Fraction{Sum: c.at(sure, i).Add(more), Per: 1} }
	least := of(c.at(lower, i))
	return (&model.Unrounded{Observed: least, Lower: least, Upper: of(c.at(upper, i))}).Round()
}

// shortBelow returns a size below which the bounds of a sum are all short decimals, and so not rounded.
func (c *curve) shortBelow() float64 {
	if c.across != model.AcrossSum {
		return math.Inf(1)
	}
	places := 0
	for _, k := range [...]column{sure, lower, upper} {
		if !c.has(k) {
			continue
		}
		if !c.columns[k].Plain() {
			return 0
		}
		places = max(places, c.columns[k].Places())
	}
	return 1 << 50 / exact.Power(places)
}

// noteSums notes how some figures of a sum were rounded, in those of the steps from i to j-1 that have them.
func (m *Merger) noteSums(f model.Figures, i, j int) {
	// One step that is rounded settles a side. A short or an infinite bound has none.
	short := m.curve.shortBelow()
	below, above := math.Abs(f.Lower) >= short && !math.IsInf(f.Lower, 0), math.Abs(f.Upper) >= short && !math.IsInf(f.Upper, 0)
	for sums := m.sum(); i < j && (below || above); i++ {
		var sides model.Rounding
		if below && sums[1][i] == f.Lower {
			sides |= model.RoundedBelow
		}
		if above && sums[2][i] == f.Upper {
			sides |= model.RoundedAbove
		}
		if sides != 0 {
			f.Rounding = sides & m.curve.roundedSum(i).Rounding
			below, above = below && f.Rounding&model.RoundedBelow == 0, above && f.Rounding&model.RoundedAbove == 0
			m.sides.add(f)
		}
	}
}
