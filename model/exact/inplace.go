package exact

import "math/bits"

// These are for [Sum.AddDigits].
const (
	FinestDigit     = 1.0 / (1 << unitShift)
	LowDigits       = 51
	MostDigitsShift = 30
)

// AddDigits adds (high × 2^LowDigits + low) × 2^shift × FinestDigit in place.
func (s *Sum) AddDigits(high, low int64, shift int) {
	scale := fives[MaxPlaces] << (uint(shift) % 64)
	first, carry := bits.Add64(uint64(high)<<LowDigits, uint64(low), 0)
	second, _ := bits.Add64(uint64(high>>(64-LowDigits)), uint64(low>>63), carry)
	over, bottom := bits.Mul64(first, scale)
	top, middle := bits.Mul64(second, scale)
	middle, carry = bits.Add64(middle, over, 0)
	top, _ = bits.Add64(top, -scale&uint64(int64(second)>>63), carry)
	s.addWords(bottom, middle, top)
}

// AddDecimal adds a [Decimal] in place.
func (s *Sum) AddDecimal(digits int64, places int) {
	d := Decimal(digits, places)
	s.addWords(0, d.middle, d.high)
}

func (s *Sum) addWords(low, middle, high uint64) {
	o := Sum{low: low, middle: middle, high: high}
	if sum := s.plus(o); int64((s.high^sum.high)&(high^sum.high)) >= 0 {
		s.low, s.middle, s.high = sum.low, sum.middle, sum.high
	} else {
		*s = s.Add(o)
	}
}

// AddReading adds what a value counts as, in place.
func (s *Sum) AddReading(v float64) {
	if digits, places, ok := short(v); ok {
		s.AddDecimal(digits, places)
	} else {
		s.AddBinary(v)
	}
}

// Include is [Sum.Add] in place.
func (s *Sum) Include(o *Sum) {
	if !s.Grow(o) {
		*s = s.Add(*o)
	}
}
