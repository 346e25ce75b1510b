package exact

import (
	"math"
	"slices"
)

// MostDigits is how many short decimals can be added up as integers.
const MostDigits = 2048

// AddDigits adds up the [Digits] of at most MostDigits values, up to the first that has none, and returns how many it took.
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
	// Neighbours mostly have the same places. After a few surprises, they are taken for unrounded floats.
	const patience = 4
	for some := range slices.Chunk(values, MostDigits) {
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

// TotalBinary returns the sum of some figures, each as [Binary] counts it.
func TotalBinary(figures []float64) (total Sum) {
	for some := range slices.Chunk(figures, splitTogether) {
		if high, low, ok := split(some); ok {
			total = total.Add(Binary(high)).Add(Binary(low))
			continue
		}
		for _, f := range some {
			total = total.Add(Binary(f))
		}
	}
	return total
}

// splitTogether is how many figures leave [split] room for their sums.
const splitTogether = 64

// split cuts figures at two binary places, which the largest one sets, and adds up the parts. Floats then add without
// rounding. It fails if a figure has digits below both places.
func split(figures []float64) (high, low float64, ok bool) {
	var largest uint64
	for _, f := range figures {
		largest = max(largest, math.Float64bits(f)<<1>>53)
	}
	if len(figures) <= 2 || largest < 100 || largest > 2000 {
		return 0, 0, false
	}
	// Adding one of these, and taking it away again, rounds to its last digit.
	coarse := math.Float64frombits((largest+7)<<52 | 1<<51)
	fine := math.Float64frombits((largest+7-46)<<52 | 1<<51)
	var left uint64
	for _, f := range figures {
		first := f + coarse - coarse
		second := f - first + fine - fine
		high, low, left = high+first, low+second, left|math.Float64bits(f-first-second)
	}
	return high, low, left<<1 == 0
}
