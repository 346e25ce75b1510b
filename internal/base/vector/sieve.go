package vector

import (
	"math/bits"
	"slices"
	"unsafe"
)

// Sieve keeps the pieces of some ranks, as [SumPieces] knows them. It reuses its memory.
type Sieve struct {
	// passed has, for each block, how many pieces were kept before it, times 256, and a bit for each of its own that was.
	passed []uint32
}

// Sift appends each of some pieces whose rank is in a set. It is quickest if their list has room for another block.
func Sift[P ~uint32](s *Sieve, dst, pieces []P, ranks *[4]uint64) []P {
	n, kept := len(pieces), 0
	s.passed, dst = slices.Grow(s.passed[:0], n/Block+1)[:n/Block+1], slices.Grow(dst, n+Block)
	out := dst[len(dst):][:n+Block]
	if accelerated && cap(pieces)-n >= Block {
		siftKernel((*uint32)(unsafe.Pointer(&out[0])), (*uint32)(unsafe.Pointer(unsafe.SliceData(pieces))), &s.passed[0], len(s.passed), ranks)
		return dst[:len(dst)+s.Before(n)]
	}
	for block := range s.passed {
		passed := uint32(kept) << 8
		for i, p := range pieces[block*Block : min(block*Block+Block, n)] {
			keep := ranks[p>>30] >> (p >> 24 % 64) & 1
			out[kept], kept, passed = p, kept+int(keep), passed|uint32(keep)<<i
		}
		s.passed[block] = passed
	}
	return dst[:len(dst)+kept]
}

// Before returns how many of the pieces before one were last kept. It may be the one after the last.
func (s *Sieve) Before(piece int) int {
	passed := s.passed[uint(piece)/Block]
	return int(passed>>8) + bits.OnesCount32(passed&(1<<(uint(piece)%Block)-1))
}

// gathers has, for each mask of a block, the places that are set.
//
//nolint:unused // the assembly reads it
var gathers = func() (table [256][Block]byte) {
	for m := range table {
		for place := range Block {
			if m>>place&1 != 0 {
				table[m][bits.OnesCount(uint(m)&(1<<place-1))] = byte(place)
			}
		}
	}
	return table
}()
