package exact

import (
	"math"
	"math/bits"
)

// AddBinary adds the [Binary] value of a figure in place. It is quickest for those from 2⁻²⁶ to 2³⁸.
func (s *Sum) AddBinary(v float64) {
	word := math.Float64bits(v)
	shift := word>>52 - (1075 - unitShift)
	if shift >= 64 || s.high>>62 != 0 {
		*s = s.Add(Binary(v))
		return
	}
	high, low := bits.Mul64(word&(1<<52-1)|1<<52, fives[MaxPlaces])
	var carry uint64
	s.low, carry = bits.Add64(s.low, low<<shift, 0)
	s.middle, carry = bits.Add64(s.middle, high<<shift|low>>1>>(63-shift), carry)
	s.high += high>>1>>(63-shift) + carry
}
