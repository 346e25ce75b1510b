package bounds

import (
	"math"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file has arithmetic that knows what it loses. A bound counts as a reading does: as its short decimal if it has one.
// So 0.1 + 0.2 is 0.3 and 8 / 10 is 0.8, with nothing lost.

func times(a, b Point) Point {
	if a.isPlain() && b.isPlain() {
		return a.Needing(b).near(exact.Product(a.Lower, b.Lower))
	}
	if r, ok := slightlyOff(a, b, exact.Product); ok {
		return r
	}
	return Operator(product).carrying(a, b)
}

func over(a, b Point) Point {
	if a.isPlain() && b.isPlain() {
		return a.Needing(b).near(exact.Quotient(a.Lower, b.Lower))
	}
	if r, ok := slightlyOff(a, b, exact.Quotient); ok {
		return r
	}
	return Operator(quotient).carrying(a, b)
}

// isPlain tells whether a point is one number that has lost nothing, as most are.
func (p Point) isPlain() bool {
	return math.Float64bits(p.Lower) == math.Float64bits(p.Upper) && !p.MayBeNaN && p.lost == 0
}

// near returns the point with one value, which has lost its last digits unless it is exact.
func (p Point) near(v float64, isExact bool) Point {
	p = p.At(v)
	switch {
	case isExact:
		return p
	case isOrdinary(v):
		return p.losingBothWays(math.Abs(v) * fewRoundings)
	}
	return p.losing(lastDigits(v))
}

// isOrdinary tells whether a figure is so far from 0 and from infinity that its last digits are too.
func isOrdinary(v float64) bool { return math.Abs(v) > 0x1p-900 && math.Abs(v) < 0x1p900 }

// slightlyOff is a product or quotient of known figures that have lost little, and alike on both sides. The shares that they have lost add up.
func slightlyOff(a, b Point, f func(x, y float64) (float64, bool)) (_ Point, ok bool) {
	const little = 0x1p-20
	if a.Lower != a.Upper || b.Lower != b.Upper || a.MayBeNaN || b.MayBeNaN || !a.lost.isEven() || !b.lost.isEven() {
		return Point{}, false
	}
	v, _ := f(a.Lower, b.Lower)
	share := a.lostBelow()/math.Abs(a.Lower) + b.lostBelow()/math.Abs(b.Lower) + fewRoundings
	return a.Needing(b).At(v).losingBothWays(math.Abs(v) * share * (1 + 4*little)), share < little && isOrdinary(v)
}

func product(a, b Point) Point  { return Mul(a, b).scaled(a, b, exact.Product) }
func quotient(a, b Point) Point { return Div(a, b).scaled(a, b, exact.Quotient) }

// carrying is passingOn for an operator.
func (op Operator) carrying(a, b Point) Point {
	if a.lost|b.lost == 0 {
		return op(a, b)
	}
	return op(a, b).reaching(op(a.widest(), b.widest()))
}

// plus is [Add] for points that may have lost something, or lose something by it.
func plus(a, b Point) Point {
	if a.isPlain() && b.isPlain() {
		v, side := exact.Plus(a.Lower, b.Lower)
		return a.Needing(b).At(v).Rounded(model.Rounding(side))
	}
	r := Add(a, b)
	var below, above exact.Side
	if finite(r.Lower) {
		r.Lower, below = exact.Plus(a.Lower, b.Lower)
	}
	if a.Known() && b.Known() {
		r.Upper, above = r.Lower, below
	} else if finite(r.Upper) {
		r.Upper, above = exact.Plus(a.Upper, b.Upper)
	}
	if a.lost|b.lost != 0 {
		r = r.losing(
			fromDecimal(r.Lower, addUp(fromDecimal(a.Lower, a.lostBelow()), fromDecimal(b.Lower, b.lostBelow()))),
			fromDecimal(r.Upper, addUp(fromDecimal(a.Upper, a.lostAbove()), fromDecimal(b.Upper, b.lostAbove()))),
		)
	}
	return r.Rounded(model.Rounding(below&exact.Below | above&exact.Above))
}

// fromDecimal makes a loss that is measured from a bound's float64 hold from its short decimal too, or the other way round.
func fromDecimal(bound, lost float64) float64 {
	if lost == 0 || exact.IsBinary(bound) {
		return lost
	}
	return addUp(lost, math.Abs(bound)*0x1p-53)
}

func minus(a, b Point) Point { return plus(a, Neg(b)) }

// scaled corrects the finite bounds of the plain product or quotient of a and b.
func (p Point) scaled(a, b Point, f func(x, y float64) (float64, bool)) Point {
	corner := func(x, y float64) (v, below, above float64) {
		v, isExact := f(x, y)
		if !isExact {
			below, above = lastDigits(v)
		}
		return v, below, above
	}
	if a.Known() && b.Known() {
		return p.near(f(a.Lower, b.Lower))
	}
	lower, upper, least, most := inf, -inf, inf, -inf
	for _, x := range [2]float64{a.Lower, a.Upper} {
		for i, y := range [2]float64{b.Lower, b.Upper} {
			if i > 0 && b.Known() {
				break
			}
			v, below, above := corner(x, y)
			if v != v {
				v = math.Copysign(0, x) * math.Copysign(1, y)
			}
			lower, upper, least, most = min(lower, v), max(upper, v), min(least, v-below), max(most, v+above)
		}
	}
	if finite(p.Lower) {
		p.Lower = lower
	}
	if finite(p.Upper) {
		p.Upper = upper
	}
	return p.losing(p.Lower-least, most-p.Upper)
}

// fewRoundings is the share of itself by which several roundings can move a figure.
const fewRoundings = 0x1p-50

// lastDigits returns what a figure may have lost by a few roundings. They never change its sign.
func lastDigits(v float64) (below, above float64) {
	if !finite(v) {
		return 0, 0
	}
	outwards := math.Abs(v)*fewRoundings + math.SmallestNonzeroFloat64
	inwards := min(outwards, math.Abs(v))
	if math.Signbit(v) {
		return outwards, inwards
	}
	return inwards, outwards
}

// isRound tells whether a figure is whole, or a small multiple of 1/1024. Floats add such figures without rounding.
func isRound(v float64) bool {
	size := math.Abs(v)
	return size < 0x1p23 && size*1024 == math.Trunc(size*1024) || size < 0x1p50 && size == math.Trunc(size) || !finite(size)
}

func (p Point) isRound() bool { return isRound(p.Lower) && isRound(p.Upper) }

// approximate gives the result of a function such as sqrt the loss of its last digits. A round result of round operands has none.
func (p Point) approximate(ofRound bool) Point {
	below, _ := lastDigits(p.Lower)
	_, above := lastDigits(p.Upper)
	if p.Lower == 0 || ofRound && isRound(p.Lower) {
		below = 0
	}
	if ofRound && isRound(p.Upper) {
		above = 0
	}
	return p.losingMore(below, above)
}

// binary returns a point whose bounds, as plain floats, contain the decimals that p's count as.
func (p Point) binary() Point {
	if !exact.IsBinary(p.Lower) {
		p.Lower = math.Nextafter(p.Lower, -inf)
	}
	if !exact.IsBinary(p.Upper) {
		p.Upper = math.Nextafter(p.Upper, inf)
	}
	return p
}

// reaching returns the point with losses that reach as far as another's bounds and losses do.
func (p Point) reaching(wide Point) Point {
	wide = wide.widest()
	return p.losing(addUp(p.Lower, -wide.Lower), addUp(wide.Upper, -p.Upper))
}

// function is an operator or a function, which ignores the operands that it does not take.
type function = func(a, b, c Point) Point

// Carrying makes the operator or function of some name allow for its own rounding, and for what its operands have lost.
func Carrying(name string, f function) function {
	switch name {
	case "abs":
		return passingOn(f)
	case "clamp", "clamp_min", "clamp_max":
		return clamping(f)
	case "ceil", "floor", "sgn":
		return stepping(f, func(a, b, c Point) Point { return f(a.widest(), b, c) })
	case "round":
		return stepping(f, trulyRounded)
	case "minute", "hour", "day_of_week", "day_of_month", "day_of_year", "month", "year", "days_in_month":
		return stepping(f, func(a, b, c Point) Point { return f(truncated(a), b, c) })
	case "sin", "cos", "tan", "atan2", "^":
		return smooth(f, atEnds(f))
	}
	return smooth(f, f)
}

func carrying(name string, op Operator) Operator {
	f := Carrying(name, func(a, b, _ Point) Point { return op(a, b) })
	return func(a, b Point) Point { return f(a, b, Point{}) }
}

// passingOn is for a function that is exact, or that tells what it loses.
func passingOn(f function) function {
	return func(a, b, c Point) Point {
		r := f(a, b, c)
		if a.lost|b.lost|c.lost == 0 {
			return r
		}
		return r.reaching(f(a.widest(), b.widest(), c.widest()))
	}
}

func clamping(f function) function {
	clamp := passingOn(f)
	return func(a, b, c Point) Point {
		r := clamp(a, b, c)
		if r.lost == 0 {
			return r
		}
		limits := f(a.within(-inf, inf, false), b.widest(), c.widest())
		return r.confined(limits.Lower, limits.Upper)
	}
}

// stepping is for a function that jumps, given all that it may truly be. Beside a jump it has no one value.
func stepping(f, truly function) function {
	return func(a, b, c Point) Point {
		r, wide := f(a, b, c), truly(a, b, c)
		if wide.Lower < r.Lower || wide.Upper > r.Upper {
			return r.within(min(r.Lower, wide.Lower), max(r.Upper, wide.Upper), r.MayBeNaN)
		}
		return r
	}
}

var floor, trunc = monotone(math.Floor, -inf, inf), monotone(math.Trunc, -inf, inf)

func truncated(p Point) Point { return trunc(p.widest()) }

// trulyRounded is [Round] for every multiple that may be the nearest.
func trulyRounded(p, multiple, _ Point) Point {
	count := floor(plus(over(p, multiple), Exactly(0.5)).widest())
	if !(count.magnitude() < 1/tolerance) { // the steps are finer than the tolerance
		return Round(p.Outer(), multiple)
	}
	return Div(count, Div(Exactly(1), multiple))
}

// remainder is a % b. Between its jumps it is a difference.
func remainder(a, b Point) Point {
	r := mod(a, b)
	if !r.Known() || r.onlyNaN() {
		return r.reaching(mod(a.widest(), b.widest()))
	}
	if a.lost|b.lost == 0 && exact.IsBinary(a.Lower) && exact.IsBinary(b.Lower) {
		return r
	}
	switch count := truncated(over(a, b)); {
	case count.Lower != count.Upper:
		a = a.widest()
		return mod(a.within(min(a.Lower, 0), max(a.Upper, minusZero), false), b.widest())
	case count.Lower == 0:
		return a.Needing(b)
	default:
		return minus(a, times(Exactly(count.Lower), b))
	}
}

// smooth is for a function that floats only approximate, given its bounds for operands that are all but known.
func smooth(f, near function) function {
	return func(a, b, c Point) Point {
		r := f(a, b, c)
		if a.lost|b.lost == 0 && a.isRound() && b.isRound() {
			return r.approximate(true)
		}
		if a.Known() && b.Known() {
			return r.reaching(near(a.widest().binary(), b.widest().binary(), c).approximate(false))
		}
		return r.reaching(f(a.widest().binary(), b.widest().binary(), c).approximate(false))
	}
}

// atEnds is for a function whose bounds are far apart for any operand that is not known. If it is nearly the same at the ends
// of narrow operands, it has no jump and no more than a flat peak between them.
func atEnds(f function) function {
	const narrow = 1e-8 // whose square is less than a last digit
	return func(a, b, c Point) Point {
		var all Point
		for _, x := range [2]float64{a.Lower, a.Upper} {
			for _, y := range [2]float64{b.Lower, b.Upper} {
				all = either(all, f(Exactly(x), Exactly(y), c))
			}
		}
		if a.Upper-a.Lower < narrow && b.Upper-b.Lower < narrow && !a.holdsZero() && all.Upper-all.Lower < 1 && !all.MayBeNaN {
			return all
		}
		return f(a, b, c)
	}
}
