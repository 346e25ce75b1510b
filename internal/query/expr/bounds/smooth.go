package bounds

import (
	"math"
	"math/big"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file has the functions that floats only approximate. Each gives, but for its last digits, the true result of operands
// that are off in theirs. So that of operands a little further out is a bound. A result loses nothing only if that is proved.

// smooth is for such a function, given its bounds for operands that are all but known.
func smooth(name string, f, near function) function {
	isPeriodic := name == "sin" || name == "cos" || name == "tan"
	return func(a, b, c Point) Point {
		r, of := f(a, b, c), f
		if a.Known() && b.Known() {
			if of = near; !a.lost && !b.lost && isJust(name, a.Lower, b.Lower, r.Lower) {
				return r
			}
		}
		x := a.nudged()
		if isPeriodic && a.isPlain() && exact.IsBinary(a.Lower) { // whose whole turns are taken off exactly
			x = a
		}
		wide := of(x, b.nudgedUnlessWhole(), c).approximate().widest()
		if math.Ceil(wide.Lower*1024) <= wide.Upper*1024 { // wider operands may have given that round figure as exact
			for _, a := range [...]Point{a.roundedOutwards(), a.within(-inf, inf, false)} {
				lower, upper := provenBounds(name, f, a, b.roundedOutwards())
				wide.Lower, wide.Upper = max(wide.Lower, lower), min(wide.Upper, upper)
			}
		}
		return r.reaching(wide)
	}
}

// nudged returns the point with bounds that lie a few last digits beyond its widest.
func (p Point) nudged() Point {
	p = p.widest()
	wide := p.approximate().widest()
	if p.Lower != 0 {
		p.Lower = wide.Lower
	}
	if p.Upper != 0 {
		p.Upper = wide.Upper
	}
	return p
}

// nudgedUnlessWhole is for an exponent.
func (p Point) nudgedUnlessWhole() Point {
	if p.isPlain() && p.Lower == math.Trunc(p.Lower) {
		return p
	}
	return p.nudged()
}

// provenBounds returns those of a function's result that rest on no rounding. The others are infinite.
func provenBounds(name string, f function, a, b Point) (lower, upper float64) {
	r := f(a, b, Point{})
	if lower = r.Lower; !isRound(lower) {
		lower = -inf
	}
	if upper = r.Upper; !isRound(upper) {
		upper = inf
	}
	for _, x := range [...]float64{a.Lower, a.Upper} {
		for _, y := range [...]float64{b.Lower, b.Upper} {
			v := f(Exactly(x), Exactly(y), Point{}).Lower
			if isRound(v) && isJust(name, x, y, v) {
				continue
			}
			if v == r.Lower {
				lower = -inf
			}
			if v == r.Upper {
				upper = inf
			}
		}
	}
	return lower, upper
}

// isJust tells whether a function's true result is just what floats give. Most have no rational result but 0 or 1, of 0 or 1.
func isJust(name string, x, y, result float64) bool {
	switch {
	case !finite(x) || !finite(y) || !finite(result):
		return isRound(result)
	case !isRound(x) || !isRound(y) || !isRound(result): // [smooth] keeps the results of nearby operands only from passing these
		return false
	case name == "sqrt":
		square, side := exact.Product(result, result)
		return square == x && side == 0
	case name == "^":
		return isPower(x, y, result)
	case name == "log2":
		return isPower(2, result, x)
	case name == "log10":
		return isPower(10, result, x)
	}
	return (x == 0 || x == 1) && (result == 0 || result == 1)
}

// isPower tells whether base ^ exponent is just some figure that is close to it.
func isPower(base, exponent, power float64) bool {
	if exponent == 0 || base == 0 || math.Abs(base) == 1 {
		return exponent != 0 || power == 1
	}
	if exponent == 2 { // by far the most common
		square, side := exact.Product(base, base)
		return square == power && side == 0
	}
	const mostFactors = 1100 // of 2 in any float64
	e := rational(exponent)
	if e.Num().CmpAbs(big.NewInt(mostFactors)) > 0 {
		return false
	}
	raised := func(v float64, n *big.Int) *big.Rat {
		r, size := rational(v), new(big.Int).Abs(n)
		if n.Sign() < 0 {
			r.Inv(r)
		}
		return r.SetFrac(new(big.Int).Exp(r.Num(), size, nil), new(big.Int).Exp(r.Denom(), size, nil))
	}
	return raised(base, e.Num()).Cmp(raised(power, e.Denom())) == 0
}

// rational returns what a finite figure counts as.
func rational(v float64) *big.Rat {
	digits, power := exact.Ratio(v)
	r := new(big.Rat).SetFloat64(digits)
	return r.Quo(r, new(big.Rat).SetFloat64(power))
}

// roundedOutwards returns the point with the nearest round bounds that allow for all that it has lost.
func (p Point) roundedOutwards() Point {
	down := func(v float64) float64 {
		if math.Abs(v) < 0x1p23 {
			return math.Floor(v*1024) / 1024
		}
		return math.Floor(v)
	}
	p = p.widest()
	p.Lower, p.Upper = down(p.Lower), -down(-p.Upper)
	return p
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
