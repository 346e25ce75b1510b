package vector

import "math"

// WidestPacked is the most bits of a number that [AddPacked] takes.
const WidestPacked = widestPacked

// AddPacked adds to each of dst a packed number plus least, times a factor. The numbers lie lowest bits first, and fill whole
// blocks, as dst does. Each plus least must fit 32 signed bits. It is quickest with more room after them than [Overread].
func AddPacked(dst []int64, packed []byte, width int, least int32, factor int64) {
	packed = packed[:len(dst)/Block*width]
	if accelerated && len(dst) >= Block && cap(packed)-len(packed) > Overread && uint64(factor-math.MinInt32) <= math.MaxUint32 {
		if hasWide {
			wideAddPackedKernel(&dst[0], &packed[:1][0], &wideUnpackers[width], width, len(dst)/Block, int64(least), factor)
		} else {
			addPackedKernel(&dst[0], &packed[:1][0], &unpackers[width], width, len(dst)/Block, int64(least), factor)
		}
		return
	}
	var word uint64
	have := 0
	for i := range dst {
		for ; have < width; have, packed = have+8, packed[1:] {
			word |= uint64(packed[0]) << have
		}
		dst[i] += (int64(word&(1<<width-1)) + int64(least)) * factor
		word, have = word>>width, have-width
	}
}

// wideUnpacker is how a block of numbers of one width is brought to 64 bits.
type wideUnpacker struct {
	bytes  [8 * Block]byte
	shifts [Block]uint64
	mask   uint64
}

var wideUnpackers = func() (table [widestPacked + 1]wideUnpacker) {
	for width := range table {
		u := &table[width]
		u.mask = 1<<width - 1
		for i := range Block {
			u.shifts[i] = uint64(i * width % 8)
			for j := range 8 {
				u.bytes[8*i+j] = byte(i*width/8 + j)
			}
		}
	}
	return table
}()
