package exact

import (
	"math"
	"math/big"
)

// A float64 stands for what [Of] makes of it. This file tells whether a result is just what its float64 stands for.

// Figure is [Sum.Over], but tells where the quotient lies beside what the float64 counts as. So 3 / 10 has no side.
func (s Sum) Figure(n int64) (float64, Side) {
	f, side := s.Over(n)
	digits, places, ok := short(f)
	if side == 0 && places == 0 || !ok || f == 0 {
		return f, side
	}
	return f, sideOf(float64(s.Add(Decimal(-digits, places).Times(n)).Sign()))
}

// Figure is [Sum.Figure] for fractions.
func (s *Fractions) Figure(n int64) (float64, Side) {
	f, side := s.Over(n)
	if !isFraction(f) {
		return f, side
	}
	s.Add(Fraction{Of(-f), 1}, n)
	rest, side := s.Over(1)
	s.Add(Fraction{Of(f), 1}, n)
	if rest != 0 {
		side = sideOf(rest)
	}
	return f, side
}

func sideOf(rest float64) Side { return Side(oneIf(rest < 0))*Below | Side(oneIf(rest > 0))*Above }

// isFraction tells whether a value is a short decimal that is not whole.
func isFraction(v float64) bool {
	_, places, ok := short(v)
	return ok && places > 0
}

// IsBinary tells whether a value counts as just its float64, as 0.5 does and 0.1 does not.
func IsBinary(v float64) bool {
	digits, places, ok := short(v)
	return !ok || places == 0 || math.FMA(v, tens[places], -float64(digits)) == 0
}

// Ratio returns two floats whose quotient is just what a value counts as.
func Ratio(v float64) (digits, power float64) {
	if whole, places, ok := short(v); ok {
		return float64(whole), tens[places]
	}
	return v, 1
}

// Plus returns the float64 that is nearest to a + b, and where the sum lies beside what that counts as.
func Plus(a, b float64) (float64, Side) {
	sum := a + b
	if isWhole(a) && isWhole(b) || a == 0 || b == 0 || sum == 0 || sum-sum != 0 {
		return sum, 0
	}
	short, ok := shortSum(a, b)
	if ok {
		return short, 0
	}
	// The sum is within a tolerance of sum + rest, which mostly settles both its float64 and its side.
	x, y := countedAs(a), countedAs(b)
	_, rest := TwoSum(a, b)
	rest, tolerance := rest+(x.rest+y.rest), (math.Abs(a)+math.Abs(b))*0x1p-101
	z := countedAs(sum + rest)
	off := rest - (z.float - sum) - z.rest
	isClear := math.Abs(off) > tolerance && sum+(rest-tolerance) == sum+(rest+tolerance) && math.Abs(rest) <= math.Abs(sum) && isOrdinary(sum)
	if isClear || x.rest == 0 && y.rest == 0 && z.rest == 0 {
		return z.float, sideOf(off)
	}
	return Of(a).Add(Of(b)).Figure(1)
}

// TwoSum returns the sum of two float64 values, and what rounding took from it.
func TwoSum(a, b float64) (sum, lost float64) {
	sum = a + b
	ofB := sum - a
	return sum, (a - (sum - ofB)) + (b - ofB)
}

// Product is [Plus] for a × b.
func Product(a, b float64) (float64, Side) {
	v := float64(a * b) // or else arm64 fuses v-v, which then is the product's rest
	if isWhole(a) && isWhole(b) && isWhole(v) || a == 0 || b == 0 || v-v != 0 || math.Abs(a) == 1 || math.Abs(b) == 1 {
		return v, 0
	}
	x, y := countedAs(a), countedAs(b)
	z, side, known := settle(v, math.FMA(a, b, -v)+(float64(a*y.rest)+float64(b*x.rest)), x, y)
	if known || z.isProductOf(x, y) {
		return z.float, side
	}
	return nearest(new(big.Rat).Mul(fraction(a), fraction(b)))
}

// Quotient is [Plus] for a / b.
func Quotient(a, b float64) (float64, Side) {
	v := a / b
	if a == 0 || v-v != 0 || math.IsInf(b, 0) || math.Abs(a) == math.Abs(b) {
		return v, 0
	}
	if b > 0 && isWhole(a) && isWhole(b) {
		return WholeQuotient(int64(a), int64(b))
	}
	x, y := countedAs(a), countedAs(b)
	z, side, known := settle(v, (math.FMA(-v, b, a)+(x.rest-float64(v*y.rest)))/b, x, y)
	if known && isOrdinary(a) || x.isProductOf(y, z) {
		return z.float, side
	}
	return nearest(new(big.Rat).Quo(fraction(a), fraction(b)))
}

// counted is what a value counts as: its float64 and a rest. Unless places is negative, that is a short decimal.
type counted struct {
	float, rest float64
	digits      int64
	places      int
}

func countedAs(v float64) counted {
	digits, places, rest, ok := shortWithRest(v)
	isShort := -oneIf(ok) // as a mask
	return counted{v, math.Float64frombits(math.Float64bits(rest*inverseTens[places]) & uint64(isShort)), digits, places | ^isShort}
}

// isProductOf tells whether values that differ by no more than 2⁻¹⁰⁰ of themselves are equal. It may fail to see that.
func (z counted) isProductOf(x, y counted) bool {
	if min(x.places, y.places, z.places) < 0 { // a float64 and its rest hold all of the product of two
		more := max(x.places, 0) + max(y.places, 0) - max(z.places, 0)
		if more < 0 || more > MaxPlaces {
			return false
		}
		a, b, c := x.numerator(), y.numerator(), z.numerator()
		product := float64(a * b)
		return isOrdinary(product) && product == float64(c*tens[more]) && math.FMA(a, b, -product) == math.FMA(c, tens[more], -product)
	}
	product, digits := x.digits*y.digits, z.digits // the lowest bits of short decimals show it
	for range z.places - x.places - y.places {
		product *= 10
	}
	for range x.places + y.places - z.places {
		digits *= 10
	}
	return product == digits
}

// numerator returns the digits of a short decimal, and any other value as it is.
func (z counted) numerator() float64 {
	if z.places < 0 {
		return z.float
	}
	return float64(z.digits)
}

// settle rounds a product or quotient of x and y, which is v + rest to within 2⁻¹⁰² of itself. That mostly tells its side.
func settle(v, rest float64, x, y counted) (_ counted, _ Side, known bool) {
	z := countedAs(v + rest)
	off := rest - (z.float - v) - z.rest
	if math.Abs(off) > math.Abs(v)*0x1p-101 || x.rest == 0 && y.rest == 0 && z.rest == 0 {
		return z, sideOf(off), isOrdinary(v)
	}
	return z, 0, false
}

// isOrdinary tells whether a value is so far from 0 and from infinity that its last digits are too.
func isOrdinary(v float64) bool { return math.Abs(v) > 0x1p-800 && math.Abs(v) < 0x1p800 }

func fraction(v float64) *big.Rat {
	digits, power := Ratio(v)
	r := new(big.Rat).SetFloat64(digits)
	return r.Quo(r, new(big.Rat).SetFloat64(power))
}

func nearest(r *big.Rat) (float64, Side) {
	f, _ := r.Float64()
	if math.IsInf(f, 0) {
		return f, 0
	}
	return f, sideOf(float64(r.Cmp(fraction(f))))
}

// isWhole tells whether a value is a short decimal without places.
func isWhole(v float64) bool { return math.Abs(v) < maxDigits && float64(int64(v)) == v }
