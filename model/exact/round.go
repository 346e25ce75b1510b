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
	if s.wide != nil {
		return s.overWide(n)
	}
	size, negative := s.size()
	if size == (Sum{}) {
		return 0, 0
	}
	size, up := size.normalized()
	var left uint64
	tooLarge, divisor := bits.Mul64(uint64(n), fives[MaxPlaces])
	if tooLarge != 0 { // in two steps
		var further int
		size, left = size.divided(fives[MaxPlaces])
		size, further = size.normalized()
		up, divisor = up+further, uint64(n)
	}

	// The quotient has 62 or 63 bits. Setting the lowest where anything is left keeps the conversion from seeing a tie.
	down := bits.LeadingZeros64(divisor)
	quotient, rest := bits.Div64(size.high>>2, size.high<<62|size.middle>>2, divisor<<down)
	quotient |= min(left|rest|size.middle&3|size.low, 1)
	rounded := float64(int64(quotient))
	f := rounded * math.Float64frombits(uint64(1023+66-up+down-unitShift)<<52)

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

// NearestRatio returns the float64 that is nearest to n / d, for d above 0. It is never −0.
func NearestRatio(n, d int64) float64 {
	if n == 0 {
		return 0
	}
	size := uint64(max(n, -n))
	up, down := bits.LeadingZeros64(size), bits.LeadingZeros64(uint64(d))
	size <<= up
	// As in [Sum.Over], the quotient has 62 or 63 bits.
	quotient, rest := bits.Div64(size>>2, size<<62, uint64(d)<<down)
	return math.Copysign(float64(int64(quotient|min(rest, 1)))*math.Float64frombits(uint64(1023-62-up+down)<<52), float64(n))
}

// normalized shifts words that are not all 0 until their highest bit is set, and tells by how much.
func (s Sum) normalized() (_ Sum, up int) {
	if up = bits.LeadingZeros64(s.high); up == 64 {
		up += bits.LeadingZeros64(s.middle)
	}
	if up == 128 {
		up += bits.LeadingZeros64(s.low)
	}
	return s.shiftedUp(up), up
}
