package vector

import (
	"encoding/binary"
	"math/bits"
)

// This file reads one lane of a tile. It finds the lane's change among those of each row, without laying out the others.

// LaneChanges sets the changes of a lane in the tile's rows. The rest of dst means nothing afterwards.
func (t *Tile) LaneChanges(dst *[Lanes]int32, lane int) {
	switch {
	case t.dense:
		changes, lanes := t.changes, t.lanes
		for r, at := 0, uint(lane); at < uint(len(changes)); r, at = r+1, at+uint(lanes) {
			dst[r&(Lanes-1)] = int32(int8(changes[at]))
		}
	case len(t.words) > 0:
		for r := range dst[:t.rows] {
			dst[r] = t.word(r, lane)
		}
	case len(t.masks) > 0:
		t.laneNibbles(dst, uint(lane)%Lanes)
	default:
		*dst = [Lanes]int32{}
	}
	for at := 0; at < len(t.small); at += patchesTogether * smallPatch {
		for own := lanePatches(t.small[at:min(at+patchesTogether*smallPatch, len(t.small))], lane); own != 0; own &= own - 1 {
			x := int32(binary.LittleEndian.Uint32(t.small[at+bits.TrailingZeros64(own):][:4]))
			dst[x>>6&63] += x << 8 >> 20
		}
	}
	for b := t.large; len(b) >= largePatch; b = b[largePatch:] {
		if int(b[0]%Lanes) == lane {
			dst[binary.LittleEndian.Uint16(b)>>6&63] += int32(binary.LittleEndian.Uint32(b[2:]))
		}
	}
}

// patchesTogether is how many small patches a vector holds.
const patchesTogether = 64 / smallPatch

// lanePatches has a bit for the first byte of each of so many that is of a lane.
func lanePatches(small []byte, lane int) (own uint64) {
	const firstBytes = (1<<(patchesTogether*smallPatch) - 1) / (1<<smallPatch - 1)
	if hasWide {
		return lanePatchesKernel(&small[0], firstBytes&(1<<len(small)-1), lane)
	}
	for at := 0; at < len(small); at += smallPatch {
		if int(small[at]%Lanes) == lane {
			own |= 1 << at
		}
	}
	return own
}

func (t *Tile) laneNibbles(changes *[Lanes]int32, lane uint) {
	stride := padded(t.lanes) >> 3
	masks, nibbles, steps := t.masks[:len(t.masks)+8], t.changes, t.steps
	switch {
	case accelerated && hasWide:
		wideLaneKernel(changes, t, &maskSpreads[stride-1], 1<<lane)
		return
	case accelerated:
		oneLaneKernel(&changes[0], &masks[0], &nibbles[0], steps, stride, t.rows, int(lane), 2*len(nibbles)-1)
		return
	}
	all, below, at := uint64(1)<<(8*stride)-1, uint64(1)<<lane-1, 0
	for r := range changes[:t.rows] {
		mask := binary.LittleEndian.Uint64(masks[r*stride:]) & all
		i := uint(at + bits.OnesCount64(mask&below))
		pair := nibbles[min(i/2, uint(len(nibbles)-1))]
		changes[r] = int32(steps[pair>>(i%2*4)&15]) & -int32(mask>>(lane%Lanes)&1)
		at += bits.OnesCount64(mask)
	}
}

// maskSpread brings the masks of eight rows, which take so many bytes, to a word each. Kept has the bytes of those that count.
type maskSpread struct {
	bytes      [8 * Block]byte
	kept, size uint64
}

// maskSpreads has that by the bytes of a mask, less one.
var maskSpreads = func() (table [Lanes / 8]maskSpread) {
	for i := range table {
		s, stride := &table[i], i+1
		for at := range s.bytes {
			if at%8 < stride {
				s.bytes[at], s.kept = byte(at/8*stride+at%8), s.kept|1<<at
			}
		}
		s.size = uint64(Block * stride)
	}
	return table
}()

// SumPresent returns the sum of some heights, and how many are not 0.
func SumPresent(heights []int32) (sum, present int64) {
	if hasWide && len(heights) > 1 {
		return sumPresentKernel(&heights[0], len(heights))
	}
	for _, height := range heights {
		sum, present = sum+int64(height), present+int64(uint32(-height|height)>>31)
	}
	return sum, present
}
