package bounds

import "github.com/lacuna-archive/lacuna/model/exact"

// A point is too large for the registers, so copies of it would take most of an operator's time. This file has the usual cases
// of the operators, which work in place.

// Shortcut sets a point to what an [Operator] makes of two that are not absent, and tells whether it could. The result may be
// either operand.
type Shortcut func(result, a, b *Point) bool

// Shortcuts holds those of PromQL's arithmetic that have one, by its spelling.
var Shortcuts = map[string]Shortcut{"+": addInPlace, "-": subtractInPlace, "*": multiplyInPlace, "/": divideInPlace}

func addInPlace(r, a, b *Point) bool      { return r.setArithmetic(a, b, exact.Plus, true, true) }
func subtractInPlace(r, a, b *Point) bool { return r.setArithmetic(a, b, difference, true, false) }

func multiplyInPlace(r, a, b *Point) bool {
	if b.Lower == 1 && b.isPlain() && (a.isPlain() || a.isSlightlyOff()) { // as in a join that only brings labels
		r.setNeeding(a, b)
		return true
	}
	return r.setArithmetic(a, b, exact.Product, b.Lower > 0, a.Lower > 0)
}

func divideInPlace(r, a, b *Point) bool {
	return r.setArithmetic(a, b, exact.Quotient, b.Lower > 0, a.Lower < 0)
}

func difference(a, b float64) (float64, exact.Side) { return exact.Plus(a, -b) }

// Flipped returns the shortcut with its operands swapped. s may be nil.
func (s Shortcut) Flipped() Shortcut {
	if s == nil {
		return nil
	}
	return func(r, a, b *Point) bool { return s(r, b, a) }
}

// setArithmetic is for operands that are one number each, given whether the result rises with each.
func (p *Point) setArithmetic(a, b *Point, f func(x, y float64) (float64, exact.Side), withA, withB bool) bool {
	switch {
	case a.isPlain() && b.isPlain():
		v, side := f(a.Lower, b.Lower)
		if side == 0 || !finite(v) {
			p.setResult(a, b, v, 0, 0)
		} else {
			p.setResult(a, b, v, stepped(v, side&exact.Below), stepped(v, side&exact.Above))
		}
	case a.isSlightlyOff() && b.isSlightlyOff():
		v, least, most := endToEnd(a, b, f, withA, withB)
		p.setResult(a, b, v, least, most)
	default:
		return false
	}
	return true
}

// setResult makes a point the result of two, given its value and its widest bounds.
func (p *Point) setResult(a, b *Point, v, least, most float64) {
	if !(least < most) {
		least, most = 0, 0
	}
	p.Missing, p.Presence = a.Missing+b.Missing, min(a.Presence, b.Presence)
	p.Lower, p.Upper, p.MayBeNaN, p.lost, p.least, p.most = v, v, v != v, least < most, least, most
}

// setNeeding is [Point.Needing].
func (p *Point) setNeeding(a, b *Point) {
	missing, presence := a.Missing+b.Missing, min(a.Presence, b.Presence)
	if p != a {
		*p = *a
	}
	p.Missing, p.Presence = missing, presence
}

// rules tells whether a number stands in the order to another, unless rounding could have a say in that.
func (c Comparison) rules(a, b *Point) (passes, isClear bool) {
	if a.MayBeNaN || b.MayBeNaN || a.Lower != a.Upper || b.Lower != b.Upper {
		return false, false
	}
	switch {
	case a.liesFarBelow(b):
		return c.less, true
	case b.liesFarBelow(a):
		return c.greater, true
	}
	return c.equal, a.Lower == b.Lower && a.isPlain() && b.isPlain()
}

// FilterShortcut is the [Shortcut] of [Comparison.Filter]. It also holds for a filter that takes ties for equal.
func (c Comparison) FilterShortcut(r, a, b *Point) bool {
	passes, isClear := c.rules(a, b)
	if isClear && passes {
		r.setNeeding(a, b)
	} else if isClear {
		*r = Point{}
	}
	return isClear
}

// BoolShortcut is likewise for [Comparison.Bool].
func (c Comparison) BoolShortcut(r, a, b *Point) bool {
	passes, isClear := c.rules(a, b)
	if isClear && passes {
		r.setResult(a, b, 1, 0, 0)
	} else if isClear {
		r.setResult(a, b, 0, 0, 0)
	}
	return isClear
}
