package vector

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// fewLanes is the most that are quicker one by one.
const fewLanes = 2

// dropLanes has, for each mask of four lanes, all ones in those that are not set.
//
//nolint:unused // the assembly reads it
var dropLanes = func() (table [16][4]int64) {
	for m := range table {
		for i := range 4 {
			table[m][i] = int64(m>>i&1) - 1
		}
	}
	return table
}()

// TotalUnits returns the sum of up to a thousand whole numbers of units, each up to 2⁵³ or infinite.
func TotalUnits(units []float64, places int) exact.Sum {
	var sum int64
	for _, n := range units {
		if math.Abs(n) > math.MaxFloat64 {
			return exact.Binary(n)
		}
		sum += int64(n)
	}
	return exact.Decimal(sum, places)
}

// TotalBinary returns the sum of some figures, each as [exact.Binary] counts it. Here NaN is allowed.
func TotalBinary(figures []float64) (total exact.Sum) {
	const few = 24 // up to which integers are quicker than vectors
	if len(figures) <= few {
		if usual, ok := exact.TotalUsual(figures); ok {
			return usual
		}
	}
	for len(figures) > 0 {
		some := figures[:min(len(figures), cutTogether)]
		figures = figures[len(some):]
		least, greatest := Extremes(some)
		if high, low, ok := cut(some, least, greatest); ok {
			total = total.Add(exact.Binary(high)).Add(exact.Binary(low))
			continue
		}
		for _, f := range some {
			if total = total.Add(exact.Binary(f)); total.IsInf() {
				return total
			}
		}
	}
	return total
}

// cutTogether is how many figures leave [cut] room for their sums.
const cutTogether = 64

// cut cuts figures at two binary places, which the largest one sets, and adds up the parts. Floats add those without
// rounding. It fails if a figure has digits below both places.
func cut(figures []float64, least, greatest float64) (high, low float64, ok bool) {
	if len(figures) <= 2 {
		return 0, 0, false
	}
	exponent := largestExponent(least, greatest)
	if exponent < 100 || exponent > 2000 {
		return 0, 0, least == 0 && greatest == 0 && !slices.ContainsFunc(figures, math.IsNaN)
	}
	return cutAt(figures, exponent)
}

func largestExponent(least, greatest float64) uint64 {
	return max(math.Float64bits(least)<<1, math.Float64bits(greatest)<<1) >> 53
}

// A cut leaves cutRoom bits above the largest figure, and its two places are cutBits apart.
const cutRoom, cutBits = 7, 46

// cutAt is cut for figures whose exponents are at most some.
func cutAt(figures []float64, exponent uint64) (high, low float64, ok bool) {
	// Adding one of these, and taking it away again, rounds to its last digit.
	coarse, fine := math.Float64frombits((exponent+cutRoom)<<52|1<<51), math.Float64frombits((exponent+cutRoom-cutBits)<<52|1<<51)
	var left uint64
	i := blocks(len(figures))
	if i > 0 {
		high, low, left = cutKernel(&figures[0], i, coarse, fine)
	}
	for _, f := range figures[i:] {
		first := f + coarse - coarse
		second := f - first + fine - fine
		high, low, left = high+first, low+second, left|math.Float64bits(f-first-second)
	}
	return high, low, left<<1 == 0
}
