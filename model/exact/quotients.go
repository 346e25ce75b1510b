package exact

import (
	"math"
	"math/bits"
)

// Quotients adds up fractions of whole numbers, far quicker than [Quotient] and a [Sum] would. One that is a short decimal
// counts as that, and any other as the binary value of its nearest float64. It takes up to 2³¹ of them.
type Quotients struct {
	// These have the terms of usual sizes, each as one signed number: of 2⁻⁶⁴, and of 10^-MaxPlaces.
	binary, decimal [2]uint64
}

// Add adds n / d, of which n must be below 2⁵¹ in size, and d from 1 to 2⁵³. It returns the size of the quotient if that was
// rounded, and otherwise 0. One of unusual size goes to rest.
func (q *Quotients) Add(n, d int64, rest *Sum) (rounded float64) {
	v := float64(n) / float64(d)
	word := math.Float64bits(v)
	exponent := int(word>>52&0x7ff) - 1023
	if exponent < 4 { // so it has all places, if it is short
		if digits := Nearest(v * 1e14); digits*d == n*1e14 { // they differ by less than would wrap
			addPair(&q.decimal, uint64(digits), uint64(digits>>63))
			return 0
		}
	} else if digits, places, ok := short(v); digits*d == n*int64(tens[places]) && ok {
		rest.AddDecimal(digits, places)
		return 0
	}
	shift := uint(exponent + 12)
	if shift >= 12+31 {
		*rest = rest.Add(Binary(v))
		return math.Abs(v)
	}
	sign := int64(word) >> 63
	mantissa := (int64(word&(1<<52-1)|1<<52) ^ sign) - sign
	addPair(&q.binary, uint64(mantissa)<<shift, uint64(mantissa>>1>>(^shift%64)))
	return math.Abs(v)
}

func addPair(sum *[2]uint64, low, high uint64) {
	var carry uint64
	sum[0], carry = bits.Add64(sum[0], low, 0)
	sum[1], _ = bits.Add64(sum[1], high, carry)
}

// Sum returns that of the terms which did not go to a rest.
func (q *Quotients) Sum() Sum {
	over, under := bits.Mul64(q.binary[0], fives[MaxPlaces]<<MaxPlaces)
	return Decimal(int64(q.binary[1]), 0).plus(Sum{low: under, middle: over}).plus(Sum{middle: q.decimal[0], high: q.decimal[1]})
}

// Nearest returns the whole number that is nearest to a value below 2⁵¹ in size.
func Nearest(v float64) int64 {
	const noFraction = 0x1.8p52
	return int64(math.Float64bits(float64(v)+noFraction) - math.Float64bits(noFraction))
}

// AllDigits sets the digits of as many values, and returns the places that they have in common, if all are short decimals.
func AllDigits(digits []int64, values []float64) (places int, ok bool) {
	for {
		taken, power := 0, tens[places]
		for ; taken < len(values); taken++ {
			d := Nearest(values[taken] * power)
			digits[taken] = d
			if float64(d)/power != values[taken] || uint64(d+maxDigits-1) >= 2*maxDigits-1 {
				break
			}
		}
		if taken == len(values) {
			return places, true
		}
		more, isShort := Places(values[taken])
		if !isShort || more <= places {
			return 0, false
		}
		places = more
	}
}

// WholeQuotient is [Quotient] for whole numbers as [Quotients.Add] takes them.
func WholeQuotient(n, d int64) (float64, Side) {
	v := float64(n) / float64(d)
	if digits, places, ok := short(v); ok {
		return v, sideOf(float64(n*int64(tens[places]) - digits*d))
	}
	return v, sideOf(math.FMA(-v, float64(d), float64(n)))
}
