package exact

import (
	"math"
	"math/bits"
)

// maxDigits is more than the digits of a short decimal can be.
const maxDigits = 1 << 51

// Digits returns the digits of a value that is a short decimal with the places of some [Power], and whether it is one.
func Digits(v, power float64) (float64, bool) {
	digits := math.RoundToEven(v * power)
	return digits, math.Abs(digits) < maxDigits && digits/power == v
}

// mostPlaces has, for each binary exponent up to 51, the most places with which some value can be a short decimal.
var mostPlaces = func() (table [52]int8) {
	for exponent := range table {
		for table[exponent] < MaxPlaces && math.Ldexp(tens[table[exponent]+1], exponent) <= maxDigits {
			table[exponent]++
		}
	}
	return table
}()

// placesEnd has, for each such exponent, the bits of the least size whose digits are too many for the most places.
var placesEnd = func() (table [len(mostPlaces)]uint64) {
	for exponent, places := range mostPlaces {
		size := math.Inf(1)
		if places > 0 {
			size = (maxDigits - 2) / tens[places]
		}
		for math.RoundToEven(size*tens[places]) < maxDigits {
			size = math.Nextafter(size, math.Inf(1))
		}
		table[exponent] = math.Float64bits(size)
	}
	return table
}()

// inverseTens has the float64 nearest to each negative power of ten.
var inverseTens = [...]float64{1, 1e-1, 1e-2, 1e-3, 1e-4, 1e-5, 1e-6, 1e-7, 1e-8, 1e-9, 1e-10, 1e-11, 1e-12, 1e-13, 1e-14}

// oneIf compiles to no branch. Up to a quarter of all floats happen to be short decimals, which no processor can predict.
func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}

// short returns the short decimal of a value, perhaps with more places than it needs. One that has some places also
// has any more that leave room for its digits, so one trial is enough.
func short(v float64) (digits int64, places int, ok bool) {
	digits, places, _, ok = shortWithRest(v)
	return digits, places, ok
}

// shortWithRest also returns by how much the digits exceed the value times their power of ten.
func shortWithRest(v float64) (digits int64, places int, rest float64, ok bool) {
	size := math.Float64bits(v) &^ (1 << 63)
	exponent := max(int(size>>52)-1023, 0)
	if exponent >= len(mostPlaces) {
		return 0, 0, 0, false
	}
	if whole := int64(v); float64(whole) == v {
		return whole, 0, 0, true
	}
	places = int(mostPlaces[exponent]) - oneIf(size >= placesEnd[exponent])
	power := tens[places]
	digits = nearestWhole(v * power)
	rest = math.FMA(-v, power, float64(digits))
	// The decimal rounds to the value if it lies within half a last digit. It has too few bits to lie just halfway.
	return digits, places, rest, math.Abs(rest) < math.Float64frombits(size&(0x7ff<<52))*(power*0x1p-53)
}

// Places returns the fewest places of a value's short decimal, and whether it has one.
func Places(v float64) (places int, ok bool) {
	digits, places, ok := short(v)
	if !ok {
		return 0, false
	}
	for ; places >= 4 && digits%10_000 == 0; places -= 4 {
		digits /= 10_000
	}
	for ; places > 0 && digits%10 == 0; places-- {
		digits /= 10
	}
	return places, true
}

// factors returns the words of a sum that is above 0 as an odd number × 2^twos × 5^(MaxPlaces - places), with the
// fewest places.
func (s Sum) factors() (odd Sum, twos, places int) {
	for ; s.low == 0; twos += 64 {
		s = Sum{low: s.middle, middle: s.high}
	}
	by := uint(bits.TrailingZeros64(s.low))
	s = Sum{low: s.low>>by | s.middle<<1<<(63-by), middle: s.middle>>by | s.high<<1<<(63-by), high: s.high >> by}
	odd, left := s.divided(fives[MaxPlaces])
	if left == 0 {
		return odd, twos + int(by), 0
	}
	for places = MaxPlaces; left%5 == 0; places-- {
		left /= 5
	}
	odd, _ = s.divided(fives[MaxPlaces-places])
	return odd, twos + int(by), places
}

func (s Sum) divided(by uint64) (quotient Sum, left uint64) {
	if s.high != 0 {
		quotient.high, left = s.high/by, s.high%by
	}
	quotient.middle, left = bits.Div64(left, s.middle, by)
	quotient.low, left = bits.Div64(left, s.low, by)
	return quotient, left
}

// Decimal returns the sum as digits / 10^places, with the fewest places. It may fail to, and does unless that is a short decimal.
func (s Sum) Decimal() (digits float64, places int, ok bool) {
	if s == (Sum{}) || s.wide != nil || s.low != 0 {
		return 0, 0, s == Sum{}
	}
	size, negative := s.size()
	odd, twos, fewest := size.factors()
	places = max(fewest, unitShift-twos)
	digits = math.Ldexp(float64(odd.low)*float64(fives[places-fewest]), twos-unitShift+places)
	ok = odd.middle|odd.high == 0 && digits < maxDigits
	if negative {
		digits = -digits
	}
	return digits, places, ok
}
