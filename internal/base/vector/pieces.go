package vector

import "unsafe"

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

// Cut is a slot of an hour, and the sums of the hour's pieces and codes up to there.
type Cut struct {
	// The hour has the pieces from From to To-1. Its codes begin at the byte Codes, and each has Width bytes, which is 0, 1 or 2.
	From, To, Codes, Width uint32
	Slot                   uint32
	// Marked counts the pieces that cover the slot, have the fourth flag, and whose rank is among the Marks.
	Marked uint32
	Marks  [4]uint64

	// flagged has the results of [Cut.Pair].
	flagged [8]uint32
	// Before has the slots before the cut of the pieces with the sixth flag, each times the weight of its rank. Within has
	// the weights of those that cover it.
	Before, Within int64
	// Sum adds up the codes before the slot.
	Sum int64
}

const beforeBits = 23

// Pair counts the pieces whose kind has flag 2k in its low half, and those with the next flag in its high one, for k below 3.
// It counts the slots that they have before the cut, or else those that they have within it.
func (c *Cut) Pair(k int, within bool) int64 {
	const halves = 1<<32 + 1
	both := uint64(c.flagged[2*k]) | uint64(c.flagged[2*k+1])<<32
	if within {
		return int64(both >> beforeBits & ((1<<(32-beforeBits) - 1) * halves))
	}
	return int64(both & ((1<<beforeBits - 1) * halves))
}

// Cutting is what some cuts refer to. From its lowest bits on, a piece has 10 for its first slot, 10 for the slot after its
// last, 4 for its kind and 8 for its rank.
type Cutting struct {
	Pieces []uint32
	// Codes are quickest with room for [Overread] more.
	Codes []byte
	// Flags are by kind. The Weights are not negative, and are either empty or there for every rank.
	Flags   *[16]byte
	Weights []int32
	// Memory is meanwhile asked for these.
	NextPieces []uint32
	NextCodes  []byte
}

// Words returns some pieces as plain numbers, in the same memory.
func Words[P ~uint32](pieces []P) []uint32 {
	return unsafe.Slice((*uint32)(unsafe.Pointer(unsafe.SliceData(pieces))), len(pieces))
}

// Sum works out some cuts. No rank may have two pieces with the same flag in one slot.
func (g *Cutting) Sum(cuts []Cut) {
	if accelerated && len(cuts) > 0 && (len(g.Codes) == 0 || cap(g.Codes)-len(g.Codes) >= Overread) {
		lines := func(bytes int) int { return (bytes + 64*len(cuts) - 1) / (64 * len(cuts)) }
		cutsKernel(&cuts[0], len(cuts), g, lines(4*len(g.NextPieces)), lines(len(g.NextCodes)))
		return
	}
	for i := range cuts {
		c := &cuts[i]
		c.flagged, c.Marked, c.Before, c.Within, c.Sum = [8]uint32{}, 0, 0, 0, 0
		for _, p := range g.Pieces[c.From:c.To] {
			from, to, own := p&1023, p>>10&1023, uint32(g.Flags[p>>20&15])
			before, within := max(min(c.Slot, to), from)-from, uint32(0)
			if from <= c.Slot && c.Slot < to {
				within = 1
			}
			for k := range 6 {
				c.flagged[k] += own >> k & 1 * (before | within<<beforeBits)
			}
			c.Marked += own >> 3 & within & uint32(c.Marks[p>>30]>>(p>>24&63))
			if len(g.Weights) > 0 {
				weight := int64(own>>5&1) * int64(g.Weights[p>>24])
				c.Before, c.Within = c.Before+weight*int64(before), c.Within+weight*int64(within)
			}
		}
		if c.Width > 0 {
			c.Sum = int64(SumCodes(g.Codes[c.Codes:][:c.Slot*c.Width], int(c.Width)))
		}
	}
}
