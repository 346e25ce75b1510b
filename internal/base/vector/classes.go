package vector

import (
	"encoding/binary"
	"math/bits"
	"slices"
)

// Sorting puts the lanes of a page in classes.
type Sorting struct {
	// Members has, for each class, 1 in its lanes and 0 in all others.
	Members [][Lanes]byte
	// Of has each lane's class, or their number if it has none.
	Of [Lanes]uint8
}

// AddChanges adds, for each class and row, the changes of the class's lanes to sums[class][first+row]. There must be one
// more list of sums, for the lanes without a class, which means nothing. Each has room for [TileRows] from first on.
func (t *Tile) AddChanges(sums [][]int64, first int, s *Sorting) {
	t.addSmallChanges(sums, first, s)
	for lane := 0; lane < t.lanes && len(t.words) > 0; lane++ {
		for r, dst := 0, sums[s.Of[lane]][first:]; r < t.rows && int(s.Of[lane]) < len(s.Members); r++ {
			dst[r] += int64(t.word(r, lane))
		}
	}
	for b := t.small; len(b) > 0; b = b[smallPatch:] {
		x := int32(binary.LittleEndian.Uint32(b[:4]))
		sums[s.Of[x&63]][first+min(int(x>>6&63), TileRows-1)] += int64(x << 8 >> 20)
	}
	for b := t.large; len(b) > 0; b = b[largePatch:] {
		place := binary.LittleEndian.Uint16(b)
		sums[s.Of[place&63]][first+min(int(place>>6), TileRows-1)] += int64(int32(binary.LittleEndian.Uint32(b[2:])))
	}
}

// Picking a class's changes out of a row costs as much as spreading them over pickingLanes lanes.
const pickingLanes = 20

// addSmallChanges is AddChanges without words and patches.
func (t *Tile) addSmallChanges(sums [][]int64, first int, s *Sorting) {
	if !t.dense && len(t.masks) == 0 {
		return
	}
	if accelerated && hasWide && t.rows%4 == 0 {
		changes, stride := &t.changes[0], t.lanes
		if !t.dense {
			wideSpreadKernel(t)
			changes, stride = &t.spread[0], Lanes
		}
		for class := range s.Members {
			wideAddChangesKernel(&sums[class][first:][:t.rows][0], changes, stride, t.rows, &s.Members[class])
		}
		return
	}
	if accelerated && !t.dense && t.rows%4 == 0 && pickingLanes*len(s.Members) < padded(t.lanes) {
		widenKernel(&t.wide[0], &t.changes[0], (*[16]int8)(t.steps), len(t.changes))
		for class := range s.Members {
			addSparseKernel(&sums[class][first:][:t.rows][0], &t.wide[0], &t.masks[0], padded(t.lanes)/8, t.rows, &s.Members[class])
		}
		return
	}
	changes, stride := t.expand(0, t.rows)
	for class := range s.Members {
		dst, members, r := sums[class][first:][:t.rows], &s.Members[class], 0
		if accelerated && t.rows >= 4 {
			r = t.rows &^ 3
			addChangesKernel(&dst[0], &changes[0], stride, r, members)
		}
		for ; r < t.rows; r++ {
			for lane, member := range members[:t.lanes] {
				dst[r] += int64(member) * int64(int8(changes[r*stride+lane]))
			}
		}
	}
}

// Bases has that of each lane.
type Bases struct{ lower, upper Row }

// Set sets the first ones.
func (b *Bases) Set(bases []int64) {
	for lane, base := range bases {
		b.lower[lane%Lanes], b.upper[lane%Lanes] = int32(base), int32(base>>32)
	}
}

// Total returns the number of readings in some lanes, and the sum of their heights and bases.
func (t *Tally) Total(lanes uint64, bases *Bases) (readings, sum int64) {
	if accelerated && 4*bits.OnesCount64(lanes) > bits.Len64(lanes) {
		return totalKernel(t, lanes, bases)
	}
	for ; lanes != 0; lanes &= lanes - 1 {
		lane := bits.TrailingZeros64(lanes) % Lanes
		n := int64(t.Count[lane])
		readings, sum = readings+n, sum+n*(int64(bases.upper[lane])<<32+int64(uint32(bases.lower[lane])))+int64(t.Figure[lane])
	}
	return readings, sum
}

// AddUp replaces each step by the sum up to it, and returns a size that no sum exceeds, whatever its sign.
func AddUp(steps []int64) (size int64) {
	var level int64
	if n := blocks(len(steps)); n > 0 {
		size = addUpKernel(&steps[0], n)
		level, steps = steps[n-1], steps[n:]
	}
	for i, step := range steps {
		level += step
		steps[i], size = level, size|(level^level>>63)
	}
	return size + 1
}

// AddMultiples adds each of v, whose size is below 2⁵¹, times a factor to its counterpart in dst. Nothing may round.
func AddMultiples(dst []float64, v []int64, factor float64) {
	dst, i := dst[:len(v)], blocks(len(v))
	if i > 0 {
		addMultiplesKernel(&dst[0], &v[0], i, factor)
	}
	for ; i < len(v); i++ {
		dst[i] += float64(v[i]) * factor
	}
}

// AppendOfLanes appends those of some little-endian pairs of bytes whose first is in a set of lanes.
func AppendOfLanes(dst []uint16, pairs []byte, lanes *[4]uint64) []uint16 {
	if n := len(pairs) / 2; accelerated && hasWide && n > 0 {
		dst = slices.Grow(dst, n+32)
		return dst[:len(dst)+ofLanesKernel(&dst[:cap(dst)][len(dst)], &pairs[0], n, lanes)]
	}
	if n := len(pairs) / 2 &^ (flipsAtOnce - 1); accelerated && n > 0 {
		dst = slices.Grow(dst, n)
		dst, pairs = dst[:len(dst)+fewOfLanesKernel(&dst[:cap(dst)][len(dst)], &pairs[0], n, lanes)], pairs[2*n:]
	}
	for ; len(pairs) >= 2; pairs = pairs[2:] {
		if lanes[pairs[0]/Lanes]>>(pairs[0]%Lanes)&1 != 0 {
			dst = append(dst, binary.LittleEndian.Uint16(pairs))
		}
	}
	return dst
}
