package codec

// takeFloats adds the sources that have no integers, and so no running totals, and frees their lanes.
func (t *Table) takeFloats(p *Page, from, to int) error {
	if t.Stat == Count || !p.hasFloats() {
		return nil
	}
	var room [PageSources]floatLane
	s, floats := &t.lanes, room[:0]
	n := s.count()
	s.n = 0
	for i := range n {
		slot, place := uint(s.slot[i]), int(s.place[i])
		switch count := p.dir[dirCount].at(slot); {
		case p.dir[dirPlaces].at(slot) != rawPlaces:
			s.join(s.slot[i], s.place[i])
		case from == to:
			t.add((to-1)*t.Stride+place, count, p.dayStat(slot, t.Stat), p.day+p.dir[dirLastTime].at(slot))
			t.Stored[place] += count
		default:
			floats = append(floats, floatLane{slot, place, p.rhythm(slot)})
		}
	}
	if len(floats) == 0 {
		return nil
	}
	return t.scanFloats(p, floats)
}

type floatLane struct {
	slot  uint
	place int
	rhythm
}

// scanFloats decodes every cell of some sources that the table's range touches, a tile at a time.
func (t *Table) scanFloats(p *Page, floats []floatLane) error {
	first, last := p.tilesOf(t.span())
	var room [chunkLen]float64
	for tile := first; tile <= last; tile++ {
		if err := p.load(tile, last, scanAhead); err != nil {
			return err
		}
		for _, l := range floats {
			times := &t.clock
			at := p.cell(times, uint(p.rows[rowOffset].at(l.slot)), l.rhythm)
			values, err := p.appendFloats(room[:0], at, times.n)
			if err != nil {
				return err
			}
			if len(values) > 0 {
				t.addValues(l.place, values)
			}
		}
	}
	return nil
}

// appendFloats decodes the n raw values at a byte of the loaded tile's cells.
func (p *Page) appendFloats(dst []float64, at uint, n int) ([]float64, error) {
	r := Reader{B: p.cells[min(at, uint(len(p.cells))):]}
	if dst = r.Values(dst, n); r.failed {
		return nil, p.failure(ErrMalformed)
	}
	return dst, nil
}
