package bounds

import (
	"math"
	"math/bits"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file has the operators and functions on columns. Each takes the usual points by itself, and gives them what its way for single
// points would. It leaves the rest to that.

// Columnwise is an operator on the usual points of two columns. The result has the memory of one of them. It sets a bit in left for each
// step that it leaves as it was, and tells whether it has set widest bounds that differ from their values.
type Columnwise func(result, a, b exact.Figures, left []byte) (lost bool)

// Arithmetic holds the operators of [Operators] that work on columns too.
var Arithmetic = map[string]Columnwise{
	"+": exact.Adding.Each, "-": exact.Subtracting.Each, "*": multiplyColumns, "/": exact.Dividing.Each,
	"^": onColumns(quickPower), "%": onColumns(quickRemainder),
}

// onColumns makes the way for columns of an operator's quick one, which needs a second operand that has lost nothing.
func onColumns(quick Quick) Columnwise {
	return func(result, a, b exact.Figures, left []byte) (lost bool) {
		clear(left)
		for i, x := range a.Values {
			v, least, most := nan, 0.0, 0.0
			if y := b.Values[i]; x+y == x+y && b.Least[i] == b.Most[i] {
				v, least, most = quick(x, a.Least[i], a.Most[i], y, 1)
			}
			if isUsual(v, least, most) {
				result.Values[i], result.Least[i], result.Most[i], lost = v, least, most, lost || least != most
			} else {
				left[i/8] |= 1 << (i % 8)
			}
		}
		return lost
	}
}

// quickPower is [smooth] for a whole exponent above 0. It takes a base below 0 only for a square.
func quickPower(v, least, most, exponent, _ float64) (_, _, _ float64) {
	raise := func(x float64) float64 { return math.Pow(x, exponent) }
	if exponent == 2 {
		raise = func(x float64) float64 { return x * x }
	}
	result := raise(v)
	switch {
	case exponent < 1 || exponent != math.Trunc(exponent) || v != 0 && !(math.Abs(result) > 0x1p-500):
		return nan, 0, 0
	case least == most && isJust("^", v, exponent, result):
		return result, result, result
	case exponent == 2 && v < 0:
		return rise(raise, -v, -most, -least)
	}
	return rise(raise, v, least, most)
}

// quickRemainder is [remainder] for whole numbers that are not negative.
func quickRemainder(v, least, most, divisor, _ float64) (_, _, _ float64) {
	if least != most || v < 0 || divisor < 1 || !isWhole(v) || !isWhole(divisor) {
		return nan, 0, 0
	}
	v = float64(int64(v) % int64(divisor))
	return v, v, v
}

// multiplyColumns spares a join that only brings labels its products with 1.
func multiplyColumns(result, a, b exact.Figures, left []byte) (lost bool) {
	if isRounded(b) || slices.ContainsFunc(b.Values, func(v float64) bool { return v != 1 && v == v }) {
		return exact.Multiplying.Each(result, a, b, left)
	}
	return Comparison{true, true, true}.OnColumns(false)(result, a, b, left)
}

func isRounded(f exact.Figures) bool { return &f.Least[0] != &f.Most[0] }

// Flipped returns the operator with its operands swapped. It may be nil.
func (f Columnwise) Flipped() Columnwise {
	if f == nil {
		return nil
	}
	return func(result, a, b exact.Figures, left []byte) bool { return f(result, b, a, left) }
}

// Combine sets each point to what an operator makes of it and of another column's, if both are there. The operator has a way for single
// points, and may have one for columns.
func (c *Column) Combine(other *Column, quick Columnwise, single func(a, b Point, step int) Point) {
	before, steps := *c, len(c.values)
	room := leftRooms.Get().(*[]byte)
	defer leftRooms.Put(room)
	left := buffers.Sized(*room, (steps+7)/8)
	*room = left
	if quick == nil {
		for i := range left {
			left[i] = byte(1<<min(steps-8*i, 8) - 1)
		}
	} else {
		c.makeRoomForLosses()
		c.lost = quick(exact.Figures{Values: c.values, Least: c.least, Most: c.most}, c.figures(0, steps), other.figures(0, steps), left) || c.lost
	}
	for i, some := range left {
		if some == 0xff && c.areAbsent(8*i) {
			continue
		}
		for ; some != 0; some &= some - 1 {
			step := 8*i + bits.TrailingZeros8(some)
			if c.IsAbsent(step) || other.IsAbsent(step) {
				c.values[step] = absent
			} else {
				c.Put(step, new(single(before.At(step), other.At(step), step)))
			}
		}
	}
}

// areAbsent tells whether the eight points from some step on are.
func (c *Column) areAbsent(first int) bool {
	var others uint64
	for _, v := range (*[8]float64)(c.values[first:]) {
		others |= math.Float64bits(v) ^ absentBits
	}
	return others == 0
}

var leftRooms = sync.Pool{New: func() any { return new([]byte) }}

// OnColumns returns the way of [Comparison.Filter], or else of [Comparison.Bool], for columns. It leaves the steps at which rounding
// could have a say, so it also holds for a comparison that takes ties for equal.
func (c Comparison) OnColumns(returnsBool bool) Columnwise {
	return func(result, a, b exact.Figures, left []byte) bool {
		exact.Orders{Less: c.less, Equal: c.equal, Greater: c.greater}.Each(result, a, b, left, returnsBool, absent)
		return !returnsBool && isRounded(a)
	}
}

// Quick is a function of a usual point, given as its value and its widest bounds, and of up to two numbers that have lost nothing.
// It gives the result in the same form, or NaN.
type Quick func(v, least, most, a, b float64) (_, _, _ float64)

// Map replaces each point that is not absent by a function of it and of up to two scalars. One that is left out is 1. The function has a
// way for single points, and may have a quick one.
func (c *Column) Map(quick Quick, scalars []*Column, single func(p Point, step int) Point) {
	if slices.ContainsFunc(scalars, func(scalar *Column) bool { return scalar.lost }) {
		quick = nil
	}
	var firsts, seconds []float64
	if len(scalars) > 0 {
		firsts = scalars[0].values
	}
	if len(scalars) > 1 {
		seconds = scalars[1].values
	}
	for step, v := range c.values {
		if math.Float64bits(v) == absentBits {
			continue
		}
		a, b := 1.0, 1.0
		if step < len(firsts) {
			a = firsts[step]
		}
		if step < len(seconds) {
			b = seconds[step]
		}
		if quick != nil && v+a+b == v+a+b {
			least, most := v, v
			if c.lost {
				least, most = c.least[step], c.most[step]
			}
			v, least, most = quick(v, least, most, a, b)
			if !c.lost && least == most && isUsualValue(v) {
				c.values[step] = v
				continue
			}
			if c.putUsual(step, v, least, most) {
				continue
			}
		}
		c.Put(step, new(single(c.At(step), step)))
	}
}

// isUsual tells whether a complete point with a value and some widest bounds is.
func isUsual(v, least, most float64) bool {
	size := math.Abs(v)
	return isUsualValue(v) && (least == most || size < 0x1p500 && size > 0x1p-500 && most-least < size/2)
}

// putUsual sets the point of a step to a value with its widest bounds, if that is usual, and tells whether it is.
func (c *Column) putUsual(step int, v, least, most float64) bool {
	if !isUsual(v, least, most) {
		return false
	}
	if c.lost || least != most {
		c.beginLosses()
		c.least[step], c.most[step] = least, most
	}
	c.values[step] = v
	return true
}

// putLosing sets the point of a step to a value that may have lost so much either way.
func (c *Column) putLosing(step int, v, lost float64) {
	if !(lost > 0) || !c.putUsual(step, v, 0-addUp(-v, lost), addUp(v, lost)) {
		c.Put(step, new(Exactly(v).losing(lost, lost)))
	}
}

// QuickNeg is the quick way of [Neg].
func QuickNeg(v, least, most, _, _ float64) (_, _, _ float64) { return -v, -most, -least }

// QuickFunctions holds the quick ways of the functions that [Carrying] returns, by name.
var QuickFunctions = map[string]Quick{
	"abs": func(v, least, most, _, _ float64) (_, _, _ float64) {
		return math.Abs(v), min(math.Abs(least), math.Abs(most)), max(math.Abs(least), math.Abs(most))
	},
	"clamp_min": func(v, least, most, a, _ float64) (_, _, _ float64) { return max(v, a), max(least, a), max(most, a) },
	"clamp_max": func(v, least, most, a, _ float64) (_, _, _ float64) { return min(v, a), min(least, a), min(most, a) },
	"clamp": func(v, least, most, a, b float64) (_, _, _ float64) {
		if b < a {
			return nan, 0, 0
		}
		return max(min(v, b), a), max(min(least, b), a), max(min(most, b), a)
	},
	"ceil": quickStep(math.Ceil), "floor": quickStep(math.Floor), "sgn": quickStep(sign), "round": quickRound,
	"sqrt": quickRise(math.Sqrt), "exp": quickRise(math.Exp), "ln": quickRise(math.Log), "log2": quickRise(math.Log2), "log10": quickRise(math.Log10),
}

// quickStep leaves the points beside a jump.
func quickStep(f func(float64) float64) Quick {
	return func(_, least, most, _, _ float64) (_, _, _ float64) {
		v := f(least)
		if v != f(most) {
			v = nan
		}
		return v, v, v
	}
}

func quickRound(v, least, most, multiple, _ float64) (_, _, _ float64) {
	inverse := 1 / multiple
	shifted := float64(v*inverse) + 0.5
	count := math.Floor(shifted)
	room := 0x1p-16 + float64((most-least)*inverse)
	if !(multiple > 0x1p-500 && multiple < 0x1p500 && math.Abs(count) < 0x1p29 && shifted-count > room && shifted-count < 1-room) {
		return nan, 0, 0
	}
	return count / inverse, count / inverse, count / inverse
}

// quickRise is [smooth] for a function that rises from 0 on. It leaves the results that lie near a round figure.
func quickRise(f func(float64) float64) Quick {
	return func(v, least, most, _, _ float64) (_, _, _ float64) { return rise(f, v, least, most) }
}

func rise(f func(float64) float64, v, least, most float64) (_, _, _ float64) {
	least, most = lastDigitsAround(least, most)
	least, most = f(least), f(most)
	least, most = lastDigitsAround(min(least, most), max(least, most))
	result := f(v)
	if !(v > 0x1p-500) || !(math.Ceil(least*1024) > most*1024) || isRound(result) {
		return nan, 0, 0
	}
	return result, min(least, result), max(most, result)
}

// lastDigitsAround returns the widest bounds that [Point.approximate] gives two figures other than 0.
func lastDigitsAround(lower, upper float64) (least, most float64) {
	below, _ := lastDigits(lower)
	_, above := lastDigits(upper)
	return 0 - addUp(-lower, below), addUp(upper, above)
}
