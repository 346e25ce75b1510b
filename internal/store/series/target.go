package series

import (
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/model"
)

// target is the scrapes that a target has in a span, wherever they are kept.
type target struct {
	period int64
	times  []int64
	hours  []Stretch
	pieces []piece
	rows   []*row // of the head's piece
	// entire tells of each hour whether its scrapes are just those that one piece has in that hour.
	entire []bool
	joined []int64 // the memory of times, unless one piece has them all
}

// piece is those scrapes of a target that one file has, or the head. Its own places count all that it has.
type piece struct {
	cursor          *cursor // nil for the head
	member, scrapes int     // in the file
	times           []int64 // of which only the shown are set
	hours           []Stretch
	shown           Stretch // those in the span
	// segments says where those lie among the target's. Late scrapes lie between those of another piece.
	segments []segment
	reading  reading
}

type segment struct {
	Stretch     // in the piece
	shift   int // from there to the target's places
}

// cursors keeps the bands open that recent targets were in.
type cursors struct {
	open  map[*band]*cursor
	spare []*cursor
	turn  int
	clock clock  // of any member
	meter *meter // may be nil
	texts int64  // the bytes of their names
	// mapped lets them read through the files' mappings, which pays only for what is read again and again.
	mapped bool
}

// keptCursors is how many bands stay open that the last turn has not needed.
const keptCursors = 32

// nextTurn ends the use of all targets. It closes the bands that they were not in, if there are more than so many.
func (all *cursors) nextTurn(kept int) {
	if len(all.open) > kept {
		for b, c := range all.open {
			if c.used != all.turn {
				delete(all.open, b)
				c.band, c.contents, all.spare = nil, nil, append(all.spare, c)
				if n := &c.names; len(n.text) > meterStep {
					all.texts -= int64(len(n.text))
					n.packed, n.text, n.labels, c.ofNames = nil, nil, nil, window{}
				}
			}
		}
	}
	all.turn++
}

// close lets go of all files.
func (all *cursors) close() {
	all.turn++
	all.nextTurn(0)
	all.spare = slices.Delete(all.spare, min(len(all.spare), 2*keptCursors), len(all.spare))
	all.texts = 0
	for _, c := range all.spare {
		c.counted, c.names.counted, all.texts = 0, 0, all.texts+int64(len(c.names.text))
	}
}

func (all *cursors) of(b *band) (*cursor, error) {
	c := all.open[b]
	if c == nil {
		if n := len(all.spare) - 1; n >= 0 {
			c, all.spare = all.spare[n], all.spare[:n]
		} else {
			c = new(cursor)
		}
		if all.meter != nil && all.meter.raise(&c.counted, int(b.directory)) != nil {
			return nil, all.meter.refusal
		}
		if err := c.open(b, all.mapped); err != nil {
			return nil, err
		}
		if all.open == nil {
			all.open = map[*band]*cursor{}
		}
		all.open[b] = c
	}
	c.used = all.turn
	return c, nil
}

func (t *target) open(from Stored, span model.Span, cursors *cursors) error {
	t.pieces = t.pieces[:0]
	for _, f := range from.Files {
		b, member, err := f.find(from.ID)
		if err == nil && b != nil {
			err = t.addBand(b, member, span, cursors)
		}
		if err != nil {
			return err
		}
	}
	t.rows = from.Head.within(t.rows, span)
	if len(t.rows) > 0 {
		p := t.addPiece()
		t.period = from.Head.period
		p.cursor, p.times, p.shown = nil, p.times[:0], Stretch{0, len(t.rows)}
		for _, r := range t.rows {
			p.times = append(p.times, r.time)
		}
		p.hours = hoursOf(p.hours, p.times)
	}
	t.join()
	t.findHours()
	return nil
}

func (t *target) addPiece() *piece {
	p := grow(&t.pieces)
	p.segments = p.segments[:0]
	return p
}

func (t *target) addBand(b *band, member int, span model.Span, cursors *cursors) error {
	c, err := cursors.of(b)
	if err != nil {
		return err
	}
	k := &cursors.clock
	if err := k.open(c, member); err != nil {
		return err
	}
	t.period = max(c.lists[periods].At(member), 1)
	shown := k.within(span)
	if shown.Len() <= 0 {
		return k.err
	}
	p := t.addPiece()
	p.cursor, p.member, p.scrapes, p.shown = c, member, k.scrapes, shown
	p.times, p.hours = k.times(p.times, shown), k.hours(p.hours, new([25]int))
	return k.err
}

// rest returns the scrapes of the span that are in no segment yet.
func (p *piece) rest() Stretch {
	if n := len(p.segments); n > 0 {
		return Stretch{p.segments[n-1].To, p.shown.To}
	}
	return p.shown
}

// join puts the scrapes of all pieces in time order.
func (t *target) join() {
	if len(t.pieces) == 1 {
		p := &t.pieces[0]
		t.times, p.segments = p.times[p.shown.From:p.shown.To], append(p.segments, segment{p.shown, -p.shown.From})
		return
	}
	for t.joined = t.joined[:0]; ; {
		var first *piece
		earliest, next := int64(model.Forever), int64(model.Forever)
		for i := range t.pieces {
			p := &t.pieces[i]
			switch rest := p.rest(); {
			case rest.Len() == 0:
			case p.times[rest.From] < earliest:
				first, earliest, next = p, p.times[rest.From], earliest
			default:
				next = min(next, p.times[rest.From])
			}
		}
		if first == nil {
			t.times = t.joined
			return
		}
		own := first.rest()
		n, _ := slices.BinarySearch(first.times[own.From:own.To], next)
		own.To = own.From + max(n, 1)
		first.segments = append(first.segments, segment{own, len(t.joined) - own.From})
		t.joined = append(t.joined, first.times[own.From:own.To]...)
	}
}

func (t *target) findHours() {
	t.hours = hoursOf(t.hours, t.times)
	t.entire = buffers.Sized(t.entire, len(t.hours))
	if len(t.pieces) == 1 && len(t.times) == len(t.pieces[0].times) {
		for hour := range t.entire {
			t.entire[hour] = true
		}
		return
	}
	clear(t.entire)
	for i := range t.pieces {
		p, hour := &t.pieces[i], 0
		for _, own := range p.hours {
			in := p.segmentsFrom(own.From)
			if len(in) == 0 || in[0].Intersect(own) != own {
				continue
			}
			for t.hours[hour].To <= own.From+in[0].shift {
				hour++
			}
			t.entire[hour] = t.hours[hour].Len() == own.Len()
		}
	}
}

// segmentsFrom returns those that end after one of the piece's scrapes.
func (p *piece) segmentsFrom(own int) []segment {
	if p.segments[0].To > own {
		return p.segments
	}
	return p.segments[sort.Search(len(p.segments), func(i int) bool { return p.segments[i].To > own }):]
}

// size returns the most samples that one of the scrapes may have, and roughly how many series they all have.
func (t *target) size() (widest, lanes int) {
	for _, r := range t.rows {
		widest = max(widest, len(r.base))
	}
	for i := range t.pieces {
		if p := &t.pieces[i]; p.cursor != nil {
			widest = max(widest, int(p.cursor.lists[widestScrapes].At(p.member)))
			lanes = max(lanes, int(p.cursor.lists[laneCounts].At(p.member)))
		}
	}
	return widest, max(widest, lanes)
}

// prefixSet gathers the metrics that some targets may have.
type prefixSet struct {
	has      map[string]bool
	prefixes []string
	bands    []*band
}

// add needs the target's rows unpacked.
func (set *prefixSet) add(t *target) {
	if set.has == nil {
		set.has = map[string]bool{}
	}
	add := func(prefix string) {
		if !set.has[prefix] {
			set.has[prefix], set.prefixes = true, append(set.prefixes, prefix)
		}
	}
	for i, r := range t.rows {
		if i == 0 || r.layout != t.rows[i-1].layout {
			r.layout.eachPrefix(add)
		}
	}
	for i := range t.pieces {
		c := t.pieces[i].cursor
		if c == nil || slices.Contains(set.bands, c.band) {
			continue
		}
		set.bands = append(set.bands, c.band)
		for m := range c.metrics {
			if prefix := c.prefix(m); len(prefix) > 0 {
				add(string(prefix))
			}
		}
	}
}

func (set *prefixSet) sorted() []string {
	slices.Sort(set.prefixes)
	return set.prefixes
}
