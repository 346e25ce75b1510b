package codec

import (
	"errors"
	"math/bits"

	"github.com/lacuna-archive/lacuna/model"
)

// Outline sums up consecutive readings of a source. There may be none.
type Outline struct {
	Slot, Count           int
	LastTime              int64
	Sum, Least, Top, Last float64
}

// Scanner1 takes readings from a [Page1]. What it is given lasts until it returns.
type Scanner1 interface {
	Span() model.Span
	// EdgeAfter returns up to when an outline will do for the readings from some time on.
	EdgeAfter(time int64) int64
	// AddOutlines takes readings that lie between some time and the edge after it.
	AddOutlines(from int64, outlines []Outline)
	// AddCell takes a run that has only times and values, and may reach beyond the span.
	AddCell(slot int, f *model.Fact)
}

// Scan gives a scanner the readings of some slots. It decodes cells only if it must: what lies between two edges
// is outlined from the page's running totals. Outlines have extremes only if those are asked for.
func (p *Page1) Scan(slots uint64, extremes bool, to Scanner1) (err error) {
	sources, raw := p.sources[:0], false
	for ; slots != 0; slots &= slots - 1 {
		sources = append(sources, p.source(uint(bits.TrailingZeros64(slots))))
		raw = raw || sources[len(sources)-1].raw
	}
	if len(sources) == 0 || p.tiles == 0 {
		return nil
	}
	span := to.Span().Intersect(model.Span{From: p.tileStart(0), To: p.tileStart(p.tiles-1) + p.width})
	first, last := p.tilesOf(span)
	switch edge := to.EdgeAfter(span.From); {
	case span.Empty():
		return nil
	case span.From == p.tileStart(0) && p.tileAfter(edge) == p.tiles:
		p.outlineDay(sources, to)
		return nil
	case !extremes && !raw && (edge >= span.To || to.EdgeAfter(edge)-edge > p.width/edgesInTile):
		return p.outlineBuckets(sources, span, last, to)
	}
	for t := first; t <= last && err == nil; {
		if end := p.tileAfter(to.EdgeAfter(p.tileStart(t))); end > t && !raw { // raw values have no running totals
			t, err = end, p.outlineTiles(sources, t, end, last, to)
		} else {
			t, err = t+1, p.scanTile(sources, t, last, to)
		}
	}
	return err
}

// edgesInTile is the most at which finding the totals at each is quicker than decoding the tile.
const edgesInTile = 4

// loadFor loads a tile. It reads on towards the last only if the scanner will soon want another.
func (p *Page1) loadFor(to Scanner1, t, last int) error {
	const near = 3
	next := min(t+1, p.tiles-1)
	if start := p.tileStart(next); to.EdgeAfter(start) > start+near*p.width {
		last = next
	}
	return p.load(t, last)
}

func (p *Page1) scanTile(sources []source1, t, last int, to Scanner1) (err error) {
	if err := p.loadFor(to, t, last); err != nil {
		return err
	}
	var times clock
	for i := range sources {
		if p.values, err = p.appendCell(p.values[:0], &times, &sources[i]); err != nil {
			return err
		}
		if times.n == 0 {
			continue
		}
		f := &p.run
		if f.Time, f.Step, f.Times, f.Values = times.first, times.step, nil, p.values; times.kind != timesEven {
			p.times = times.appendAll(p.times[:0])
			f.Time, f.Times = p.times[0], p.times
		}
		to.AddCell(int(sources[i].slot), f)
	}
	return nil
}

// progress1 is how far a source has come at some time. Its integers are counted from the base.
type progress1 struct{ count, total, last, lastTime int64 }

// progress sets that of some sources at a time.
func (p *Page1) progress(out *[pageSources]progress1, sources []source1, time int64, last int, to Scanner1) error {
	t := p.tileAfter(time)
	switch {
	case time <= p.tileStart(0):
		clear(out[:len(sources)])
		return nil
	case t == p.tiles:
		p.progressAtEnd(out, sources)
		return nil
	}
	if err := p.loadFor(to, t, last); err != nil {
		return err
	}
	var times clock
	for i := range sources {
		s, c, rows := &sources[i], &p.room.chunk, &p.rows
		at := p.cell(&times, uint(rows[rowOffset].at(s.slot)), s.rhythm)
		g := progress1{rows[rowCount].at(s.slot), rows[rowTotal].at(s.slot), rows[rowPrev].at(s.slot), 0}
		if n := times.before(time); n == 0 {
			g.lastTime = times.first - times.step - times.late
		} else {
			c.parse(p.cells, at, times.n, s.base+g.last)
			sum, last := c.front(n, &p.room)
			g = progress1{g.count + int64(n), g.total + sum - int64(n)*s.base, last - s.base, times.at(n - 1)}
		}
		out[i] = g
	}
	return nil
}

func (p *Page1) progressAtEnd(out *[pageSources]progress1, sources []source1) {
	for i := range sources {
		slot, dir := sources[i].slot, &p.dir
		out[i] = progress1{dir[dirCount].at(slot), dir[dirTotal].at(slot),
			dir[dirLast].at(slot), p.day + dir[dirLastTime].at(slot)}
	}
}

// between outlines the readings between two times, all but their extremes.
func (p *Page1) between(sources []source1, from, to *[pageSources]progress1) []Outline {
	for i := range sources {
		s, o, n := &sources[i], &p.outlines[i], to[i].count-from[i].count
		o.Slot, o.Count, o.Sum = int(s.slot), int(n), s.scale.apply(float64(to[i].total-from[i].total+n*s.base))
		o.Last, o.LastTime = s.scale.apply(float64(s.base+to[i].last)), to[i].lastTime
	}
	return p.outlines[:len(sources)]
}

func (p *Page1) outlineDay(sources []source1, to Scanner1) {
	var none, all [pageSources]progress1
	p.progressAtEnd(&all, sources)
	outlines := p.between(sources, &none, &all)
	for i := range outlines {
		o, s := &outlines[i], &sources[i]
		if o.Least, o.Top = p.Extremes(o.Slot); s.raw {
			o.Sum, o.Last = p.dayStat(s.slot, 0), p.dayStat(s.slot, 3)
		}
	}
	to.AddOutlines(p.tileStart(0), outlines)
}

// outlineBuckets outlines what lies between each two edges of a span.
func (p *Page1) outlineBuckets(sources []source1, span model.Span, last int, to Scanner1) error {
	var room [2][pageSources]progress1
	before, after := &room[0], &room[1]
	err := p.progress(before, sources, span.From, last, to)
	for from := span.From; from < span.To && err == nil; before, after = after, before {
		edge := to.EdgeAfter(from)
		if err = p.progress(after, sources, edge, last, to); err == nil {
			to.AddOutlines(from, p.between(sources, before, after))
		}
		from = edge
	}
	return err
}

// outlineTiles outlines the tiles from t to end-1, with their extremes.
func (p *Page1) outlineTiles(sources []source1, t, end, last int, to Scanner1) error {
	var before, after [pageSources]progress1
	var least, top [pageSources]int64
	if err := errors.Join(
		p.progress(&before, sources, p.tileStart(t), last, to),
		p.progress(&after, sources, p.tileStart(end-1)+p.width, last, to),
		p.bestRanks(&least, sources, sectionLeast, t, end), p.bestRanks(&top, sources, sectionTop, t, end),
	); err != nil {
		return err
	}
	outlines := p.between(sources, &before, &after)
	for i := range outlines {
		o, s := &outlines[i], &sources[i]
		o.Least = s.scale.apply(float64(s.base + p.dir[dirTop].at(s.slot) + 1 - least[i]))
		o.Top = s.scale.apply(float64(s.base + top[i] - 1))
	}
	to.AddOutlines(p.tileStart(t), outlines)
	return nil
}

// bestRanks finds each source's greatest number in the lists that a section of extremes has for some tiles. Those
// count from 1 at the day's opposite extreme, and 0 stands for no reading.
func (p *Page1) bestRanks(best *[pageSources]int64, sources []source1, section, t, end int) (err error) {
	if len(p.extremes) == 0 {
		if p.extremes, err = p.read(p.extremes, sectionLeast, firstTile); err != nil {
			return err
		}
	}
	r := Reader{B: p.extremes}
	r.Bytes(int(p.sectionStart(section) - p.sectionStart(sectionLeast)))
	for k := range end {
		list := r.List(p.n)
		for i := 0; k >= t && i < len(sources); i++ {
			best[i] = max(best[i], list.at(sources[i].slot))
		}
	}
	if r.failed {
		return p.failure(ErrMalformed)
	}
	return nil
}
