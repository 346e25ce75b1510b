package exact

import (
	"encoding/binary"
	"math"
	"math/big"
)

// This file has the slow arithmetic, for terms that are tiny or huge.

var unitsInOne = big.NewFloat(math.Ldexp(float64(fives[MaxPlaces]), unitShift))

func newWide() *big.Float { return new(big.Float).SetPrec(wideBits) }

func wideBytes(wide *big.Float) int {
	if wide.IsInf() {
		return 0
	}
	return 96 + int(wide.MinPrec()/8)
}

// addWide adds two numbers, of which the first may be nil.
func addWide(a, b *big.Float) *big.Float {
	switch {
	case a == nil || b.IsInf():
		return b
	case a.IsInf():
		return a
	}
	return newWide().Add(a, b)
}

// units returns the whole sum as one number, which must not be changed.
func (s Sum) units() *big.Float {
	size, negative := s.size()
	if s.IsInf() || s.wide != nil && size == (Sum{}) {
		return s.wide
	}
	var bytes [24]byte
	for i, word := range [...]uint64{size.high, size.middle, size.low} {
		binary.BigEndian.PutUint64(bytes[8*i:], word)
	}
	words := newWide().SetInt(new(big.Int).SetBytes(bytes[:]))
	if negative {
		words.Neg(words)
	}
	return addWide(s.wide, words)
}

// overWide is [Sum.Over] for any sum.
func (s Sum) overWide(n int64) (float64, Side) {
	if s.IsInf() {
		return math.Inf(s.wide.Sign()), 0
	}
	return quotient(s.units(), newWide().SetInt64(n))
}

// quotient is [Sum.Over] for finite units, and any divisor, which it changes.
func quotient(units, divisor *big.Float) (float64, Side) {
	// With so many bits, rounding the quotient cannot change the float64 that is nearest to it.
	divisor.Mul(divisor, unitsInOne)
	f, accuracy := new(big.Float).SetPrec(units.MinPrec()+divisor.MinPrec()+128).Quo(units, divisor).Float64()
	return f + 0, [...]Side{Above, 0, Below}[accuracy-big.Below] // adding 0 leaves no −0
}
