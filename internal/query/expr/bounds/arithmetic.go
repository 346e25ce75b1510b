package bounds

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file has arithmetic that knows what it loses. A bound counts as a reading does: as its short decimal if it has one.
// So 0.1 + 0.2 is 0.3 and 8 / 10 is 0.8, with nothing lost.
//
// It loses as little as it can: the widest bounds of a result are those of its operands, combined and rounded outwards.
// So they only narrow while the operands' do, and a ruling lasts.

func times(a, b Point) Point {
	if multiplyInPlace(&a, &a, &b) {
		return a
	}
	return Operator(product).carrying(a, b)
}

func over(a, b Point) Point {
	if divideInPlace(&a, &a, &b) {
		return a
	}
	return Operator(quotient).carrying(a, b)
}

// isPlain tells whether a point is one number that has lost nothing, as most are.
func (p *Point) isPlain() bool {
	return math.Float64bits(p.Lower) == math.Float64bits(p.Upper) && !p.MayBeNaN && !p.lost
}

// near returns the point with one value, beside which the true one lies.
func (p Point) near(v float64, side exact.Side) Point { return p.plainResult(&sure, v, side) }

// setNear makes an absent point a certain one with a finite value, beside which the true one lies.
func (p *Point) setNear(v float64, side exact.Side) {
	p.Lower, p.Upper, p.Presence = v, v, Certain
	if side != 0 {
		p.lost, p.least, p.most = true, stepped(v, side&exact.Below), stepped(v, side&exact.Above)
	}
}

var sure = Exactly(0)

// plainResult is [Point.near] for a result of two points.
func (p *Point) plainResult(q *Point, v float64, side exact.Side) Point {
	if side == 0 || !finite(v) {
		return p.result(q, v, v, v)
	}
	return p.result(q, v, stepped(v, side&exact.Below), stepped(v, side&exact.Above))
}

// result returns that of two points, given its value and its widest bounds. A point is too large for the registers, so this makes it at once.
func (p *Point) result(q *Point, v, least, most float64) Point {
	if !(least < most) {
		least, most = 0, 0
	}
	return Point{v, v, p.Missing + q.Missing, Flags{min(p.Presence, q.Presence), v != v, least < most}, least, most}
}

// stepped returns the next float64 to one side of a number, or to none.
func stepped(v float64, side exact.Side) float64 {
	up := uint64(side/exact.Above) - uint64(side&exact.Below)
	if v == 0 && side != 0 {
		return float64(int64(up)) * math.SmallestNonzeroFloat64
	}
	word := math.Float64bits(v)
	return math.Float64frombits(word + up*(1-word>>63<<1))
}

// isSlightlyOff tells whether a point is one number whose sign is sure, and that no operator can make infinite.
func (p *Point) isSlightlyOff() bool {
	size := math.Abs(p.Lower)
	return p.Lower == p.Upper && !p.MayBeNaN && size < 0x1p500 && size > 0x1p-500 && p.most-p.least < size/2
}

// endToEnd is a short way to [Operator.carrying] for such points, given whether the result rises with each.
func endToEnd(a, b *Point, f func(x, y float64) (float64, exact.Side), withA, withB bool) (v, least, most float64) {
	a0, a1 := a.ends(withA)
	b0, b1 := b.ends(withB)
	v, side := f(a.Lower, b.Lower)
	least, below, most, above := v, side, v, side
	if a0 != a.Lower || b0 != b.Lower {
		least, below = f(a0, b0)
	}
	if a1 != a.Lower || b1 != b.Lower {
		most, above = f(a1, b1)
	}
	return v, stepped(least, below&exact.Below), stepped(most, above&exact.Above)
}

// ends returns the widest bounds of a finite point, in rising order or not.
func (p *Point) ends(rising bool) (first, last float64) {
	first, last = p.widestBounds()
	if rising {
		return first, last
	}
	return last, first
}

func product(a, b Point) Point {
	if a.isOrdinaryRange() && b.isOrdinaryRange() {
		return a.Needing(b).fromEnds(exact.Product, b.Lower, b.Upper)
	}
	return Mul(a, b).scaled(a, b, exact.Product)
}

func quotient(a, b Point) Point {
	if a.isOrdinaryRange() && b.isOrdinaryRange() {
		return a.Needing(b).fromEnds(exact.Quotient, b.Upper, b.Lower)
	}
	return Div(a, b).scaled(a, b, exact.Quotient)
}

// isOrdinaryRange tells whether a point is a number above 0, with which no product or quotient of its like overflows or underflows.
func (p *Point) isOrdinaryRange() bool { return p.Lower > 0x1p-500 && p.Upper < 0x1p500 && !p.MayBeNaN }

// fromEnds is [Point.scaled] for such points, given the other operand for the lower bound and for the upper one.
func (p Point) fromEnds(f func(x, y float64) (float64, exact.Side), forLower, forUpper float64) Point {
	lower, below := f(p.Lower, forLower)
	upper, above := f(p.Upper, forUpper)
	return p.within(lower, upper, false).between(stepped(lower, below&exact.Below), stepped(upper, above&exact.Above))
}

// carrying is passingOn for an operator.
func (op Operator) carrying(a, b Point) Point {
	if !a.lost && !b.lost {
		return op(a, b)
	}
	return op(a, b).reaching(op(a.widest(), b.widest()))
}

// plus is [Add] for points that may have lost something, or lose something by it.
func plus(a, b Point) Point {
	if addInPlace(&a, &a, &b) {
		return a
	}
	return Operator(addition).carrying(a, b)
}

func addition(a, b Point) Point {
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
	return r.Rounded(model.Rounding(below&exact.Below | above&exact.Above))
}

func minus(a, b Point) Point { return plus(a, Neg(b)) }

// scaled corrects the finite bounds of the plain product or quotient of a and b.
func (p Point) scaled(a, b Point, f func(x, y float64) (float64, exact.Side)) Point {
	if a.Known() && b.Known() {
		return p.near(f(a.Lower, b.Lower))
	}
	lower, upper := inf, -inf
	var below, above exact.Side
	for i, x := range [2]float64{a.Lower, a.Upper} {
		for j, y := range [2]float64{b.Lower, b.Upper} {
			if i > 0 && a.Known() || j > 0 && b.Known() {
				break
			}
			v, side := f(x, y)
			if v != v {
				v = math.Copysign(0, x) * math.Copysign(1, y)
			}
			if v < lower || v == lower && side == exact.Below {
				below = side
			}
			if v > upper || v == upper && side == exact.Above {
				above = side
			}
			lower, upper = min(lower, v), max(upper, v)
		}
	}
	if finite(p.Lower) {
		p.Lower = lower
	}
	if finite(p.Upper) {
		p.Upper = upper
	}
	return p.Rounded(model.Rounding(below&exact.Below | above&exact.Above))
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

// approximate gives a result the loss of its last digits.
func (p Point) approximate() Point {
	below, _ := lastDigits(p.Lower)
	_, above := lastDigits(p.Upper)
	return p.losingMore(below, above)
}

// reaching returns the point with losses that reach as far as another's bounds and losses do.
func (p Point) reaching(wide Point) Point {
	return p.between(wide.widestBounds())
}

// function is an operator or a function, which ignores the operands that it does not take.
type function = func(a, b, c Point) Point

// Carrying makes the operator or function of some name allow for its own rounding, and for what its operands have lost.
func Carrying(name string, f function) function {
	switch name {
	case "abs", "clamp", "clamp_min", "clamp_max":
		return passingOn(f)
	case "ceil", "floor", "sgn":
		return stepping(f, func(a, b, c Point) Point { return f(a.widest(), b, c) })
	case "round":
		return stepping(f, trulyRounded)
	case "sin", "cos", "tan", "atan2", "^":
		return smooth(name, f, atEnds(f))
	}
	if Jumps(name) { // a function of the calendar
		return stepping(f, func(a, b, c Point) Point { return f(truncated(a), b, c) })
	}
	return smooth(name, f, f)
}

// Jumps tells whether [Carrying] gives a function bounds in place of a value where rounding could decide it.
func Jumps(name string) bool {
	return slices.Contains([]string{
		"ceil", "floor", "sgn", "round", "minute", "hour", "day_of_week", "day_of_month", "day_of_year", "month", "year", "days_in_month",
	}, name)
}

func carrying(name string, op Operator) Operator {
	f := Carrying(name, func(a, b, _ Point) Point { return op(a, b) })
	return func(a, b Point) Point { return f(a, b, Point{}) }
}

// passingOn is for a function that is exact, or that tells what it loses.
func passingOn(f function) function {
	return func(a, b, c Point) Point {
		r := f(a, b, c)
		if !a.lost && !b.lost && !c.lost {
			return r
		}
		return r.reaching(f(a.widest(), b.widest(), c.widest()))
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
	if !a.lost && !b.lost && exact.IsBinary(a.Lower) && exact.IsBinary(b.Lower) {
		return r
	}
	switch count := truncated(over(a, b)); {
	case count.Lower != count.Upper:
		a = a.widest()
		wide := mod(a.within(min(a.Lower, 0), max(a.Upper, minusZero), false), b.widest())
		return r.within(wide.Lower, wide.Upper, false)
	case count.Lower == 0:
		return a.Needing(b)
	default:
		return minus(a, times(Exactly(count.Lower), b))
	}
}
