package exact

import (
	"slices"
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
	// Neighbours mostly have the same places. After a few surprises, they are taken for unrounded floats.
	const patience = 4
	for some := range slices.Chunk(values, MostTerms) {
		for surprises, places := 0, 0; len(some) > 0 && surprises < patience; surprises++ {
			digits, taken := AddDigits(some, tens[places])
			total, some = total.Add(Decimal(digits, places)), some[taken:]
			if len(some) == 0 {
				break
			}
			if next, ok := Places(some[0]); ok {
				places = next
			}
			total, some = total.Add(Of(some[0])), some[1:]
		}
		for _, v := range some {
			total = total.Add(Of(v))
		}
	}
	return total
}
