package tile

import (
	"encoding/binary"
	"math/bits"
)

// This file has the loops that levels need, each with a twin in AVX2 as in kernels.go.

// laneValues sets the value of a lane in each of a tile's rows, and returns the rows in which it has a reading.
// What it sets for the others means nothing.
func laneValues(values *[tileRows]float64, rows *[tileRows]row, lane int, s *scale) (present uint64) {
	if accelerated {
		return laneValuesKernel(&values[0], &rows[0][lane], s.base[lane], s.factor, s.power)
	}
	for r := range rows {
		values[r] = s.value(lane, rows[r][lane], 1)
		present |= uint64(min(rows[r][lane], 1)) << r
	}
	return present
}

// sumChanges sets, for each of some rows, the sum of its changes in some lanes. It never spreads them to
// their lanes, as expand must. It may write on to a multiple of four rows.
func sumChanges(sums []float64, masks []byte, stride int, changes []int32, lanes uint64) {
	if accelerated && extractsBits && len(sums) > 0 {
		sumChangesKernel(&sums[0], &masks[0], stride, &changes[0], len(sums), lanes)
		return
	}
	for r := range sums {
		var sum int32
		for m := binary.LittleEndian.Uint64(masks[r*stride:]); m != 0; m, changes = m&(m-1), changes[1:] {
			sum += changes[0] & -int32(lanes>>bits.TrailingZeros64(m)&1)
		}
		sums[r] = float64(sum)
	}
}

// addRunning adds to each of dst the sum of the steps up to its own, times factor. The steps
// are whole numbers whose sums are exact, so the order of adding them makes no difference.
func addRunning(dst, steps []float64, sum, factor float64) {
	i := 0
	if accelerated && len(dst) >= 4 {
		i = len(dst) &^ 3
		sum = addRunningKernel(&dst[0], &steps[:i][0], i, sum, factor)
	}
	for ; i < len(dst); i++ {
		sum += steps[i]
		dst[i] += sum * factor
	}
}
