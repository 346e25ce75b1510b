package bounds

import "math"

// Operator combines two points. The result is there if both are.
type Operator func(a, b Point) Point

// Operators holds PromQL's arithmetic, by its spelling.
var Operators = map[string]Operator{
	"+": plus, "-": minus, "*": times, "/": over,
	"%": remainder, "^": carrying("^", pow), "atan2": carrying("atan2", atan2),
}

// Add is a + b.
func Add(a, b Point) Point {
	r := a.Needing(b)
	if a.Known() && b.Known() || a.onlyNaN() || b.onlyNaN() {
		return r.At(a.Lower + b.Lower)
	}
	opposed := a.Upper == inf && b.Lower == -inf || a.Lower == -inf && b.Upper == inf
	return r.within(a.Lower+b.Lower, a.Upper+b.Upper, a.MayBeNaN || b.MayBeNaN || opposed)
}

// Neg is −p.
func Neg(p Point) Point {
	p.Lower, p.Upper, p.least, p.most = -p.Upper, -p.Lower, -p.most, -p.least
	return p
}

// Sub is a − b.
func Sub(a, b Point) Point { return Add(a, Neg(b)) }

// Mul is a × b.
func Mul(a, b Point) Point {
	r := a.Needing(b)
	if a.Known() && b.Known() || a.onlyNaN() || b.onlyNaN() {
		return r.At(a.Lower * b.Lower)
	}
	r = r.corners(a, b, func(x, y float64) float64 { return x * y })
	r.MayBeNaN = r.MayBeNaN || a.holdsZero() && b.isInfinite() || a.isInfinite() && b.holdsZero()
	return r
}

// Div is a / b.
func Div(a, b Point) Point {
	r := a.Needing(b)
	if a.Known() && b.Known() || a.onlyNaN() || b.onlyNaN() {
		return r.At(a.Lower / b.Lower)
	}
	r = r.corners(a, b, func(x, y float64) float64 { return x / y })
	if math.Signbit(b.Lower) != math.Signbit(b.Upper) {
		r.Lower, r.Upper = -inf, inf
	}
	r.MayBeNaN = r.MayBeNaN || a.holdsZero() && b.holdsZero() || a.isInfinite() && b.isInfinite()
	return r
}

// corners bounds a product or a quotient by its values at the ends of a and b. Where one of those is NaN,
// the values next to it lie between the other ends' and a zero of its sign.
func (p Point) corners(a, b Point, f func(x, y float64) float64) Point {
	lower, upper := inf, -inf
	for _, x := range [2]float64{a.Lower, a.Upper} {
		for _, y := range [2]float64{b.Lower, b.Upper} {
			v := f(x, y)
			if v != v {
				v = math.Copysign(0, x) * math.Copysign(1, y)
			}
			lower, upper = min(lower, v), max(upper, v)
		}
	}
	return p.within(lower, upper, a.MayBeNaN || b.MayBeNaN)
}

// Share is part / (part + rest). Div would let the part be least above the line and greatest below it, and so
// allow a share of over 1.
func Share(part, rest Point) Point { return Operator(share).carrying(part, rest) }

func share(part, rest Point) Point {
	r := over(part, plus(part, rest))
	if r.Known() || math.Signbit(part.Lower) || !(rest.Lower >= 0) || math.IsInf(part.Lower+rest.Lower, 0) {
		return r
	}
	at := func(part, rest float64) float64 { return over(Exactly(part), plus(Exactly(part), Exactly(rest))).Lower }
	// Here the part is named once, so the rounding keeps order.
	wide := r.within(1/(1+rest.Upper/part.Lower), 1/(1+rest.Lower/part.Upper), false).withRoom().widest()
	least, most := r.widestBounds()
	if v := at(part.Lower, rest.Upper); v > r.Lower {
		r.Lower = v
	}
	if v := at(part.Upper, rest.Lower); part.Upper+rest.Lower < inf && v < r.Upper {
		r.Upper = v
	}
	r.Lower, r.Upper = min(r.Lower, r.Upper, 1), min(r.Upper, 1)
	return r.between(max(least, wide.Lower), min(most, max(wide.Upper, 0x1p-1000), 1))
}

func mod(a, b Point) Point {
	r := a.Needing(b)
	if a.Known() && b.Known() || a.onlyNaN() || b.onlyNaN() {
		return r.At(math.Mod(a.Lower, b.Lower))
	}
	// A remainder has the sign of a, and is smaller than b.
	lower, upper := max(min(a.Lower, 0), -b.magnitude()), min(max(a.Upper, minusZero), b.magnitude())
	return r.within(lower, upper, a.MayBeNaN || b.MayBeNaN || a.isInfinite() || b.holdsZero())
}

func pow(a, b Point) Point {
	r := a.Needing(b)
	whole := b.Known() && b.Lower == math.Trunc(b.Lower) && !b.isInfinite()
	switch {
	case a.Known() && b.Known():
		return r.At(math.Pow(a.Lower, b.Lower))
	case a.MayBeNaN || b.MayBeNaN: // NaN ^ 0 and 1 ^ NaN are numbers
		return r.unknown()
	case whole && math.Mod(b.Lower, 2) == 0:
		return r.corners(abs(a), b, math.Pow)
	case whole && (b.Lower > 0 || math.Signbit(a.Upper)) || !math.Signbit(a.Lower):
		return r.corners(a, b, math.Pow)
	}
	return r.unknown()
}

func atan2(a, b Point) Point {
	r := a.Needing(b)
	if a.Known() && b.Known() {
		return r.At(math.Atan2(a.Lower, b.Lower))
	}
	return r.within(-math.Pi, math.Pi, a.MayBeNaN || b.MayBeNaN)
}

// Comparison says which of three orders pass.
type Comparison struct{ less, equal, greater bool }

// Comparisons holds PromQL's, by their spelling.
var Comparisons = map[string]Comparison{
	"<": {less: true}, "<=": {less: true, equal: true}, "==": {equal: true},
	">": {greater: true}, ">=": {greater: true, equal: true}, "!=": {less: true, greater: true},
}

// Flipped returns the comparison with its sides swapped.
func (c Comparison) Flipped() Comparison { return Comparison{c.greater, c.equal, c.less} }

// AsksAbove reports whether the comparison is > or >=.
func (c Comparison) AsksAbove() bool { return c.greater && !c.less }

// Passes tells whether a stands in that order to b, if both are there. NaN passes != and nothing else.
func (c Comparison) Passes(a, b Point) Presence { return c.passes(c.InDoubt(a, b)) }

// InDoubt returns the points with bounds that allow for all that they have lost, if that could change the ruling.
func (c Comparison) InDoubt(a, b Point) (_, _ Point) {
	if !a.lost && !b.lost || c.passes(a.widest(), b.widest()) == c.passes(a, b) {
		return a, b
	}
	return a.widest(), b.widest()
}

func (c Comparison) passes(a, b Point) Presence {
	less, greater, equal := a.Lower < b.Upper, a.Upper > b.Lower, a.Lower <= b.Upper && b.Lower <= a.Upper
	isNaN, nanPasses := a.MayBeNaN || b.MayBeNaN, c.less && c.greater
	passes := less && c.less || equal && c.equal || greater && c.greater || isNaN && nanPasses
	fails := less && !c.less || equal && !c.equal || greater && !c.greater || isNaN && !nanPasses
	return presenceOf(passes, !fails)
}

// Filter is the comparison without bool. Its bounds are narrowed to what can pass, so that a rule which
// fires for every value that comes back sees none that fails.
func (c Comparison) Filter(a, b Point) Point {
	if a.isPlain() && b.isPlain() {
		if a.Lower < b.Lower && !c.less || a.Lower == b.Lower && !c.equal || a.Lower > b.Lower && !c.greater {
			a.Presence = Absent
		}
		return a.result(&b, a.Lower, 0, 0)
	}
	return Operator(c.filter).carrying(c.InDoubt(a, b))
}

func (c Comparison) filter(a, b Point) Point {
	r := a.Needing(b)
	if r.Presence = min(r.Presence, c.passes(a, b)); r.Presence == Absent || c.less && c.greater || a.Known() {
		return r
	}
	least, most := b.Lower, b.Upper
	if !c.equal {
		least, most = math.Nextafter(least, inf), math.Nextafter(most, -inf)
	}
	r.MayBeNaN = false
	lower, upper := r.Lower, r.Upper
	if !c.less && least > r.Lower {
		if r.Lower = least; least == 0 {
			r.Lower = minusZero
		}
	}
	if !c.greater && most < r.Upper {
		r.Upper = most + 0 // which makes 0 of −0
	}
	// The truth may lie between a threshold and the next float64.
	if lower = max(lower, b.Lower); c.less || c.equal || b.Lower == 0 {
		lower = r.Lower
	}
	if upper = min(upper, b.Upper); c.greater || c.equal || b.Upper == 0 {
		upper = r.Upper
	}
	return r.between(lower, upper)
}

// Bool is the comparison with bool: 1 where it passes, and 0 where it fails.
func (c Comparison) Bool(a, b Point) Point {
	switch r := a.Needing(b); c.Passes(a, b) {
	case Certain:
		return r.At(1)
	case Possible:
		return r.within(0, 1, false)
	default:
		return r.At(0)
	}
}
