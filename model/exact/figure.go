package exact

import "math"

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

func sideOf(rest float64) Side {
	switch {
	case rest < 0:
		return Below
	case rest > 0:
		return Above
	}
	return 0
}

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
	switch {
	case isWhole(a) && isWhole(b) || a == 0 || b == 0 || sum == 0 || sum-sum != 0:
		return sum, 0
	case IsBinary(a) && IsBinary(b) && IsBinary(sum):
		ofB := sum - a
		return sum, sideOf((a - (sum - ofB)) + (b - ofB))
	}
	return Of(a).Add(Of(b)).Figure(1)
}

// Product returns a × b to within four roundings, and whether it counts as just that.
func Product(a, b float64) (_ float64, exact bool) {
	v := float64(a * b) // or else arm64 fuses v-v, which then is the product's rest
	switch {
	case isWhole(a) && isWhole(b) && isWhole(v) || a == 0 || b == 0 || v-v != 0 || math.Abs(a) == 1 || math.Abs(b) == 1:
		return v, true
	case math.Abs(v) < 0x1p-900: // the rest would underflow
		return v, false
	case math.FMA(a, b, -v) == 0 && IsBinary(a) && IsBinary(b):
		return v, IsBinary(v)
	}
	if x, p, ok := shortest(a); ok {
		if y, q, ok := shortest(b); ok && p+q <= MaxPlaces && math.Abs(x*y) < maxDigits {
			return x * y / tens[p+q], true
		}
	}
	return v, false
}

// Quotient is [Product] for a / b.
func Quotient(a, b float64) (_ float64, exact bool) {
	v := a / b
	if a == 0 || v-v != 0 || math.IsInf(b, 0) {
		return v, true
	}
	if isWhole(a) && isWhole(b) {
		return v, isQuotient(v, a, b)
	}
	if x, p, ok := shortest(a); ok {
		if y, q, ok := shortest(b); ok {
			x, y = x*tens[max(q-p, 0)], y*tens[max(p-q, 0)]
			if max(math.Abs(x), math.Abs(y)) < 1<<53 {
				return x / y, isQuotient(x/y, x, y)
			}
		}
	}
	back, exact := Product(v, b)
	return v, exact && back == a
}

// isQuotient tells whether v counts as just x / y, for whole numbers. Two products are equal if their rests are too.
func isQuotient(v, x, y float64) bool {
	digits, power := Ratio(v)
	product := digits * y
	return product == x*power && math.FMA(digits, y, -product) == math.FMA(x, power, -product)
}

// isWhole tells whether a value is a short decimal without places.
func isWhole(v float64) bool { return math.Abs(v) < maxDigits && float64(int64(v)) == v }

// shortest is short with the fewest places.
func shortest(v float64) (digits float64, places int, ok bool) {
	places, ok = Places(v)
	return math.RoundToEven(v * tens[places]), places, ok
}
