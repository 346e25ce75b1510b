package codec

import "github.com/lacuna-archive/lacuna/model"

// Up to this many edges in a cell are each served from its nearer end. More unfold it.
const fewEdges = 4

// AddPage adds the readings of those sources that a page has. They rise, and are the table's from
// some index on. Memo is nil, or the page's for the table's track.
func (t *Table) AddPage(p *Page, sources []model.SourceID, first int, memo *Memo) error {
	t.memo = memo
	defer func() { t.memo = nil }()
	from, to := t.edgeAfter(p.first), t.edgeAfter(p.last) // the edges that cut the page
	if p.tiles == 0 || to == 0 || from == len(t.edges) {
		return nil
	}
	s := &t.lanes
	memo.prefetch()
	s.choose(p, sources, first)
	err := t.takeFloats(p, from, to)
	if err != nil || s.n == 0 {
		return err
	}
	if s.begin(p, t.Stat, from < to); from < to && (t.Stat == Min || t.Stat == Max) {
		err = t.scanExtremes(p, from, to)
	} else if from < to {
		err = t.scanTotals(p, from, to)
	}
	if err == nil && to < len(t.edges) {
		t.finish(p, to, from == to)
	}
	for i := range s.count() {
		t.Stored[s.place[i]%PageSources] += s.passed.count[i]
	}
	return err
}

// Needs calls need for the stretches of storage that AddPage is likely to read.
func (t *Table) Needs(p *Page, need func(offset, size int64)) {
	sections := func(i, j int) {
		if from, to := p.sectionStart(i), p.sectionStart(j); from < to {
			need(p.Offset+p.Directory+from, to-from)
		}
	}
	from, to := t.edgeAfter(p.first), t.edgeAfter(p.last)
	if from >= to {
		return
	}
	if t.Stat == Min || t.Stat == Max {
		sections(t.extremesSection(), t.extremesSection()+1)
	}
	if t.Stat != Count && p.hasFloats() {
		first, last := p.tilesOf(t.span())
		sections(firstTile+first, firstTile+last+1)
		return
	}
	for e := from; e < to; e++ {
		tile := p.tileAfter(t.edges[e])
		if t.denseAt(p, e, to) {
			e = to - 1
		}
		sections(firstTile+tile, firstTile+min(p.tileAfter(t.edges[e])+1, p.tiles))
	}
}

// denseAt tells whether the edges from e to to-1 are so close that the tiles between them are best read too.
func (t *Table) denseAt(p *Page, e, to int) bool {
	return e+1 < to && t.edges[e+1]-t.edges[e] <= 2*p.width
}

// reach gives the readings between the last edge and the one in hand, e, to their bucket, and moves on.
func (t *Table) reach(e int) {
	s := &t.lanes
	here, passed := s.here, s.passed
	s.here, s.passed = passed, here
	if e == 0 {
		for i := range s.count() {
			t.Stored[s.place[i]%PageSources] -= here.count[i]
		}
		return
	}
	counts, values := t.At(e - 1)
	switch t.Stat {
	case Count:
		for i := range s.count() {
			counts[s.place[i]%PageSources] += here.count[i] - passed.count[i]
		}
	case Sum:
		for i := range s.count() {
			n, place := here.count[i]-passed.count[i], s.place[i]%PageSources
			counts[place] += n
			values[place] += s.value(i, here.x[i]-passed.x[i]+s.base[i]*n)
		}
	case Last:
		for i := range s.count() {
			if n := here.count[i] - passed.count[i]; n > 0 {
				t.add((e-1)*t.Stride+int(s.place[i]), n, s.value(i, s.base[i]+here.x[i]), here.time[i])
			}
		}
	default:
		sign := t.sign()
		for i := range s.count() {
			if n, place := here.count[i]-passed.count[i], s.place[i]%PageSources; n > 0 {
				v := s.value(i, s.base[i]+sign*(max(here.x[i], passed.x[i])-s.bias[i]))
				addExtreme(&counts[place], &values[place], n, v, sign)
			}
		}
	}
}

// finish gives the rest of each lane to the bucket that ends at edge e. With whole, that is all of it.
func (t *Table) finish(p *Page, e int, whole bool) {
	s := &t.lanes
	s.gather(&s.here.count, &p.dir[dirCount])
	var x list
	switch {
	case t.Stat == Count:
	case t.Stat == Sum:
		x = p.dir[dirTotal]
	case t.Stat == Last:
		x = p.dir[dirLastTime]
		x.least += p.day
		s.gather(&s.here.time, &x)
		x = p.dir[dirLast]
	case whole:
		x = p.dir[dirTop]
		x.least++
	}
	s.gather(&s.here.x, &x)
	t.reach(e)
}

// load loads the tile that serves edge e. Where edges are close, one read takes in the following tiles too.
func (t *Table) load(p *Page, tile, e, to int) error {
	edges, upTo := t.edges, tile
	if t.denseAt(p, e, to) {
		upTo = min(p.tileAfter(edges[to-1]), p.tiles-1)
	}
	if tile >= p.tiles {
		return p.failure(ErrMalformed)
	}
	t.lanes.hasRows = 0
	return p.load(tile, upTo, scanAhead)
}

// pastTile returns the first edge after e that a tile does not serve.
func (t *Table) pastTile(p *Page, tile, e, to int) int {
	end := p.tileStart(tile) + p.width
	for e++; e < to && t.edges[e] < end; {
		e++
	}
	return e
}

// serve moves the lanes to edge e, in the loaded tile.
func (t *Table) serve(p *Page, e int) {
	if edge := t.edges[e]; !t.record(p, edge) || !t.recall(p, edge) {
		t.cut(p, edge, t.Stat == Last)
	}
	t.reach(e)
}

// cut works out how far the lanes have come at an edge of the loaded tile and, with timed, when
// their last readings were.
func (t *Table) cut(p *Page, edge int64, timed bool) {
	s := &t.lanes
	switch s.locate(p, &t.clock, edge, timed); {
	case t.Stat == Count:
	case t.Stat == Last:
		s.lasts(p, &t.chunk)
	case t.Stat != Sum:
		s.splitExtremes(p, &t.chunk, t.sign(), &t.ranks)
	case edge <= p.start:
		s.here.x = *s.row(p, rowTotal)
	case (edge-p.start)/s.step[0] < chunkLen/2:
		s.sumFronts(p)
	default:
		s.sumBacks(p)
	}
}
