package codec

// scanExtremes serves Min and Max. It reads each tile's extremes, and only the tiles that hold an edge.
func (t *Table) scanExtremes(p *Page, from, to int) (err error) {
	edges, section := t.all.Edges, sectionLeast+int(t.all.Stat-Min)
	if p.extremes, err = p.read(p.extremes, section, section+1); err != nil {
		return err
	}
	r := Reader{B: p.extremes}
	var ranks list
	for tile, e := 0, from; tile < p.tiles && e < len(edges); tile++ {
		ranks.read(&r, p.n)
		switch {
		case e < to && edges[e] < p.tileStart(tile)+p.width:
			next, err := t.loadFor(p, tile, e, to)
			if err != nil {
				return err
			}
			t.tileExtremes(p, &ranks, e, next)
			e = next
		case e > 0:
			for i := range t.lanes {
				l := &t.lanes[i]
				l.best = max(l.best, ranks.at(l.slot))
			}
		}
	}
	return nil
}

func (t *Table) tileExtremes(p *Page, ranks *list, from, to int) {
	sign := int64(1)
	if t.all.Stat == Min {
		sign = -1
	}
	if to-from == 1 {
		t.splitExtremes(p, ranks, sign, from)
		return
	}
	u := &t.unfolded
	for i := range t.lanes {
		l := &t.lanes[i]
		count, best := p.rows[rowCount].at(l.slot), ranks.at(l.slot)
		cuts := t.unfold(p, l, from, to)
		done := uint(cuts[0])
		if done > 0 && best > l.best {
			l.best = max(l.best, l.bias+u.greatest(sign, 0, done))
		}
		t.reach(l, from, count+int64(done), 0, 0)
		if len(cuts) > 1 {
			done = t.innerExtremes(l, sign, from, cuts)
			l.count = count + int64(done)
		}
		if n := uint(t.clock.n); done < n {
			l.best = l.bias + u.greatest(sign, done, n)
		}
	}
}

// splitExtremes serves a tile with one edge. A cell's extreme lies on one side of the edge or the
// other, so if the shorter side lacks it, the longer one needs no visit.
func (t *Table) splitExtremes(p *Page, ranks *list, sign int64, e int) {
	c, counts := &t.chunk, p.row(rowCount)
	for i, at := range t.locate(p, t.all.Edges[e]) {
		l := &t.lanes[i]
		slot, j := l.slot%PageSources, uint(at.j)
		best := ranks.at(slot)
		before, after := best, best
		switch {
		case j == 0:
			before = 0
		case at.j >= at.n:
			after = 0
		default:
			c.parse(p.cells, uint(at.at), int(at.n), p.row(rowPrev)[slot])
			if at.j <= at.n/2 {
				if before = l.bias + c.greatestBefore(sign, j); before == best {
					after = l.bias + c.greatestFrom(sign, j, p.row(rowLast)[slot])
				}
			} else if after = l.bias + c.greatestFrom(sign, j, p.row(rowLast)[slot]); after == best && best > l.best {
				before = l.bias + c.greatestBefore(sign, j)
			}
		}
		l.best = max(l.best, before)
		t.reach(l, e, counts[slot]+int64(j), 0, 0)
		l.best = after
	}
}

// innerExtremes fills the buckets that lie between the cuts of the unfolded cell, and returns the last cut.
func (t *Table) innerExtremes(l *lane, sign int64, first int, cuts []uint8) uint {
	done, cuts := uint(cuts[0]), cuts[1:]
	counts, values := t.all.Count[l.row+first:][:len(cuts)], t.all.Value[l.row+first:][:len(cuts)]
	for k, cut := range cuts {
		if j := uint(cut); j > done {
			v := l.apply(float64(l.base + sign*t.unfolded.greatest(sign, done, j)))
			if counts[k] == 0 || (v > values[k]) == (sign > 0) {
				values[k] = v
			}
			counts[k], done = counts[k]+int64(j-done), j
		}
	}
	return done
}
