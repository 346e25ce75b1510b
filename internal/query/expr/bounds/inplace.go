package bounds

import "github.com/lacuna-archive/lacuna/model/exact"

// A point is too large for the registers, so copies of it would take most of an operator's time. This file has the usual cases
// of arithmetic on single points, which work in place. Each tells whether it could, and its result may be either operand.

func addInPlace(r, a, b *Point) bool { return r.setArithmetic(a, b, exact.Plus, true, true) }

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
