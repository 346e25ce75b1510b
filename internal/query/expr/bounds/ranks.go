package bounds

import (
	"math/bits"
	"slices"
)

// sortAround puts in their places the values on which a quantile can rest, once up to so many more have been merged
// in. The rest are left on the right side of those.
func sortAround(values []float64, share float64, more int) {
	switch {
	case slices.ContainsFunc(values, func(v float64) bool { return v != v }):
		slices.Sort(values)
	case share >= 0 && share <= 1:
		rank := int(share * float64(len(values)))
		sortRanks(values, rank-more-2, rank+more+3)
	}
}

// sortRanks is a quicksort that goes on only where the ranks from first to before end lie.
func sortRanks(values []float64, first, end int) {
	// Unlucky pivots cannot make it slower than a whole sort.
	for rounds := 2 * bits.Len(uint(len(values))); rounds > 0 && len(values) > 2*(end-first)+16; rounds-- {
		a, b, c := values[0], values[len(values)/2], values[len(values)-1]
		pivot := max(min(a, b), min(max(a, b), c))
		below := moveToFront(values, func(v float64) bool { return v < pivot })
		if end <= below {
			values = values[:below]
			continue
		}
		upTo := below + moveToFront(values[below:], func(v float64) bool { return v == pivot })
		if first < below {
			sortRanks(values[:below], first, below)
		}
		if end <= upTo {
			return
		}
		values, first, end = values[upTo:], max(first-upTo, 0), end-upTo
	}
	slices.Sort(values)
}

// moveToFront returns how many values pass a test. It has no branch that depends on them.
func moveToFront(values []float64, passes func(float64) bool) (n int) {
	for i, v := range values {
		values[i], values[n] = values[n], v
		step := 0
		if passes(v) {
			step = 1
		}
		n += step
	}
	return n
}
