package vector

import (
	"encoding/binary"
	"math"
	"unsafe"
)

// NarrowRow is a [Row] of heights up to MaxNarrow, as most are. A vector holds twice as many of those.
type NarrowRow = [Lanes]uint16

// MaxNarrow is the greatest height of a [NarrowRow].
const MaxNarrow = math.MaxUint16

// ToNarrow sets a row from a wider one. Lanes that are too high mean nothing.
func ToNarrow(dst *NarrowRow, r *Row) {
	if accelerated {
		toNarrowKernel(dst, r)
		return
	}
	for lane, height := range r {
		dst[lane] = uint16(height)
	}
}

// FromNarrow is the reverse.
func FromNarrow(dst *Row, r *NarrowRow) {
	if accelerated {
		fromNarrowKernel(dst, r)
		return
	}
	for lane, height := range r {
		dst[lane] = int32(height)
	}
}

// NarrowHeights is Heights for narrow rows.
func (t *Tile) NarrowHeights(dst []NarrowRow, before *NarrowRow) {
	if dst = dst[:min(len(dst), t.rows)]; len(dst) == 0 {
		return
	}
	stride := t.layNarrow(0, len(dst))
	if accelerated {
		narrowRiseKernel(&dst[0], before, &t.narrow[0], stride, len(dst))
		return
	}
	for r := range dst {
		for lane, change := range t.narrow[r*stride:][:t.lanes] {
			dst[r][lane] = before[lane] + change
		}
		before = &dst[r]
	}
}

// NarrowHeightsBack is HeightsBack for narrow rows.
func (t *Tile) NarrowHeightsBack(dst *[TileRows]NarrowRow, from int, last *NarrowRow) {
	end := t.rows - 1
	dst[end] = *last
	if from >= end {
		return
	}
	stride := t.layNarrow(from+1, t.rows)
	if accelerated {
		narrowFallKernel(&dst[end], &t.narrow[end*stride], stride, len(dst[from:end]))
		return
	}
	for r := end; r > from; r-- {
		for lane, change := range t.narrow[r*stride:][:t.lanes] {
			dst[r-1][lane] = dst[r][lane] - change
		}
	}
}

// layNarrow lays out the changes of the rows from one to another, with their patches, and returns how far apart rows lie.
// Changes wrap around, as the heights then do.
func (t *Tile) layNarrow(from, to int) (stride int) {
	stride = t.lanes
	switch dst := t.narrow[from*stride : to*stride]; {
	case accelerated && len(t.words) > 0: // such a processor has the file's byte order
		copy(unsafe.Slice((*byte)(unsafe.Pointer(&dst[0])), 2*len(dst)), t.words[2*from*stride:])
	case len(t.words) > 0:
		for i := range dst {
			dst[i] = binary.LittleEndian.Uint16(t.words[2*(from*stride+i):])
		}
	case !t.dense && len(t.masks) == 0:
		clear(dst)
	case accelerated && t.dense:
		narrowDenseKernel(&dst[0], &t.changes[from*stride], len(dst))
	case accelerated:
		stride = padded(t.lanes)
		masks := t.masks[from*stride>>3 : to*stride>>3]
		widenKernel(&t.wide[0], &t.changes[0], (*[16]int8)(t.steps), len(t.changes))
		narrowSpreadKernel(&t.narrow[from*stride], &t.wide[ones(t.masks[:from*stride>>3])], &masks[0], len(masks))
	default:
		var changes []byte
		changes, stride = t.expand(from, to)
		for i := from * stride; i < to*stride; i++ {
			t.narrow[i] = uint16(int8(changes[i]))
		}
	}
	if accelerated && len(t.small) > 0 {
		patchNarrowKernel(&t.narrow[0], &t.small[0], len(t.small), stride)
	}
	for b := t.small; !accelerated && len(b) >= smallPatch; b = b[smallPatch:] {
		x := int(int32(binary.LittleEndian.Uint32(b[:4])) << 8)
		t.narrow[(x>>14&63*stride+x>>8&63)&4095] += uint16(x >> 20)
	}
	for b := t.large; len(b) >= largePatch; b = b[largePatch:] {
		place := int(binary.LittleEndian.Uint16(b))
		t.narrow[(place>>6&63*stride+place&63)&4095] += binary.LittleEndian.Uint16(b[2:])
	}
	return stride
}

// NarrowPresent returns the lanes of a row that have a reading.
func NarrowPresent(r *NarrowRow) (lanes uint64) {
	if accelerated {
		return narrowPresentKernel(r)
	}
	for lane, height := range r {
		lanes |= uint64(min(height, 1)) << lane
	}
	return lanes
}

// AddNarrow is AddRows for narrow rows. It adds some lanes of the first, some of the last, and all of those between.
func (t *Tally) AddNarrow(by Combiner, rows []NarrowRow, first, last uint64, rest *Tally) {
	if len(rows) == 1 {
		first, last = first&last, first&last
	}
	switch {
	case accelerated && by == Sum:
		narrowSumKernel(t, rest, &rows[0], len(rows), first, last)
	case accelerated:
		narrowPickKernel(t, int(by.sign()), &rows[0], len(rows), first, last)
	default:
		t.addWidened(by, rows, first, last, rest)
	}
}

func (t *Tally) addWidened(by Combiner, rows []NarrowRow, lanes, last uint64, rest *Tally) {
	var wide [1]Row
	for r := range rows {
		if r == len(rows)-1 {
			lanes = last
		}
		FromNarrow(&wide[0], &rows[r])
		t.AddRows(by, wide[:], lanes, rest)
		lanes = math.MaxUint64
	}
}
