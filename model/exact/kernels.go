package exact

import (
	"math"
	"math/bits"
)

// MostTerms is how many short decimals can be added up as integers.
const MostTerms = 2048

// AddDigits adds up the [Digits] of at most MostTerms values, up to the first that has none, and returns how many it took.
func AddDigits(values []float64, power float64) (sum int64, taken int) {
	if power == 1 { // no division
		for i, v := range values {
			whole := int64(v)
			if float64(whole) != v || uint64(whole+MaxDigits) >= 2*MaxDigits {
				return sum, i
			}
			sum += whole
		}
		return sum, len(values)
	}
	for i, v := range values {
		digits, ok := Digits(v, power)
		if !ok {
			return sum, i
		}
		sum += int64(digits)
	}
	return sum, len(values)
}

// Total returns the sum of some readings or limits, each as [Of] counts it.
func Total(values []float64) (total Sum) {
	for len(values) > 0 {
		some := values[:min(len(values), MostTerms)]
		values = values[len(some):]
		whole, taken := AddDigits(some, 1)
		all := parts{whole: whole}
		for _, v := range some[taken:] {
			if p, ok := partsOf(v); ok {
				all = parts{all.whole + p.whole, all.decimals + p.decimals, all.high + p.high, all.low + p.low}
			} else {
				total = total.Add(Of(v))
			}
		}
		total = total.Add(all.sum())
	}
	return total
}

// parts is a whole number and a fraction: in units of the last decimal place, of 2^-partBits, and of the square of that.
// Parts add up without carries.
type parts struct{ whole, decimals, high, low int64 }

const partBits = unitShift / 2

// partsOf returns what a reading counts as, unless it is tiny or large. A quarter of all unrounded floats happen to be short
// decimals, so it works out both kinds of fraction, and does not branch on which one counts.
func partsOf(v float64) (_ parts, ok bool) {
	if !(math.Abs(v) < 1<<45) {
		return parts{}, false
	}
	places, whole := mostPlacesOf(v), int64(v)
	digits := math.RoundToEven(v * tens[places])
	var isShort int64
	if digits/tens[places] == v {
		isShort = -1
	}
	decimals := (int64(digits) - whole*int64(tens[places])) * int64(tens[MaxPlaces-places])
	fraction := (v - float64(whole)) * (1 << partBits)
	high := int64(fraction)
	fraction = (fraction - float64(high)) * (1 << partBits)
	low := int64(fraction)
	return parts{whole, decimals & isShort, high &^ isShort, low &^ isShort}, float64(low) == fraction || isShort != 0
}

func (p parts) sum() Sum {
	inFives := func(n int64) Sum {
		middle, low := bits.Mul64(uint64(n), fives[MaxPlaces])
		return Sum{low: low, middle: middle - fives[MaxPlaces]&uint64(n>>63), high: uint64(n >> 63)}
	}
	decimals := Sum{middle: uint64(p.decimals), high: uint64(p.decimals >> 63)}
	return Decimal(p.whole, 0).plus(decimals).plus(inFives(p.high).shiftedUp(partBits)).plus(inFives(p.low))
}

// plus is Add for words that cannot overflow.
func (s Sum) plus(o Sum) Sum {
	low, carry := bits.Add64(s.low, o.low, 0)
	middle, carry := bits.Add64(s.middle, o.middle, carry)
	return Sum{low: low, middle: middle, high: s.high + o.high + carry}
}
