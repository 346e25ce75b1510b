package vector

// AddCounts adds each of some counts to its counterpart in dst.
func AddCounts(dst []int32, counts []uint16) {
	dst = dst[:len(counts)]
	i := blocks(len(counts))
	if i > 0 {
		addCountsKernel(&dst[0], &counts[0], i)
	}
	for ; i < len(counts); i++ {
		dst[i] += int32(counts[i])
	}
}
