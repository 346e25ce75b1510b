package vector

import (
	"math"
	"math/bits"
)

// wholeBits is the float whose low bits, once a whole number below 2^32 is added to it, are that number.
const wholeBits = 1 << 52

// Short returns those of some lanes whose counts fall short of a total by at least one, two and three, which means nothing for a count
// above the total. It also returns those whose counts are not 0.
func Short(counts *[64]float64, total float64, lanes uint64) (one, two, three, some uint64) {
	if accelerated && total <= math.MaxInt32 && bits.OnesCount64(lanes) > fewLanes {
		one, two, three, some = shortKernel(counts, wholeBits+total, lanes)
		return one & lanes, two & lanes, three & lanes, some & lanes
	}
	for ; lanes != 0; lanes &= lanes - 1 {
		lane, count := lanes&-lanes, counts[bits.TrailingZeros64(lanes)%64]
		switch short := total - count; {
		case short > 2:
			three |= lane
			fallthrough
		case short > 1:
			two |= lane
			fallthrough
		case short > 0:
			one |= lane
		}
		if count != 0 {
			some |= lane
		}
	}
	return one, two, three, some
}
