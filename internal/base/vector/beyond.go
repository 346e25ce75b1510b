package vector

// BeyondCounts is [HeightCounts] for a range of heights in each lane. It may only count how many readings lie outside that.
type BeyondCounts struct {
	HeightCounts
	// A lane's range has Sizes heights from Least on, which is above 0. Outside counts readings that HeightCounts lack.
	Least, Sizes NarrowRow
	Outside      Row
	places       [TileRows*Lanes + Lanes]uint16 //nolint:unused // the assembly lists places among the counts here
}

// firstCounts has the place of each lane's counts.
//
//nolint:unused // the assembly reads it
var firstCounts = func() (places NarrowRow) {
	for lane := range places {
		places[lane] = uint16(lane * countsApart)
	}
	return places
}()

// Add counts some lanes of some rows of a tile. Their heights are below [FewHeights].
func (c *BeyondCounts) Add(lanes uint64, rows []NarrowRow) {
	if hasWide && len(rows) > 0 && len(rows) <= TileRows {
		beyondCountsKernel(c, &rows[0], len(rows), lanes)
		return
	}
	c.HeightCounts.Add(lanes, rows)
}

// Beyond returns the lanes in which a row, times a sign, is above some bounds.
func Beyond(r, bounds *Row, sign int32) (lanes uint64) {
	if hasWide {
		return beyondLanesKernel(r, bounds, sign)
	}
	for lane, x := range r {
		lanes |= uint64(int64(bounds[lane])-int64(x*sign)) >> 63 << lane
	}
	return lanes
}

// AddLanes adds some lanes of a row to another.
func AddLanes(dst, r *Row, lanes uint64) {
	if hasWide {
		addLanesKernel(dst, r, lanes)
		return
	}
	for lane, x := range r {
		dst[lane] += x & -int32(lanes>>lane&1)
	}
}
