package codec

// sign turns the table's extreme into a greatest.
func (t *Table) sign() int64 {
	if t.Stat == Min {
		return -1
	}
	return 1
}

func (t *Table) extremesSection() int { return sectionLeast + int(t.Stat-Min) }

// addExtreme adds n readings with an extreme of v to a bucket.
func addExtreme(count *int64, value *float64, n int64, v float64, sign int64) {
	if *count == 0 || (v > *value) == (sign > 0) {
		*value = v
	}
	*count += n
}

// scanExtremes serves Min and Max. It reads each tile's extremes, and only the tiles that hold an edge.
func (t *Table) scanExtremes(p *Page, from, to int) (err error) {
	s, section := &t.lanes, t.extremesSection()
	if p.extremes, err = p.read(p.extremes, section, section+1); err != nil {
		return err
	}
	r := Reader{B: p.extremes}
	for tile, e := 0, from; tile < p.tiles && e < len(t.edges); tile++ {
		t.ranks.read(&r, p.n)
		switch {
		case e < to && t.edges[e] < p.tileStart(tile)+p.width:
			next := t.pastTile(p, tile, e, to)
			if next == e+1 && t.recall(p, t.edges[e]) {
				t.reach(e)
			} else if err := t.load(p, tile, e, to); err != nil {
				return err
			} else if next == e+1 {
				t.serve(p, e)
			} else {
				s.gather(&s.ranks, &t.ranks)
				t.scanFine(p, e, next)
			}
			e, s.passed.x = next, s.beyond.x
		case e > 0:
			best := &s.passed.x
			s.gather(&s.ranks, &t.ranks)
			for i := range s.count() {
				best[i] = max(best[i], s.ranks[i])
			}
		}
	}
	return nil
}

// splitExtremes serves a tile with one edge. A cell's extreme lies on one side of the edge or the
// other, so if the shorter side lacks it, the longer one needs no visit.
func (s *lanes) splitExtremes(p *Page, c *chunk, sign int64, ranks *list) {
	earlier := &s.passed.x
	s.gather(&s.ranks, ranks)
	prevs, lasts := s.row(p, rowPrev), s.row(p, rowLast)
	for i := range s.count() {
		j, n, best, bias := uint(s.before[i]), uint(s.size[i]), s.ranks[i], s.bias[i]
		before, after := best, best
		switch {
		case j == 0:
			before = 0
		case j >= n:
			after = 0
		default:
			c.parse(p.cells, uint(s.at[i]), int(n), prevs[i])
			if j <= n/2 {
				if before = bias + c.greatestBefore(sign, j); before == best {
					after = bias + c.greatestFrom(sign, j, lasts[i])
				}
			} else if after = bias + c.greatestFrom(sign, j, lasts[i]); after == best && best > earlier[i] {
				before = bias + c.greatestBefore(sign, j)
			}
		}
		s.here.x[i], s.beyond.x[i] = before, after
	}
}
