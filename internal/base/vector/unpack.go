package vector

// This file has the loops that decode the samples of a series. Their kernels are in AVX-512, and take any number of values.

// widestUnpacked is the most bits of a number that [Unpack] takes.
const widestUnpacked = 56

// Unpack sets dst to least plus each of the numbers that are packed in b from some bit on, lowest bits first. Bits past the end are zeros.
// It does nothing, and returns false, unless it has a kernel for that.
func Unpack(dst []int64, b []byte, at, width uint, least int64) bool {
	if !accelerated || !hasWide || len(dst) == 0 || width > widestUnpacked || at/8 >= uint(len(b)) {
		return false
	}
	bitsKernel(&dst[0], len(dst), &b[at/8], len(b)-int(at/8), at%8, width, least)
	return true
}

// Accumulate replaces each of v with the sum of a start and the changes up to it. If zigzag is set, the lowest bit of each is its sign.
func Accumulate(v []int64, start int64, zigzag bool) {
	if accelerated && hasWide && len(v) > 0 {
		accumulateKernel(&v[0], len(v), start, zigzag)
		return
	}
	for i, change := range v {
		if zigzag {
			change = int64(uint64(change)>>1) ^ -(change & 1)
		}
		start += change
		v[i] = start
	}
}

// Unscale sets dst to each of v times a factor, divided by a power.
func Unscale(dst []float64, v []int64, factor, power float64) {
	dst = dst[:len(v)]
	switch {
	case accelerated && hasWide && len(v) > 0:
		unscaleKernel(&dst[0], &v[0], len(v), factor, power)
	case power == 1:
		for i, x := range v {
			dst[i] = float64(x) * factor
		}
	default:
		for i, x := range v {
			dst[i] = float64(x) * factor / power
		}
	}
}

// Fill sets each of dst to v.
func Fill(dst []float64, v float64) {
	const few = 16
	done := min(len(dst), few)
	for i := range done {
		dst[i] = v
	}
	for done < len(dst) {
		done += copy(dst[done:], dst[:done])
	}
}
