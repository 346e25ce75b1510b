package vector

import (
	"math"
	"math/bits"
)

// wholeBits is the float whose low bits, once a whole number below 2^32 is added to it, are that number.
const wholeBits = 1 << 52

// Short returns those of some lanes whose counts fall short of a total by at least one, two and three. No count
// in those lanes is above the total.
func Short(counts *[64]float64, total float64, lanes uint64) (one, two, three uint64) {
	if accelerated && total <= math.MaxInt32 && bits.OnesCount64(lanes) > fewLanes {
		one, two, three = shortKernel(counts, wholeBits+total)
		return one & lanes, two & lanes, three & lanes
	}
	for ; lanes != 0; lanes &= lanes - 1 {
		switch lane, short := lanes&-lanes, total-counts[bits.TrailingZeros64(lanes)%64]; {
		case short > 2:
			three |= lane
			fallthrough
		case short > 1:
			two |= lane
			fallthrough
		case short > 0:
			one |= lane
		}
	}
	return one, two, three
}

// NotZero returns the lanes whose counts are not 0.
func NotZero(counts *[64]float64) (lanes uint64) {
	if accelerated {
		return notZeroKernel(counts)
	}
	for lane, n := range counts {
		if n != 0 {
			lanes |= 1 << lane
		}
	}
	return lanes
}
