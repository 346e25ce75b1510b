// Package exact adds readings without rounding, so that a sum does not depend on the order or the grouping of its terms.
//
// A reading counts as its short decimal if it has one, and otherwise as its binary value. A decimal is short if it has at
// most [MaxPlaces] places, and its digits are a number below 2⁵¹. No two such decimals round to the same float64. So
// 0.1 + 0.2 is 0.3, and a file that keeps readings as integers may add those.
package exact

import (
	"math"
	"math/big"
	"math/bits"
)

// MaxPlaces is the most decimal places of a short decimal.
const MaxPlaces = 14

// Sum is a number without rounding error, or an infinity. It is a value, and its zero value is 0. Sums that are
// equal may differ in their fields.
//
// Terms from about 10⁻⁸ to 10²⁴, and all short decimals, need no memory beyond the struct.
type Sum struct {
	// The words are one signed number of units. A unit is 2⁻⁶⁴ × 10^-MaxPlaces.
	low, middle, high uint64
	// wide, unless it is nil, has the units that the words cannot hold. It is never changed. If infinite, it is plusInf or minusInf.
	wide *big.Float
}

const (
	// unitShift is the power of two in the number of units that make 1, and fives[MaxPlaces] is the rest of it.
	unitShift = 64 + MaxPlaces
	// wideBits spans every sum of float64 values times lengths of time.
	wideBits = 4096
)

var (
	fives = [...]uint64{1, 5, 25, 125, 625, 3125, 15625, 78125, 390625, 1953125, 9765625, 48828125, 244140625, 1220703125, 6103515625}
	tens  = [...]float64{1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14}

	plusInf, minusInf = new(big.Float).SetInf(false), new(big.Float).SetInf(true)
)

// Power returns 10^places.
func Power(places int) float64 { return tens[places] }

// Decimal returns digits / 10^places.
func Decimal(digits int64, places int) Sum {
	scale := fives[MaxPlaces-places] << (MaxPlaces - places)
	high, middle := bits.Mul64(uint64(digits), scale)
	return Sum{middle: middle, high: high - scale&uint64(digits>>63)}
}

// Of returns what a reading or a limit counts as. It must not be NaN.
func Of(v float64) Sum {

	if digits, places, ok := short(v); ok {
		return Decimal(digits, places)
	}
	return Binary(v)
}

// Binary returns the binary value of a figure, such as a mean, that was never written as a decimal. NaN counts as +∞.
func Binary(v float64) Sum {
	word := math.Float64bits(v)
	mantissa, exponent := word&(1<<52-1)|1<<52, int(word>>52&0x7ff)-1075
	zeros := bits.TrailingZeros64(mantissa)
	switch shift := exponent + zeros + unitShift; {
	case v == 0:
		return Sum{}
	case shift >= 0 && exponent <= 26:
		high, low := bits.Mul64(mantissa>>zeros, fives[MaxPlaces])
		return Sum{low: low, middle: high}.shiftedUp(shift).signed(v < 0)
	case v < -math.MaxFloat64:
		return Sum{wide: minusInf}
	case !(v <= math.MaxFloat64):
		return Sum{wide: plusInf}
	}
	return Sum{wide: newWide().Mul(big.NewFloat(v), unitsInOne)}
}

// Add returns s + o. Infinities must have one sign.
func (s Sum) Add(o Sum) Sum {
	sum := s.plus(o)
	switch {
	case int64((s.high^sum.high)&(o.high^sum.high)) < 0:
		return Sum{wide: addWide(s.units(), o.units())}
	case o.wide == nil || s.IsInf():
		sum.wide = s.wide
	default:
		sum.wide = addWide(s.wide, o.wide)
	}
	return sum
}

// Grow adds to a sum in place, and tells whether it has. It leaves what is wide or overflows to [Sum.Add].
func (s *Sum) Grow(o *Sum) bool {
	sum := s.plus(*o)
	if o.wide != nil || int64((s.high^sum.high)&(o.high^sum.high)) < 0 {
		return false
	}
	s.low, s.middle, s.high = sum.low, sum.middle, sum.high
	return true
}

// GrowTimes adds o × n to a sum in place, for n that is not negative. It is quickest for sums of short decimals.
func (s *Sum) GrowTimes(o *Sum, n int64) {
	over, middle := bits.Mul64(o.middle, uint64(n))
	top, high := bits.Mul64(o.high, uint64(n))
	if o.wide != nil || o.low|top|(o.high|high|over|s.high)>>61 != 0 {
		*s = s.Add(o.Times(n))
		return
	}
	middle, carry := bits.Add64(s.middle, middle, 0)
	s.middle, s.high = middle, s.high+high+over+carry
}

// plus adds the words alone.
func (s Sum) plus(o Sum) Sum {
	low, carry := bits.Add64(s.low, o.low, 0)
	middle, carry := bits.Add64(s.middle, o.middle, carry)
	return Sum{low: low, middle: middle, high: s.high + o.high + carry}
}

// Times returns s × n, for n that is not negative. 0 × ∞ is 0.
func (s Sum) Times(n int64) Sum {
	over, low := bits.Mul64(s.low, uint64(n))
	further, middle := bits.Mul64(s.middle, uint64(n))
	top, high := bits.Mul64(s.high, uint64(n))
	middle, carry := bits.Add64(middle, over, 0)
	high, carry = bits.Add64(high, further, carry)
	top += carry - uint64(n)&uint64(int64(s.high)>>63)
	switch {
	case n == 0 || s.wide == nil && top == uint64(int64(high)>>63):
		return Sum{low: low, middle: middle, high: high}
	case s.IsInf():
		return s
	}
	return Sum{wide: newWide().Mul(s.units(), new(big.Float).SetInt64(n))}
}

// Neg returns −s.
func (s Sum) Neg() Sum {
	switch {
	case s.wide == nil && s.high != 1<<63:
		return s.signed(true)
	case s.wide == plusInf:
		return Sum{wide: minusInf}
	case s.wide == minusInf:
		return Sum{wide: plusInf}
	}
	return Sum{wide: newWide().Neg(s.units())}
}

// IsInf tells whether the sum is an infinity. One that is merely beyond the range of float64 is not.
func (s Sum) IsInf() bool { return s.wide == plusInf || s.wide == minusInf }

// Bytes returns about how much memory the sum holds beyond its struct.
func (s Sum) Bytes() int {
	if s.wide == nil {
		return 0
	}
	return wideBytes(s.wide)
}

// AnyWide tells whether some sum is infinite, or holds memory beyond its struct.
func AnyWide(sums ...*Sum) bool {
	for _, s := range sums {
		if s.wide != nil {
			return true
		}
	}
	return false
}

// Sign returns -1, 0 or 1.
func (s Sum) Sign() int {
	switch {
	case s.wide != nil:
		return s.units().Sign()
	case s.low|s.middle|s.high == 0:
		return 0
	}
	return int(int64(s.high)>>63) | 1
}

// Less tells whether s < o.
func (s Sum) Less(o Sum) bool {
	switch {
	case s.IsInf() || o.IsInf():
		return s.wide != o.wide && (s.wide == minusInf || o.wide == plusInf)
	case s.wide != nil || o.wide != nil:
		return s.units().Cmp(o.units()) < 0
	}
	_, borrow := bits.Sub64(s.low, o.low, 0)
	_, borrow = bits.Sub64(s.middle, o.middle, borrow)
	_, borrow = bits.Sub64(s.high^1<<63, o.high^1<<63, borrow)
	return borrow != 0
}

// Min returns the lesser of two sums.
func Min(a, b Sum) Sum {
	if b.Less(a) {
		return b
	}
	return a
}

// Max returns the greater of two sums.
func Max(a, b Sum) Sum {
	if a.Less(b) {
		return b
	}
	return a
}

// signed negates the words if negative is set.
func (s Sum) signed(negative bool) Sum {
	if !negative {
		return s
	}
	low, borrow := bits.Sub64(0, s.low, 0)
	middle, borrow := bits.Sub64(0, s.middle, borrow)
	return Sum{low: low, middle: middle, high: -s.high - borrow}
}

// size returns the words without their sign.
func (s Sum) size() (_ Sum, negative bool) {
	negative = int64(s.high) < 0
	return Sum{low: s.low, middle: s.middle, high: s.high}.signed(negative), negative
}

// shiftedUp returns the words times 2ⁿ.
func (s Sum) shiftedUp(n int) Sum {
	for ; n >= 64; n -= 64 {
		s = Sum{middle: s.low, high: s.middle}
	}
	by := uint(n) % 64
	return Sum{low: s.low << by, middle: s.middle<<by | s.low>>1>>(63-by), high: s.high<<by | s.middle>>1>>(63-by)}
}
