// Package decimal reads the common kind of JSON number, several times as fast as strconv and to the same
// bits. That kind has no sign, no exponent and at most 19 digits.
package decimal

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// maxDigits is the most digits that always fit in 64 bits.
const maxDigits = 19

var powersOfTen = func() (powers [maxDigits + 1]uint64) {
	powers[0] = 1
	for i := 1; i < len(powers); i++ {
		powers[i] = 10 * powers[i-1]
	}
	return powers
}()

// Number is Digits / 10^Places.
type Number struct {
	Digits uint64
	Places int
}

// Scan reads the number at the beginning of b, and returns how many bytes it takes. That is 0 if b does
// not begin with a well-formed number of the common kind.
func Scan(b []byte) (n Number, length int) {
	n.Digits, length = addDigits(0, b, 0)
	if length == 0 || length > 1 && b[0] == '0' {
		return Number{}, 0
	}
	digits := length
	if length < len(b) && b[length] == '.' {
		n.Digits, length = addDigits(n.Digits, b, length+1)
		if n.Places = length - digits - 1; n.Places == 0 {
			return Number{}, 0
		}
	}
	if digits+n.Places > maxDigits || length < len(b) && b[length]|0x20 == 'e' {
		return Number{}, 0
	}
	return n, length
}

// addDigits appends to v the digits of b from a position on, and returns where they end. It takes up to eight at
// once, without a branch on how many: the lengths of numbers follow no pattern.
func addDigits(v uint64, b []byte, at int) (uint64, int) {
	const everyByte = 0x0101010101010101
	for ; at+8 <= len(b); at += 8 {
		x := binary.LittleEndian.Uint64(b[at:]) ^ '0'*everyByte
		n := bits.TrailingZeros64((x|(x+6*everyByte))&(0xf0*everyByte)) / 8 // the bytes before one that is over 9
		x <<= uint(64 - 8*n)
		x = (x*10 + x>>8) & 0x00ff00ff00ff00ff   // four numbers of two digits
		x = (x*100 + x>>16) & 0x0000ffff0000ffff // two of four
		if v = v*powersOfTen[n] + uint64(uint32(x*10000+x>>32)); n < 8 {
			return v, at + n
		}
	}
	for ; at < len(b) && b[at]-'0' <= 9; at++ {
		v = v*10 + uint64(b[at]-'0')
	}
	return v, at
}

// IsInt64 reports whether the number was written without a point, and fits in an int64.
func (n Number) IsInt64() bool { return n.Places == 0 && n.Digits <= math.MaxInt64 }

// Float returns the nearest float64.
func (n Number) Float() float64 {
	divisor := powersOfTen[n.Places]
	if n.Digits < 1<<53 { // both operands are exact, so the quotient is correctly rounded
		return float64(n.Digits) / float64(divisor)
	}
	// An integer division gives at least 63 bits of the quotient. Setting the lowest one if there is a
	// remainder keeps the conversion from taking what lies above a half for a tie.
	up, down := bits.LeadingZeros64(n.Digits), bits.LeadingZeros64(divisor)
	dividend := n.Digits << up
	quotient, remainder := bits.Div64(dividend>>1, dividend<<63, divisor<<down)
	scale := math.Float64frombits(uint64(1023+down-up-63) << 52)
	return float64(quotient|min(remainder, 1)) * scale
}
