package vector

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
