package vector

import (
	"math/bits"
	"unsafe"
)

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

// PieceSums adds up the slots that some pieces have before one.
type PieceSums struct {
	// Flagged has the slots of the pieces whose kind has each of the six lowest flags.
	Flagged [8]int32
	// Weighed has the slots with the sixth flag, each times the weight of its rank.
	Weighed int64
}

// piecesAtOnce is the most that the kernel takes.
const piecesAtOnce = 64

// SumPieces adds to some sums, and appends the pieces that cover the slot. From its lowest bits on, a piece has 10 for its first
// slot, 10 for the slot after its last, 4 for its kind and 8 for its rank. The weights are not negative, and are either
// empty or there for every rank. It is quickest if the list of pieces has room for another block.
func SumPieces[P ~uint32](s *PieceSums, covering, pieces []P, slot int, flags *[16]byte, weights []int32) []P {
	for accelerated && len(pieces) > 0 && cap(pieces)-len(pieces) >= Block-1 {
		n := min(len(pieces), piecesAtOnce)
		covered := piecesKernel(s, (*uint32)(unsafe.Pointer(&pieces[0])), n, slot, flags, unsafe.SliceData(weights), len(weights))
		for ; covered != 0; covered &= covered - 1 {
			covering = append(covering, pieces[bits.TrailingZeros64(covered)])
		}
		pieces = pieces[n:]
	}
	for _, p := range pieces {
		from, to, own := int(p&1023), int(p>>10&1023), int32(flags[p>>20&15])
		n := int32(max(min(slot, to)-from, 0))
		for k := range 6 {
			s.Flagged[k] += own >> k & 1 * n
		}
		if len(weights) > 0 {
			s.Weighed += int64(own>>5&1*n) * int64(weights[p>>24])
		}
		if from <= slot && slot < to {
			covering = append(covering, p)
		}
	}
	return covering
}
