package model

import (
	"math"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// Figures is a result on the stored readings alone, and the bounds of its true value.
type Figures struct {
	Observed, Lower, Upper float64
	Rounding               Rounding
}

// NoFigures stands where there is certainly no result.
var NoFigures = Figures{Observed: math.NaN(), Lower: math.NaN(), Upper: math.NaN()}

// Rounding tells how far the bounds may lie outside those of some [Figures], had nothing been rounded. Whoever subtracts
// one figure from another needs that. Like the figures, it follows from the facts alone.
//
// A bound that is not rounded counts as a reading does, so 0.3 is just that. The bits from slackShift on have the [Size] of
// what both bounds may have lost besides, by terms that cancelled.
type Rounding uint16

const (
	// RoundedBelow allows for the lower bound's last digit, and RoundedAbove for the upper bound's.
	RoundedBelow = Rounding(exact.Below)
	RoundedAbove = Rounding(exact.Above)
	RoundedOnce  = RoundedBelow | RoundedAbove
	// roundedTwice is for figures that are made of rounded means. It allows for two last digits of both bounds, and the
	// others then tell on which sides of 0 those means can lie.
	roundedTwice Rounding = 4

	slackShift = 3
)

// Widest returns bounds that allow for the rounding. Each step keeps order, so they narrow while the figures' own do.
func (f Figures) Widest() (least, most float64) {
	return 0 - f.Rounding.above(-f.Lower, RoundedBelow), f.Rounding.above(f.Upper, RoundedAbove)
}

// underflow is more than all means together can lose by being too small for a float64.
const underflow = 0x1p-1040

func (r Rounding) above(bound float64, side Rounding) float64 {
	up := func(v float64) float64 { return math.Nextafter(v, math.Inf(1)) }
	switch {
	case math.IsInf(bound, 0) || r&(side|roundedTwice) == 0:
		return bound
	case r&roundedTwice == 0:
		return up(bound)
	}
	bound = up(up(bound)) + underflow
	if slack := math.Float64frombits(uint64(r>>slackShift) << 52); slack > 0 {
		bound = up(bound + slack)
	}
	if r&side == 0 {
		return min(bound, 0)
	}
	return bound
}

// MaybeRounded returns the rounding of figures of which nobody knows more. A bound of 0 has no digits to lose.
func (f Figures) MaybeRounded() (r Rounding) {
	if f.Lower != 0 {
		r |= RoundedBelow
	}
	if f.Upper != 0 {
		r |= RoundedAbove
	}
	return r
}

// Unrounded is [Figures] before they are rounded. A fraction whose denominator is 0 stands for no figure.
type Unrounded struct{ Observed, Lower, Upper exact.Fraction }

// Round rounds each figure. A bound may then be infinite on its near side.
func (u *Unrounded) Round() Figures {
	round := func(f exact.Fraction) rounded {
		if f.Per == 0 {
			return rounded{value: math.NaN()}
		}
		return over(f.Sum, f.Per)
	}
	observed := round(u.Observed)
	if u.Lower == u.Observed && u.Upper == u.Observed {
		return figuresOf(observed.value, observed, observed)
	}
	return figuresOf(observed.value, round(u.Lower), round(u.Upper))
}

// rounded is the float64 that is nearest to a number, and where that number lies.
type rounded struct {
	value float64
	side  exact.Side
}

func over(sum exact.Sum, n int64) rounded {
	value, side := sum.Figure(n)
	return rounded{value, side}
}

func (r rounded) negated() rounded { return rounded{0 - r.value, r.side.Opposite()} }

// lesser returns the one that stands for the lesser number.
func lesser(a, b rounded) rounded {
	if b.value < a.value || b.value == a.value && (b.side == exact.Below || a.side == exact.Above) {
		return b
	}
	return a
}

func figuresOf(observed float64, lower, upper rounded) Figures {
	return Figures{observed, lower.value, upper.value, Rounding(lower.side&exact.Below | upper.side&exact.Above)}
}

// final returns the figures as an answer has them. A sum beyond the range of float64 is infinite, but the bound on its
// near side is not. No figure is −0, since which zero an extreme has would depend on the order of its terms.
func (f Figures) final() Figures {
	f.Observed, f.Lower, f.Upper = f.Observed+0, min(f.Lower, math.MaxFloat64)+0, max(f.Upper, -math.MaxFloat64)+0
	return f
}
