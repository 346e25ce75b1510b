package vector

import "math"

// Falls returns the sum, in any order, of those finite values that a lower one follows, and whether they are all whole.
func Falls(v []float64) (sum float64, whole bool) {
	i, whole := blocks(max(len(v)-1, 0)), true
	if i > 0 {
		sum, whole = fallsKernel(&v[0], i)
	}
	for ; i+1 < len(v); i++ {
		fell := math.Float64frombits(math.Float64bits(v[i]) & uint64(int64(math.Float64bits(v[i+1]-v[i]))>>63)) // a branch would be taken at random
		sum, whole = sum+fell, whole && fell == math.Trunc(fell)
	}
	return sum, whole
}
