package level

import (
	"math"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// sides tells whether a figure that is the level of some instant was rounded. It has the range of the lower bounds that
// truly lie below their float64, and that of the upper bounds that lie above. Of sure levels it has the others' too.
type sides struct{ below, above, notBelow, notAbove extent }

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

// add takes the level of a step, which may have none if it is open.
func (s *sides) add(f model.Figures, open bool) {
	if f.Rounding&model.RoundedBelow != 0 {
		s.below.add(f.Lower)
	} else if !open {
		s.notBelow.add(f.Lower)
	}
	if f.Rounding&model.RoundedAbove != 0 {
		s.above.add(f.Upper)
	} else if !open {
		s.notAbove.add(f.Upper)
	}
}

func (s *sides) of(f model.Figures, then model.Then) (r model.Rounding) {
	if s.below.has(f.Lower) && (then != model.ThenMax || !s.notBelow.has(f.Lower)) {
		r |= model.RoundedBelow
	}
	if s.above.has(f.Upper) && (then != model.ThenMin || !s.notAbove.has(f.Upper)) {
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
	short := m.curve.shortBelow()
	// The lower bound of a peak is rounded only if all those steps are, and so is the upper one of a floor.
	rounded := func(bound float64, levels []float64, side model.Rounding, all bool) (r model.Rounding) {
		for k := i; k < j && math.Abs(bound) >= short && !math.IsInf(bound, 0); k++ {
			if levels[k] != bound {
				continue
			}
			r = side & m.curve.roundedSum(k).Rounding
			if (r != 0) != all {
				break
			}
		}
		return r
	}
	sums, then := m.sum(), m.share.Then
	f.Rounding = rounded(f.Lower, sums[1], model.RoundedBelow, then == model.ThenMax) |
		rounded(f.Upper, sums[2], model.RoundedAbove, then == model.ThenMin)
	m.sides.add(f, false)
}
