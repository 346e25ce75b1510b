package tile

import (
	"encoding/binary"
	"math/bits"
)

// This file has the loops over rows. Each has a portable form here, and one in AVX2 that gives
// the same result bit for bit. The kernels check no bounds: Page.Load validates a block before they see it,
// and leaves room for them to read past its end.

// row has a number for each lane.
type row = [Lanes]int32

// overread is how far past the end of packed numbers a kernel may read.
const overread = 4 * Lanes

// tally is the running state of a scan. The kernels know its layout.
type tally struct {
	sum, count             row    // of the heights that are passed, from the block's beginning
	lastSum, lastCount     row    // the same at the last edge
	bucketSum, bucketCount row    // between the last two edges
	early                  [1]row // the heights of the last edge's row that lie before it
	key                    row    // the greatest key since the last edge, unsigned
	heights                row    // of the row in hand, which is the last that was decoded
	rest                   [1]row // those of them that are not passed
}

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

// differing returns the lanes in which two rows differ.
func differing(a, b *row) (lanes uint64) {
	if accelerated {
		return differingKernel(a, b)
	}
	for lane := range a {
		if a[lane] != b[lane] {
			lanes |= 1 << lane
		}
	}
	return lanes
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

// pass adds up all but the last of some rows, and moves the heights of the last whose phase is before offset
// to early. It then closes a bucket.
func (t *tally) pass(rows []row, phases *row, offset int32) {
	n := len(rows) - 1
	if accelerated {
		passKernel(t, &rows[0], n, phases, offset)
		return
	}
	for i, height := range &rows[n] {
		t.early[0][i] = height & ((phases[i] - offset) >> 31)
		rows[n][i] = height - t.early[0][i]
	}
	for r := range rows {
		heights := &rows[r]
		if r == n {
			heights = &t.early[0]
		}
		for i, height := range heights {
			t.sum[i], t.count[i] = t.sum[i]+height, t.count[i]+int32(min(uint32(height), 1))
		}
	}
	for i := range Lanes {
		t.bucketSum[i], t.bucketCount[i] = t.sum[i]-t.lastSum[i], t.count[i]-t.lastCount[i]
	}
	t.lastSum, t.lastCount = t.sum, t.count
}

// raiseKeys raises each key to that of its lane's heights: height × sign + tag, where the tag grows by step with
// each row. A height of 0 has the key 0. So a sign of 1 finds the greatest height, -1 the least, and a tag
// above the heights the last.
func raiseKeys(keys *row, rows []row, sign, tag, step int32) {
	if accelerated && len(rows) > 0 {
		raiseKeysKernel(keys, &rows[0], len(rows), sign, tag, step)
		return
	}
	for r := range rows {
		for i, height := range &rows[r] {
			keys[i] = int32(max(uint32(keys[i]), uint32((height*sign+tag)&(-height>>31))))
		}
		tag += step
	}
}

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

// scale turns a lane's heights into values: (height + base) × factor / power.
type scale struct {
	base          *[Lanes]float64
	factor, power float64
}

// value returns the sum of n values of a lane, given that of their heights.
func (s *scale) value(lane int, heights, n int32) float64 {
	v := (float64(heights) + float64(float64(n)*s.base[lane%Lanes])) * s.factor
	if s.power != 1 {
		v /= s.power
	}
	return v
}

// keepLanes has, for each mask of four lanes, -1 in those that are set.
//
//nolint:unused // the assembly reads it
var keepLanes = func() (table [16][4]int32) {
	for m := range table {
		for i := range 4 {
			table[m][i] = -int32(m >> i & 1)
		}
	}
	return table
}()

// figures is a closed bucket of one block, lane by lane.
type figures struct {
	counts, heights *row // the heights are a sum or a key
	scale
	// For Last: the time of each reading within its row, and where the rows lie.
	times        *row
	start, width int64
}

// emit adds some lanes of a closed bucket to the columns from some index on, which lane 0 would have.
func (b *Buckets) emit(at int, f *figures, lanes uint64) {
	if accelerated && bits.OnesCount64(lanes) > fewLanes {
		var times *int64
		if b.Stat == Last {
			times = &b.times[margin+at:][:Lanes][0]
		}
		emitKernel(&b.values[margin+at:][:Lanes][0], &b.counts[margin+at:][:Lanes][0], times, f, lanes, int(b.Stat))
		return
	}
	for ; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes) % Lanes
		b.emitLane(at+lane, f, lane)
	}
}

// fewLanes is the most that are quicker one by one.
const fewLanes = 2

func (b *Buckets) emitLane(at int, f *figures, lane int) {
	height, n := f.heights[lane], f.counts[lane]
	switch b.Count[at] += float64(n); {
	case b.Stat == Sum:
		b.Value[at] += f.value(lane, height, n)
	case n == 0:
	case b.Stat == Min:
		b.Value[at] = min(b.Value[at], f.value(lane, -height, 1))
	case b.Stat == Max:
		b.Value[at] = max(b.Value[at], f.value(lane, height, 1))
	case b.Stat == Last:
		if time := f.start + int64(uint32(height)>>heightBits)*f.width + int64(f.times[lane]); time >= b.Time[at] {
			b.Value[at], b.Time[at] = f.value(lane, height&(1<<heightBits-1), 1), time
		}
	}
}

// gather has, for each mask of eight lanes, those that are set.
//
//nolint:unused // the assembly reads it
var gather = func() (table [256][8]uint8) {
	for m := range table {
		for lane := range eachLane(uint64(m)) {
			table[m][bits.OnesCount(uint(m)&(1<<lane-1))] = uint8(lane)
		}
	}
	return table
}()

// pack moves some lanes of a row side by side, to the first of another. It may change the rest of that.
func pack(dst, src *row, lanes uint64) {
	if accelerated {
		packKernel(dst, src, lanes)
		return
	}
	for i := 0; lanes != 0; i, lanes = i+1, lanes&(lanes-1) {
		dst[i] = src[bits.TrailingZeros64(lanes)%Lanes]
	}
}

// packBits is pack for a bit in each lane.
func packBits(src, lanes uint64) (dst uint64) {
	if accelerated {
		return packBitsKernel(src, lanes)
	}
	for i := 0; lanes != 0; i, lanes = i+1, lanes&(lanes-1) {
		dst |= src >> bits.TrailingZeros64(lanes) & 1 << i
	}
	return dst
}

// nonzero returns the lanes in which a row is not 0.
func nonzero(r *row) uint64 {
	if accelerated {
		return nonzeroKernel(r)
	}
	return differing(r, new(row))
}
