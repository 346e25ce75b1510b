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
	// roundedTwice makes two last digits of each. It is for figures that are made of rounded means.
	roundedTwice Rounding = 4

	slackShift = 3
)

// Lost returns how far the bounds may lie below and above the figures' own.
func (f Figures) Lost() (below, above float64) {
	digits := 1.0
	if f.Rounding&roundedTwice != 0 {
		digits = 2
	}
	if f.Rounding&RoundedBelow != 0 && !math.IsInf(f.Lower, 0) {
		below = digits * (f.Lower - math.Nextafter(f.Lower, math.Inf(-1)))
	}
	if f.Rounding&RoundedAbove != 0 && !math.IsInf(f.Upper, 0) {
		above = digits * (math.Nextafter(f.Upper, math.Inf(1)) - f.Upper)
	}
	slack := math.Float64frombits(uint64(f.Rounding>>slackShift) << 52)
	return below + slack, above + slack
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
