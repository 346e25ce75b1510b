package codec

// scanFine serves a tile with many edges, one lane at a time. It fills the buckets that lie between
// those edges itself, and leaves the one that ends at the first to reach.
func (t *Table) scanFine(p *Page, from, to int) {
	s, u, times := &t.lanes, &t.unfolded, &t.clock
	counts := s.row(p, rowCount)
	t.cuts = sized(t.cuts, to-from)
	for i := range s.count() {
		at := s.cell(p, times, i)
		times.cut(t.cuts, t.edges[from:to])
		first, last := t.cuts[0], t.cuts[len(t.cuts)-1]
		s.here.count[i], s.beyond.count[i] = counts[i]+int64(first), counts[i]+int64(last)
		index := from*t.Stride + int(s.place[i])
		if t.Stat == Count {
			t.fineCounts(index)
			continue
		}
		prev := s.row(p, rowPrev)[i]
		if t.chunk = (chunk{ref: prev}); times.n > 0 {
			t.chunk.parse(p.cells, at, times.n, prev)
		}
		switch u.unfold(&t.chunk, prev, t.Stat == Sum); t.Stat {
		case Sum:
			total := s.row(p, rowTotal)[i]
			s.here.x[i], s.beyond.x[i] = total+u.total(first), total+u.total(last)
			t.fineSums(i, index)
		case Last:
			s.here.x[i], s.here.time[i] = u.last(first), times.lastOf(int(first))
			t.fineLasts(i, index)
		default:
			s.here.x[i], s.beyond.x[i] = 0, 0
			if first > 0 && s.ranks[i] > s.passed.x[i] {
				s.here.x[i] = s.bias[i] + u.greatest(t.sign(), 0, first)
			}
			if n := uint8(times.n); last < n {
				s.beyond.x[i] = s.bias[i] + u.greatest(t.sign(), last, n)
			}
			t.fineExtremes(i, index)
		}
	}
	t.reach(from)
	s.passed.count, s.passed.x = s.beyond.count, s.beyond.x
}

// Each of these fills one lane's buckets between t.cuts, from an index of the table on.

func (t *Table) fineCounts(index int) {
	counts, stride, done := t.Count, t.Stride, t.cuts[0]
	for _, j := range t.cuts[1:] {
		counts[index] += int64(j - done)
		done, index = j, index+stride
	}
}

func (t *Table) fineSums(lane uint, index int) {
	s, u, counts, stride := &t.lanes, &t.unfolded, t.Count, t.Stride
	values, base, scale := t.Value[:len(counts)], s.base[lane], scale{s.factor[lane], s.power[lane]}
	done, total := t.cuts[0], u.total(t.cuts[0])
	for _, j := range t.cuts[1:] {
		n, next := int64(j-done), u.total(j)
		counts[index] += n
		values[index] += scale.apply(float64(next - total + base*n))
		done, total, index = j, next, index+stride
	}
}

func (t *Table) fineLasts(lane uint, index int) {
	s, done := &t.lanes, t.cuts[0]
	for _, j := range t.cuts[1:] {
		if j > done {
			t.add(index, int64(j-done), s.value(lane, s.base[lane]+t.unfolded.last(j)), t.clock.at(int(j-1)))
		}
		done, index = j, index+t.Stride
	}
}

func (t *Table) fineExtremes(lane uint, index int) {
	s, sign, done := &t.lanes, t.sign(), t.cuts[0]
	for _, j := range t.cuts[1:] {
		if j > done {
			v := s.value(lane, s.base[lane]+sign*t.unfolded.greatest(sign, done, j))
			addExtreme(&t.Count[index], &t.Value[index], int64(j-done), v, sign)
		}
		done, index = j, index+t.Stride
	}
}
