package vector

import "math"

// Describe returns the least and the greatest of some numbers, and the low 32 bits of their sum.
func Describe(v []int32) (least, greatest, sum int32) {
	least, greatest = math.MaxInt32, math.MinInt32
	i := blocks(len(v))
	if i > 0 {
		least, greatest, sum = describeKernel(&v[0], i)
	}
	for _, x := range v[i:] {
		least, greatest, sum = min(least, x), max(greatest, x), sum+x
	}
	return least, greatest, sum
}

// AddWidened adds each of v, and a base, to its counterpart in dst.
func AddWidened(dst []int64, v []int32, base int64) {
	dst = dst[:len(v)]
	i := blocks(len(v))
	if i > 0 {
		addWidenedKernel(&dst[0], &v[0], i, base)
	}
	for ; i < len(v); i++ {
		dst[i] += int64(v[i]) + base
	}
}
