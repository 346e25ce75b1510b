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
			for ; e < next; e++ {
				t.tileCounts(p, e)
			}
		case t.all.Stat == Sum && next-e <= fewEdges:
			for ; e < next; e++ {
				t.tileSums(p, e)
			}
		case t.all.Stat == Sum:
			t.tileFineSums(p, e, next)
		default:
			t.tileLasts(p, e, next)
		}
		e = next
	}
	return nil
}

func (t *Table) tileCounts(p *Page, e int) {
	counts := p.row(rowCount)
	for i, at := range t.locate(p, t.all.Edges[e]) {
		l := &t.lanes[i]
		count := counts[l.slot%PageSources] + int64(at.j)
		if e > 0 {
			t.all.Count[l.row+e-1] += count - l.count
		}
		l.count = count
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

// locate finds where an edge cuts each lane's cell in the loaded tile. Standard cells with one step
// differ only in their phase, so they share one division.
func (t *Table) locate(p *Page, edge int64) []place {
	t.places = sized(t.places, len(t.lanes))
	places, offsets := t.places, p.row(rowOffset)
	var step, whole, part int64
	for i := range places {
		l := &t.lanes[i]
		offset := offsets[l.slot%PageSources]
		if offset&1 != 0 {
			t.clock.step = l.step
			at := t.clock.parse(p.cells, uint(offset>>1), p.start)
			places[i] = place{uint8(t.clock.before(edge)), uint8(t.clock.n), uint32(at)}
			continue
		}
		if l.step != step {
			step = l.step
			whole, part = max(edge-p.start, 0)/step, max(edge-p.start, 0)%step
		}
		places[i] = place{uint8(min(whole-(l.phase-part)>>63, int64(l.full))), uint8(l.full), uint32(offset >> 1)}
	}
	return places
}

// prefix returns the sum of a cell's integers before a place, which is not its beginning, and the last of them.
func (p *Page) prefix(slot uint, at place) (sum, last int64) {
	slot %= PageSources
	if at.j < 64 {
		return at.front(p.cells, p.row(rowPrev)[slot])
	}
	if sum, last = p.row(rowSum)[slot], p.row(rowLast)[slot]; at.j >= at.n {
		return sum, last
	}
	rest, last := at.back(p.cells, p.row(rowPrev)[slot], last)
	return sum - rest, last
}

func (t *Table) tileSums(p *Page, e int) {
	counts, totals := p.row(rowCount), p.row(rowTotal)
	for i, at := range t.locate(p, t.all.Edges[e]) {
		l := &t.lanes[i]
		total := totals[l.slot%PageSources]
		if at.j > 0 {
			sum, _ := p.prefix(l.slot, at)
			total += sum
		}
		t.addSum(l, e, counts[l.slot%PageSources]+int64(at.j), total)
	}
}

func (t *Table) tileFineSums(p *Page, from, to int) {
	u := &t.unfolded
	for i := range t.lanes {
		l := &t.lanes[i]
		cuts := t.unfold(p, l, from, to)
		count, total := p.rows[rowCount].at(l.slot), p.rows[rowTotal].at(l.slot)
		prev, prevSum := cuts[0], u.total(cuts[0])
		t.addSum(l, from, count+int64(prev), total+prevSum)
		cuts = cuts[1:]
		counts, values := t.all.Count[l.row+from:][:len(cuts)], t.all.Value[l.row+from:][:len(cuts)]
		base, s := l.base, l.scale
		for k, j := range cuts {
			n, sum := int64(j-prev), u.total(j)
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
				_, last := p.prefix(l.slot, place{uint8(j), uint8(times.n), uint32(at)})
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
			t.reach(l, from+k, count+int64(j), u.values[u.rank(j)], t.clock.at(int(j-1)))
		}
	}
}
