package exact

import (
	"encoding/binary"
	"math/big"
	"math/bits"
)

// A sum begins with one of these tags, or with 32 × its number of words + 2 × its places + 1 if it is negative. Its
// power of two then follows in a byte, and the words of its odd factor as varints, the lowest first; see [Sum.factors].
// So a small whole number or decimal takes three or four bytes.
const (
	tagZero = iota
	tagPlusInf
	tagMinusInf
	// These have the power of two as a varint, then the length of the odd factor, and its bytes, the highest first.
	tagWide
	tagNegativeWide

	tagWords = 32
)

// Append appends the sum. Its bytes say where they end.
func (s Sum) Append(b []byte) []byte {
	if s.wide != nil || s.high == 1<<63 {
		return appendWide(b, s.units())
	}
	if s == (Sum{}) {
		return append(b, tagZero)
	}
	size, negative := s.size()
	odd, twos, places := size.factors()
	words := []uint64{odd.low, odd.middle, odd.high}
	for words[len(words)-1] == 0 {
		words = words[:len(words)-1]
	}
	tag := byte(tagWords*len(words) + 2*places)
	if negative {
		tag++
	}
	b = append(b, tag, byte(twos))
	for _, word := range words {
		b = binary.AppendUvarint(b, word)
	}
	return b
}

func appendWide(b []byte, units *big.Float) []byte {
	var negative byte
	if units.Signbit() {
		negative = 1
	}
	if units.IsInf() {
		return append(b, tagPlusInf+negative)
	}
	twos := units.MantExp(nil) - int(units.MinPrec())
	odd, _ := new(big.Float).SetMantExp(units, -twos).Int(nil)
	digits := odd.Bytes()
	b = binary.AppendVarint(append(b, tagWide+negative), int64(twos))
	return append(binary.AppendUvarint(b, uint64(len(digits))), digits...)
}

// Read undoes [Sum.Append], and returns how many bytes the sum takes. That is 0 if they are malformed.
func Read(b []byte) (s Sum, length int) {
	if len(b) == 0 {
		return Sum{}, 0
	}
	switch b[0] {
	case tagZero:
		return Sum{}, 1
	case tagPlusInf:
		return Sum{wide: plusInf}, 1
	case tagMinusInf:
		return Sum{wide: minusInf}, 1
	case tagWide, tagNegativeWide:
		return readWide(b)
	}
	var odd [3]uint64
	words, places := int(b[0]/tagWords), int(b[0]%tagWords/2)
	if words == 0 || words > len(odd) || places > MaxPlaces || len(b) < 2 {
		return Sum{}, 0
	}
	length = 2
	for i := range words {
		word, n := binary.Uvarint(b[length:])
		if n <= 0 {
			return Sum{}, 0
		}
		odd[i], length = word, length+n
	}
	scale := fives[MaxPlaces-places]
	over, low := bits.Mul64(odd[0], scale)
	further, middle := bits.Mul64(odd[1], scale)
	s = Sum{low: low, middle: middle, high: odd[2] * scale}.plus(Sum{middle: over, high: further})
	return s.shiftedUp(int(b[1])).signed(b[0]%2 == 1), length
}

func readWide(b []byte) (_ Sum, length int) {
	twos, n := binary.Varint(b[1:])
	if n <= 0 || twos < -wideBits/2 || twos > wideBits/2 {
		return Sum{}, 0
	}
	size, m := binary.Uvarint(b[1+n:])
	if m <= 0 || size > uint64(min(len(b)-1-n-m, (wideBits/2-int(twos))/8)) {
		return Sum{}, 0
	}
	length = 1 + n + m + int(size)
	units := newWide().SetInt(new(big.Int).SetBytes(b[1+n+m : length]))
	if b[0] == tagNegativeWide {
		units.Neg(units)
	}
	return Sum{wide: units.SetMantExp(units, int(twos))}, length
}
