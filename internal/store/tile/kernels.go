package tile

import (
	"encoding/binary"
	"math/bits"
)

// This file has the loops over the rows of format 2. Each has a portable form here, and one in AVX2 that gives
// the same result bit for bit. The kernels check no bounds: a block is validated before they see it,
// and leaves room for them to read past its end.

// row has a number for each lane.
type row = [Lanes]int32

// overread is how far past the end of packed numbers a kernel may read.
const overread = 4 * Lanes

// widen sets dst to signed numbers of 0, 4, 8, 16 or 32 bits, plus bias. It may write on to a multiple of 16.
func widen(dst []int32, src []byte, width uint8, bias int32) {
	if accelerated && len(dst) > 0 {
		widenKernel(&dst[0], &src[0], len(dst), int(width), bias)
		return
	}
	for i := range dst {
		dst[i] = packedAt(src, width, i) + bias
	}
}

func packedAt(src []byte, width uint8, i int) int32 {
	switch width {
	case 0:
		return 0
	case 4:
		return int32(int8(src[i/2]<<(4-i%2*4))) >> 4
	case 8:
		return int32(int8(src[i]))
	case 16:
		return int32(int16(binary.LittleEndian.Uint16(src[2*i:])))
	}
	return int32(binary.LittleEndian.Uint32(src[4*i:]))
}

// expand sets each row after the first to the one before, plus a change in each lane of its mask. The
// masks lie stride bytes apart.
func expand(rows []row, masks []byte, stride int, changes []int32) {
	if accelerated && len(rows) > 1 {
		expandKernel(&rows[0], &masks[0], stride, &changes[0], len(rows)-1)
		return
	}
	for r := range rows[1:] {
		next := &rows[r+1]
		*next = rows[r]
		for m := binary.LittleEndian.Uint64(masks[r*stride:]); m != 0; m, changes = m&(m-1), changes[1:] {
			next[bits.TrailingZeros64(m)%Lanes] += changes[0]
		}
	}
}

// spread has, for each mask of eight lanes, 8 plus the rank of each lane that is set, and 0 for the others.
//
//nolint:unused // the assembly reads it
var spread = func() (table [256][8]int32) {
	for m := range table {
		for i := range 8 {
			table[m][i] = int32(m >> i & 1 * (8 + bits.OnesCount(uint(m)&(1<<i-1))))
		}
	}
	return table
}()

// sumRows sets, for each row, the sum of its heights in some lanes, and those of the lanes that have one.
func sumRows(sums []int32, present []uint64, rows []row, keep *row) {
	if accelerated && len(rows) > 0 {
		sumRowsKernel(&sums[:len(rows)][0], &present[:len(rows)][0], &rows[0], len(rows), keep)
		return
	}
	for r := range rows {
		sums[r], present[r] = 0, 0
		for i, height := range &rows[r] {
			height &= keep[i]
			sums[r], present[r] = sums[r]+height, present[r]|uint64(min(height, 1))<<i
		}
	}
}
