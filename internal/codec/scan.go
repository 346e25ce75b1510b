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
	places   []place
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
