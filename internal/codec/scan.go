package codec

import "github.com/lacuna-archive/lacuna/model"

// Up to this many edges in a cell are each served from its nearer end. More unfold it.
const fewEdges = 2

// scratch is the memory of a scan.
type scratch struct {
	lanes    []lane
	clock    clock
	chunk    chunk
	unfolded unfolded
	cuts     []uint8
}

// lane follows one source through a page. Integers are counted from base.
type lane struct {
	slot uint
	row  int // the index of the source's first bucket in the table
	rhythm
	scale
	base         int64
	count, total int64 // of the readings before the last edge
	bias         int64 // an integer's rank is bias plus it, or for Min bias less it
	best         int64 // the highest rank since the last edge, or 0
}

// AddPage adds the readings of those sources that a page has. Row i belongs to sources[i-firstRow],
// and they rise.
func (t *Table) AddPage(p *Page, sources []model.SourceID, firstRow int) error {
	edges, stat := t.all.Edges, t.all.Stat
	from, to := t.edgeAfter(p.first), t.edgeAfter(p.last) // the edges that cut the page
	if p.tiles == 0 || to == 0 || from == len(edges) {
		return nil
	}
	t.lanes = t.lanes[:0]
	for i, id := range sources {
		if slot := p.Seek(id); slot < p.n && p.Source(slot) == id {
			if err := t.addLane(p, uint(slot), firstRow+i, from, to); err != nil {
				return err
			}
		}
	}
	if len(t.lanes) == 0 {
		return nil
	}
	var err error
	if from < to && (stat == Min || stat == Max) {
		err = t.scanExtremes(p, from, to)
	} else if from < to {
		err = t.scanTotals(p, from, to)
	}
	if err == nil && to < len(edges) {
		t.finish(p, to, from == to)
	}
	return err
}

func (t *Table) addLane(p *Page, slot uint, row, from, to int) error {
	l := lane{slot: slot, row: row * t.stride, bias: 1}
	if from < to {
		l.rhythm = p.rhythm(slot)
	}
	if t.all.Stat != Count {
		var raw bool
		if l.scale, raw = p.scale(slot); raw {
			return t.addFloats(p, slot, row, from, to)
		}
		if l.base = p.dir[dirBase].at(slot); t.all.Stat == Min {
			l.bias += p.dir[dirTop].at(slot)
		}
	}
	t.lanes = append(t.lanes, l)
	return nil
}

// addFloats adds a source that has no integers, and so no running totals.
func (t *Table) addFloats(p *Page, slot uint, row, from, to int) error {
	edges := t.all.Edges
	if from == to {
		t.add(row*t.stride+to-1, p.dir[dirCount].at(slot), p.dayStat(slot, t.all.Stat), p.day+p.dir[dirLastTime].at(slot))
		return nil
	}
	_, values, err := p.readings(slot, model.Span{From: edges[0], To: edges[len(edges)-1]})
	if len(values) > 0 {
		t.AddRun(row, &model.Fact{Time: p.times[0], Times: p.times, Values: values})
	}
	return err
}

// reach moves a lane to edge e, before which it has count readings, and gives those since the last
// edge to their bucket. X is the total of their integers for Sum, and the last one for Last.
func (t *Table) reach(l *lane, e int, count, x, time int64) {
	n := count - l.count
	if n <= 0 {
		return
	}
	switch l.count = count; t.all.Stat {
	case Sum:
		x, l.total = x-l.total+l.base*n, x
	case Min:
		x, l.best = l.base+l.bias-l.best, 0
	case Max:
		x, l.best = l.base+l.best-l.bias, 0
	default:
		x += l.base
	}
	if e > 0 {
		t.add(l.row+e-1, n, l.apply(float64(x)), time)
	}
}

// finish gives the rest of each lane to the bucket that ends at edge e. With whole, that is all of it.
func (t *Table) finish(p *Page, e int, whole bool) {
	for i := range t.lanes {
		l := &t.lanes[i]
		var x, time int64
		switch stat := t.all.Stat; {
		case stat == Count:
			l.power = 1
		case stat == Sum:
			x = p.dir[dirTotal].at(l.slot)
		case stat == Last:
			x, time = p.dir[dirLast].at(l.slot), p.day+p.dir[dirLastTime].at(l.slot)
		case whole:
			l.best = p.dir[dirTop].at(l.slot) + 1
		}
		t.reach(l, e, p.dir[dirCount].at(l.slot), x, time)
	}
}

// loadFor loads the tile that serves edge e, and returns the first edge that it does not serve.
// Where edges are close, one read takes in the following tiles too.
func (t *Table) loadFor(p *Page, tile, e, to int) (next int, err error) {
	edges, upTo := t.all.Edges, tile
	if e+1 < to && edges[e+1]-edges[e] <= 2*p.width {
		upTo = min(p.tileAfter(edges[to-1]), p.tiles-1)
	}
	if tile >= p.tiles {
		return to, p.failure(ErrMalformed)
	}
	err = p.load(tile, upTo)
	for next = e + 1; next < to && edges[next] < p.start+p.width; {
		next++
	}
	return next, err
}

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
		fine := to-from > fewEdges
		if fine {
			t.unfold(p, l, from, to)
		}
		for e := from; e < to; e++ {
			switch j := times.before(t.all.Edges[e]); {
			case j == 0:
				t.reach(l, e, count, p.rows[rowPrev].at(l.slot), times.previous)
			case fine:
				t.reach(l, e, count+int64(j), t.unfolded.values[t.unfolded.rank(uint(j-1))], times.at(j-1))
			default:
				_, last := t.prefix(p, l.slot, at, j)
				t.reach(l, e, count+int64(j), last, times.at(j-1))
			}
		}
	}
}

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
	u := &t.unfolded
	for i := range t.lanes {
		l := &t.lanes[i]
		count, best := p.rows[rowCount].at(l.slot), ranks.at(l.slot)
		if to-from == 1 && t.all.Edges[from] <= p.start {
			t.reach(l, from, count, 0, 0)
			l.best = best
			continue
		}
		done := uint(0)
		for k, cut := range t.unfold(p, l, from, to) {
			if j := uint(cut); j > done && best > l.best {
				l.best = max(l.best, l.bias+u.greatest(sign, done, j))
			}
			done = uint(cut)
			t.reach(l, from+k, count+int64(cut), 0, 0)
		}
		if n := uint(t.clock.n); done < n {
			l.best = l.bias + u.greatest(sign, done, n)
		}
	}
}
