package vector

import (
	"encoding/binary"
)

// HeightsBack is Heights for the rows of the tile from some on, given its last one. They go to their places in dst.
func (t *Tile) HeightsBack(dst *[TileRows]Row, from int, last *Row) {
	end := t.rows - 1
	dst[end] = *last
	if from >= end {
		return
	}
	t.patch()
	defer t.unpatch()
	if accelerated && hasWide {
		wideHeightsKernel(t, &dst[end-1], last, len(dst[from:end]), true)
		return
	}
	changes, stride := t.expand(from+1, t.rows)
	if accelerated {
		heightsBackKernel(&dst[end], &changes[end*stride], &t.patches[end*Lanes], stride, len(dst[from:end]), t.lanes)
	} else {
		for r := end; r > from; r-- {
			for lane := range t.lanes {
				dst[r-1][lane] = dst[r][lane] - int32(int8(changes[r*stride+lane])) - t.patches[r*Lanes+lane]
			}
		}
	}
}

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
	changes, stride := t.expand(0, t.rows)
	for class := 0; class < len(s.Members) && stride > 0; class++ {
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

// LaneValues sets the value that a lane's height stands for in each row, and returns the rows in which that is not 0.
func LaneValues(values *[TileRows]float64, rows *[TileRows]Row, lane int, s Scale) (present uint64) {
	if accelerated {
		return laneValuesKernel(&values[0], &rows[0][lane], s.Base, s.Unit, s.Divisor)
	}
	for r := range rows {
		values[r] = (s.Base + float64(rows[r][lane])*s.Unit) / s.Divisor
		present |= uint64(max(min(rows[r][lane], 1), 0)) << r
	}
	return present
}
