package vector

import "math"

// This file works step by step on columns of floats, in which NaN stands for no number.

// Keep sets each figure of dst to that of v, if that is greater, or else less. It passes over the places at which where has no number.
func Keep(dst, v, where []float64, less bool) {
	v, where = v[:len(dst)], where[:len(dst)]
	if hasWide && len(v) > 0 {
		keepKernel(&dst[0], &v[0], &where[0], len(v), less)
		return
	}
	for i, x := range v {
		if where[i] == where[i] && (less && x < dst[i] || !less && x > dst[i]) {
			dst[i] = x
		}
	}
}

// CountNumbers adds 1 to each count whose figure is a number.
func CountNumbers(counts []int32, v []float64) {
	v = v[:len(counts)]
	if hasWide && len(v) > 0 {
		countNumbersKernel(&counts[0], &v[0], len(v))
		return
	}
	for i, x := range v {
		if x == x {
			counts[i]++
		}
	}
}

// FirstUnusual returns the index of the first figure that is not finite or is −0, or else their number.
func FirstUnusual(v []float64) int {
	if hasWide && len(v) > 0 {
		return firstUnusualKernel(&v[0], len(v))
	}
	for i, x := range v {
		if x-x != 0 || math.Float64bits(x) == 1<<63 {
			return i
		}
	}
	return len(v)
}
