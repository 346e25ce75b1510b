package vector

import (
	"math"
	"math/bits"
)

// wholeBits is the float whose low bits, once a whole number below 2^32 is added to it, are that number.
const wholeBits = 1 << 52

// BucketLanes has a bit for each lane of a [Bucket].
type BucketLanes = [BucketPages]uint64

// Shortfall compares the counts of a bucket's lanes with its slots. It reuses its memory.
type Shortfall struct {
	// Totals has each lane's counts so far.
	Totals [BucketPages * Lanes]float64
	// Seen has the lanes whose counts are not 0, and Short those that have fewer than the slots, less one for each of two sets
	// that has them. Both mean nothing beyond the last lane.
	Seen, Short BucketLanes
}

// Take takes the counts of n lanes, which reach to the end of their last page.
func (s *Shortfall) Take(counts []float64, n int, slots float64, before, after *BucketLanes) {
	_ = counts[(n-1)|(Lanes-1)]
	if accelerated && hasWide {
		shortfallKernel(s, &counts[0], len(s.Totals[:n]), slots, before, after)
		return
	}
	Add(s.Totals[:n], s.Totals[:n], counts)
	for page := range (n-1)/Lanes + 1 {
		one, two, three, some := short((*[Lanes]float64)(counts[page*Lanes:]), slots, 1<<(n-page*Lanes)-1)
		s.Seen[page], s.Short[page] = some, three|two&^(before[page]&after[page])|one&^(before[page]|after[page])
	}
}

// short returns the lanes of a set whose counts fall short of a total by at least one, two and three, which means nothing for a count
// above the total. It also returns the lanes whose counts are not 0.
func short(counts *[64]float64, total float64, lanes uint64) (one, two, three, some uint64) {
	if accelerated && total <= math.MaxInt32 && bits.OnesCount64(lanes) > fewLanes {
		one, two, three, some = shortKernel(counts, wholeBits+total, lanes)
		return one & lanes, two & lanes, three & lanes, some & lanes
	}
	for ; lanes != 0; lanes &= lanes - 1 {
		lane, count := lanes&-lanes, counts[bits.TrailingZeros64(lanes)%64]
		switch lacks := total - count; {
		case lacks > 2:
			three |= lane
			fallthrough
		case lacks > 1:
			two |= lane
			fallthrough
		case lacks > 0:
			one |= lane
		}
		if count != 0 {
			some |= lane
		}
	}
	return one, two, three, some
}
