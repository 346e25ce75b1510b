package exact

import (
	"math"
	"math/bits"
)

// Side tells where a number lies beside the float64 that stands for it. It is 0 if they are equal.
type Side uint8

// The sides. Together they stand for either.
const (
	Below Side = 1 << iota
	Above
)

// Opposite returns the side for the negated number.
func (s Side) Opposite() Side { return s&Below<<1 | s&Above>>1 }

// Float returns the nearest float64.
func (s Sum) Float() float64 {
	f, _ := s.Over(1)
	return f
}

// Over returns the float64 that is nearest to s / n, for n above 0, and where that quotient lies. It is never −0.
func (s Sum) Over(n int64) (float64, Side) {
	twos := bits.TrailingZeros64(uint64(n))
	tooLarge, divisor := bits.Mul64(uint64(n)>>twos, fives[MaxPlaces])
	if s.wide != nil || tooLarge != 0 {
		return s.overWide(n)
	}
	size, negative := s.size()
	up := bits.LeadingZeros64(size.high)
	if up == 64 {
		up += bits.LeadingZeros64(size.middle)
	}
	if up == 128 {
		up += bits.LeadingZeros64(size.low)
	}
	if up == 192 {
		return 0, 0
	}

	// The quotient has 62 or 63 bits. Setting the lowest where anything is left keeps the conversion from seeing a tie.
	size, down := size.shiftedUp(up), bits.LeadingZeros64(divisor)
	quotient, left := bits.Div64(size.high>>2, size.high<<62|size.middle>>2, divisor<<down)
	quotient |= min(left|size.middle&3|size.low, 1)
	rounded := float64(int64(quotient))
	f := rounded * math.Float64frombits(uint64(1023+66-up+down-twos-unitShift)<<52)

	var side Side
	if back := uint64(rounded); quotient > back {
		side = Above
	} else if quotient < back {
		side = Below
	}
	if negative {
		return -f, side.Opposite()
	}
	return f, side
}
