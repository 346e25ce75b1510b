package codec

import "math/bits"

// scanTotals serves Count, Sum and Last, from the tiles that hold an edge alone.
func (t *Table) scanTotals(p *Page, from, to int) error {
	s := &t.lanes
	for e := from; e < to; {
		next, err := t.loadFor(p, p.tileAfter(t.edges[e]), e, to)
		if err != nil {
			return err
		}
		if next-e > fewEdges {
			t.scanFine(p, e, next)
			e = next
		}
		for ; e < next; e++ {
			s.locate(p, &t.clock, t.edges[e], t.Stat == Last)
			switch {
			case t.Stat == Last:
				s.lasts(p, &t.chunk)
			case t.Stat == Sum && t.edges[e] <= p.start:
				s.here.x = *s.row(p, rowTotal)
			case t.Stat == Sum && (t.edges[e]-p.start)/s.step[0] < chunkLen/2:
				s.sumFronts(p)
			case t.Stat == Sum:
				s.sumBacks(p)
			}
			t.reach(e)
		}
	}
	return nil
}

// sumFronts works out the totals at an edge that is nearer to the beginning of most cells.
func (s *lanes) sumFronts(p *Page) {
	b, totals, prevs, out := p.cells, s.row(p, rowTotal), s.row(p, rowPrev), &s.here.x
	var rest uint64
	for i := range s.count() {
		j, at := uint(s.before[i]), uint(s.at[i])
		form := uint(word(b, at))
		m := word(b, at+1) & lowBits(j) & -uint64(form/formSparse&1)
		if j >= 64 || !fitsWord(m, form&(formDense|63)) {
			rest |= 1 << i
			continue
		}
		// A change of d at position p adds d to each of the j-p integers from there on.
		moved, weighted := narrowChanges(m, word(b, at+1+(uint(s.size[i])+7)/8), form&63)
		out[i] = totals[i] + (prevs[i]+moved)*int64(j) - weighted
	}
	s.sumOthers(p, rest)
}

// sumBacks is sumFronts for an edge that is nearer to their end.
func (s *lanes) sumBacks(p *Page) {
	b, totals, sums, lasts, out := p.cells, s.row(p, rowTotal), s.row(p, rowSum), s.row(p, rowLast), &s.here.x
	var rest uint64
	for i := range s.count() {
		j, n, at := uint(s.before[i]), uint(s.size[i]), uint(s.at[i])
		form, high := uint(word(b, at)), word(b, at+9)
		m := high >> (j & 63) & lowBits(n-j) & -uint64(form/formSparse&1)
		if j < 64 || n-j >= 64 || !fitsWord(m, form&(formDense|63)) {
			rest |= 1 << i
			continue
		}
		passed := uint(bits.OnesCount64(word(b, at+1)) + bits.OnesCount64(high&lowBits(j)))
		_, weighted := narrowChanges(m, bitsAt(b, (at+1+(n+7)/8)*8+passed*(form&63)), form&63)
		out[i] = totals[i] + sums[i] - lasts[i]*int64(n-j) + weighted
	}
	s.sumOthers(p, rest)
}

// sumOthers works out the totals of some lanes, whatever the form of their chunks.
func (s *lanes) sumOthers(p *Page, some uint64) {
	var c chunk
	for ; some != 0; some &= some - 1 {
		i := uint(bits.TrailingZeros64(some)) % PageSources
		j, n, total := uint(s.before[i]), uint(s.size[i]), s.row(p, rowTotal)[i]
		if j > 0 {
			c.parse(p.cells, uint(s.at[i]), int(n), s.row(p, rowPrev)[i])
			if j < 64 {
				total += c.sumBefore(j)
			} else {
				total += s.row(p, rowSum)[i] - c.sumFrom(j, s.row(p, rowLast)[i])
			}
		}
		s.here.x[i] = total
	}
}

// lasts finds the last integer before the edge.
func (s *lanes) lasts(p *Page, c *chunk) {
	prevs, out := s.row(p, rowPrev), &s.here.x
	for i := range s.count() {
		if out[i] = prevs[i]; s.before[i] > 0 {
			c.parse(p.cells, uint(s.at[i]), int(s.size[i]), prevs[i])
			out[i] = c.lastBefore(uint(s.before[i]))
		}
	}
}
