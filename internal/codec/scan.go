package codec

import "github.com/lacuna-archive/lacuna/model"

// Up to this many edges in a cell are each served from its nearer end. More unfold it.
const fewEdges = 4

// AddPage adds the readings of those sources that a page has. They rise, and are the table's from
// some index on.
func (t *Table) AddPage(p *Page, sources []model.SourceID, first int) error {
	from, to := t.edgeAfter(p.first), t.edgeAfter(p.last) // the edges that cut the page
	if p.tiles == 0 || to == 0 || from == len(t.edges) {
		return nil
	}
	s := &t.lanes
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

// takeFloats adds the sources that have no integers, and so no running totals, and frees their lanes.
func (t *Table) takeFloats(p *Page, from, to int) error {
	s, places := &t.lanes, &p.dir[dirPlaces]
	if t.Stat == Count || places.least+int64(places.mask) < rawPlaces {
		return nil
	}
	n := s.count()
	s.n = 0
	for i := range n {
		slot, place := uint(s.slot[i]), int(s.place[i])
		switch count := p.dir[dirCount].at(slot); {
		case places.at(slot) != rawPlaces:
			s.join(s.slot[i], s.place[i])
		case from == to:
			t.add((to-1)*t.Stride+place, count, p.dayStat(slot, t.Stat), p.day+p.dir[dirLastTime].at(slot))
			t.Stored[place] += count
		default:
			_, values, err := p.readings(slot, model.Span{From: t.edges[0], To: t.edges[len(t.edges)-1]})
			if err != nil {
				return err
			}
			if len(values) > 0 {
				t.AddRun(place, &model.Fact{Time: p.times[0], Times: p.times, Values: values})
			}
		}
	}
	return nil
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

// loadFor loads the tile that serves edge e, and returns the first edge that it does not serve.
// Where edges are close, one read takes in the following tiles too.
func (t *Table) loadFor(p *Page, tile, e, to int) (next int, err error) {
	edges, upTo := t.edges, tile
	if e+1 < to && edges[e+1]-edges[e] <= 2*p.width {
		upTo = min(p.tileAfter(edges[to-1]), p.tiles-1)
	}
	if tile >= p.tiles {
		return to, p.failure(ErrMalformed)
	}
	err, t.lanes.hasRows = p.load(tile, upTo), 0
	for next = e + 1; next < to && edges[next] < p.start+p.width; {
		next++
	}
	return next, err
}
