package vector

import "encoding/binary"

// A flip is a little-endian uint16 of row × 512 + lane, plus 256 if the lane comes, and not if it goes.

// Flipped adds up flips, each as 1 if it comes and else as -1.
type Flipped struct {
	All    int32
	Rows   int32 // each times its row
	Chosen int32 // those of some lanes
}

// flipsAtOnce is how many a kernel reads, also beyond the last.
const flipsAtOnce = 16

// AddFlips adds up rising flips, as far as those of a row.
func AddFlips(flips []byte, row int, chosen *[4]uint64) (f Flipped) {
	if accelerated && cap(flips) >= len(flips)+2*flipsAtOnce {
		f.All, f.Rows, f.Chosen = flipsKernel(&flips[:1][0], len(flips)/2, row, chosen)
		return f
	}
	for ; len(flips) >= 2 && int(flips[1]>>1) <= row; flips = flips[2:] {
		flip := binary.LittleEndian.Uint16(flips)
		sign := int32(flip>>7&2) - 1
		f.All, f.Rows = f.All+sign, f.Rows+sign*int32(flip>>9)
		f.Chosen += sign * int32(chosen[uint8(flip)/Lanes]>>(flip%Lanes)&1)
	}
	return f
}
