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

// short returns the short decimal of a value, perhaps with more places than it needs. One that has some places also
// has any more that leave room for its digits, so one trial is enough.
func short(v float64) (digits int64, places int, ok bool) {
	exponent := max(int(math.Float64bits(v)>>52&0x7ff)-1023, 0)
	if exponent >= len(mostPlaces) {
		return 0, 0, false
	}
	if whole := int64(v); float64(whole) == v {
		return whole, 0, true
	}
	places = int(mostPlaces[exponent])
	if places > 0 && math.RoundToEven(math.Abs(v)*tens[places]) >= maxDigits {
		places--
	}
	scaled, ok := Digits(v, tens[places])
	return int64(scaled), places, ok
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
