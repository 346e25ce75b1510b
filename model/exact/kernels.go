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
			if float64(whole) != v || uint64(whole+maxDigits) >= 2*maxDigits {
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
		var p parts
		n := min(len(values), partsTogether)
		if accelerated && n > 1 && partsKernel(&p, &values[0], n) {
			total, values = total.Add(p.sum()), values[n:]
		} else {
			total, values = total.Add(totalOneByOne(values[:n])), values[n:]
		}
	}
	return total
}

// totalOneByOne takes neighbours to have the same places, and after a few surprises to be unrounded floats.
func totalOneByOne(values []float64) (total Sum) {
	const patience = 4
	for surprises, places := 0, 0; len(values) > patience && surprises < patience; surprises++ {
		digits, taken := AddDigits(values, tens[places])
		if total, values = total.Add(Decimal(digits, places)), values[taken:]; len(values) == 0 {
			break
		}
		if next, ok := Places(values[0]); ok {
			places = next
		}
		total, values = total.Add(Of(values[0])), values[1:]
	}
	for _, v := range values {
		total = total.Add(Of(v))
	}
	return total
}

// TotalUsual returns the sum of up to a thousand figures, each as [Binary] counts it. It fails unless all are 0, or have
// a size from 2⁻¹² to 2⁵², since it adds them as whole numbers of 2⁻⁶⁴.
func TotalUsual(figures []float64) (_ Sum, ok bool) {
	var high, low, shifts uint64
	for _, f := range figures {
		word := math.Float64bits(f)
		mantissa, shift := int64(word&(1<<52-1)|1<<52), word<<1>>53-(1075-64)
		if word<<1 == 0 {
			mantissa, shift = 0, 0
		}
		sign := int64(word) >> 63
		mantissa = (mantissa ^ sign) - sign
		var carry uint64
		low, carry = bits.Add64(low, uint64(mantissa)<<(shift%64), 0)
		high, _ = bits.Add64(high, uint64(mantissa>>1>>(^shift%64)), carry)
		shifts |= shift
	}
	total := Decimal(int64(high), 0)
	over, under := bits.Mul64(low, fives[MaxPlaces]<<MaxPlaces)
	return total.plus(Sum{low: under, middle: over}), shifts < 64
}

// These are for [Fixed].
const (
	FixedBits = 56
	MostShift = unitShift - FixedBits
)

// Fixed returns (high + low / 2^FixedBits) / 2^shift, for a shift from 0 to MostShift.
func Fixed(high, low int64, shift int) Sum {
	return inFives(high).shiftedUp(FixedBits).plus(inFives(low)).shiftedUp(MostShift - shift)
}

// inFives returns n / 2^unitShift.
func inFives(n int64) Sum {
	middle, low := bits.Mul64(uint64(n), fives[MaxPlaces])
	return Sum{low: low, middle: middle - fives[MaxPlaces]&uint64(n>>63), high: uint64(n >> 63)}
}
