package vector

// Sweep moves through a tile of narrow heights, and tallies each row as it passes. Unlike [Tile.NarrowHeights], it stores none.
type Sweep struct {
	// Heights is the row in hand, which is some Row of the tile, or -1 for the one before.
	Heights NarrowRow
	Row     int
	By      Combiner
	// Low tells that no wanted height is above MaxLow.
	Low bool
}

// MaxLow is the greatest height whose sum over a tile is narrow.
const MaxLow = MaxNarrow / (TileRows + 1)

// Lay readies a tile for sweeps between two rows, the first of which may be -1.
func (t *Tile) Lay(first, last int) {
	if first < last {
		t.stride = t.layNarrow(first+1, last+1)
	}
}

// To moves to an earlier or a later row. It adds some lanes of the row in hand to a tally, all of those between, and some of the last.
// For Sum it takes the same from rest, unless that is nil. It returns the lanes that have a reading in the last.
func (s *Sweep) To(t *Tile, row int, first, last uint64, to, rest *Tally) (present uint64) {
	next, rows, step := s.Row+1, row-s.Row, 1 // next has the changes for the first step
	if rows <= 0 {
		next, rows, step = max(s.Row, 0), -rows, -1
	}
	if rows == 0 {
		first &= last
	}
	s.Row = row
	_ = t.narrow[(row+1)*t.stride]
	if accelerated && hasWide {
		return wideSweepKernel(s, to, rest, &t.narrow[next*t.stride], 2*step*t.stride, rows, first, last)
	}
	if accelerated {
		return sweepKernel(s, to, rest, &t.narrow[next*t.stride], 2*step*t.stride, rows, first, last)
	}
	to.addWidened(s.By, []NarrowRow{s.Heights}, first, first, rest)
	for lanes := ^uint64(0); rows > 0; next, rows = next+step, rows-1 {
		for lane, change := range t.narrow[next*t.stride:][:t.lanes] {
			s.Heights[lane] += uint16(step) * change
		}
		if rows == 1 {
			lanes = last
		}
		to.addWidened(s.By, []NarrowRow{s.Heights}, lanes, lanes, rest)
	}
	return NarrowPresent(&s.Heights)
}
