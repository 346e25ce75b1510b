package codec

// scanTotals serves Count, Sum and Last, from the tiles that hold an edge alone.
func (t *Table) scanTotals(p *Page, from, to int) error {
	for e := from; e < to; {
		next, err := t.loadFor(p, p.tileAfter(t.all.Edges[e]), e, to)
		if err != nil {
			return err
		}
		switch {
		case t.all.Stat == Count:
			t.tileCounts(p, e, next)
		case t.all.Stat == Sum && next-e <= fewEdges:
			t.tileSums(p, e, next)
		case t.all.Stat == Sum:
			t.tileFineSums(p, e, next)
		default:
			t.tileLasts(p, e, next)
		}
		e = next
	}
	return nil
}

func (t *Table) tileCounts(p *Page, from, to int) {
	times := &t.clock
	for i := range t.lanes {
		l := &t.lanes[i]
		p.cell(times, l.slot, &l.rhythm)
		before := p.rows[rowCount].at(l.slot)
		for e := from; e < to; e++ {
			count := before + int64(times.before(t.all.Edges[e]))
			if e > 0 {
				t.all.Count[l.row+e-1] += count - l.count
			}
			l.count = count
		}
	}
}

// addSum is reach for Sum, without the branches.
func (t *Table) addSum(l *lane, e int, count, total int64) {
	if n := count - l.count; e > 0 {
		t.all.Count[l.row+e-1] += n
		t.all.Value[l.row+e-1] += l.apply(float64(total - l.total + l.base*n))
	}
	l.count, l.total = count, total
}

// prefix returns the sum of the first j integers of a lane's cell, whose values are at an offset,
// and the last of them. J must not be 0.
func (t *Table) prefix(p *Page, slot, at uint, j int) (sum, last int64) {
	c := &t.chunk
	if j < 64 {
		c.parse(p.cells, at, t.clock.n, p.rows[rowPrev].at(slot))
		return c.front(uint(j))
	}
	sum, last = p.rows[rowSum].at(slot), p.rows[rowLast].at(slot)
	if j == t.clock.n {
		return sum, last
	}
	c.parse(p.cells, at, t.clock.n, p.rows[rowPrev].at(slot))
	rest, last := c.back(uint(j), last)
	return sum - rest, last
}

func (t *Table) tileSums(p *Page, from, to int) {
	times := &t.clock
	for i := range t.lanes {
		l := &t.lanes[i]
		at := p.cell(times, l.slot, &l.rhythm)
		count, total := p.rows[rowCount].at(l.slot), p.rows[rowTotal].at(l.slot)
		for e := from; e < to; e++ {
			var sum int64
			j := times.before(t.all.Edges[e])
			if j > 0 {
				sum, _ = t.prefix(p, l.slot, at, j)
			}
			t.addSum(l, e, count+int64(j), total+sum)
		}
	}
}

func (t *Table) tileFineSums(p *Page, from, to int) {
	u := &t.unfolded
	for i := range t.lanes {
		l := &t.lanes[i]
		cuts := t.unfold(p, l, from, to)
		count, total := p.rows[rowCount].at(l.slot), p.rows[rowTotal].at(l.slot)
		sumBefore := func(j uint8) int64 {
			r := u.rank(uint(max(j, 1)) - 1)
			return u.values[r]*int64(j) + u.offsets[r]
		}
		prev, prevSum := cuts[0], sumBefore(cuts[0])
		t.addSum(l, from, count+int64(prev), total+prevSum)
		cuts = cuts[1:]
		counts, values := t.all.Count[l.row+from:][:len(cuts)], t.all.Value[l.row+from:][:len(cuts)]
		base, s := l.base, l.scale
		for k, j := range cuts {
			n, sum := int64(j-prev), sumBefore(j)
			counts[k] += n
			values[k] += s.apply(float64(sum - prevSum + base*n))
			prev, prevSum = j, sum
		}
		l.count, l.total = count+int64(prev), total+prevSum
	}
}

// unfold prepares a lane's cell, and returns how many of its readings lie before each of some edges.
func (t *Table) unfold(p *Page, l *lane, from, to int) []uint8 {
	times := &t.clock
	at := p.cell(times, l.slot, &l.rhythm)
	if t.chunk.parse(p.cells, at, times.n, p.rows[rowPrev].at(l.slot)); times.n == 0 {
		t.chunk = chunk{}
	}
	t.unfolded.unfold(&t.chunk, t.all.Stat == Sum)
	t.cuts = sized(t.cuts, to-from)
	times.cut(t.cuts, t.all.Edges[from:to])
	return t.cuts
}

func (t *Table) tileLasts(p *Page, from, to int) {
	times := &t.clock
	for i := range t.lanes {
		l := &t.lanes[i]
		at := p.cell(times, l.slot, &l.rhythm)
		count := p.rows[rowCount].at(l.slot)
		if to-from > fewEdges {
			t.fineLasts(p, l, count, from, to)
			continue
		}
		for e := from; e < to; e++ {
			if j := times.before(t.all.Edges[e]); j == 0 {
				t.reach(l, e, count, p.rows[rowPrev].at(l.slot), times.previous)
			} else {
				_, last := t.prefix(p, l.slot, at, j)
				t.reach(l, e, count+int64(j), last, times.at(j-1))
			}
		}
	}
}

func (t *Table) fineLasts(p *Page, l *lane, count int64, from, to int) {
	u := &t.unfolded
	for k, j := range t.unfold(p, l, from, to) {
		if j == 0 {
			t.reach(l, from+k, count, p.rows[rowPrev].at(l.slot), t.clock.previous)
		} else {
			t.reach(l, from+k, count+int64(j), u.values[u.rank(uint(j-1))], t.clock.at(int(j-1)))
		}
	}
}
