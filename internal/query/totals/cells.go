package totals

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// adder adds up records at the edges of a plan. It reuses its memory.
//
// What the records have before the slot of edge e is the sum of all jumps up to e, plus the slot's number times the sum of
// all slopes up to e. That sum of slopes is what they have in the slot itself. So a piece of any length takes two steps.
type adder struct {
	*plan
	scale
	values bool // are wanted, and not only counts

	jumps, slopes []sums
	// own has what lies in an edge's slot besides the slopes, and early the readings in its row before it.
	own   []edgeSums
	flips []Lanes // the ranks whose reading comes or goes at each edge of a stop

	phases  []phaseSets
	classes []class
	// doubts has the readings that may lie on either side of an edge.
	doubts []doubt
}

type edgeSums struct{ level, early int64 }

// phaseSets has the ranks whose readings surely lie before some offset in their rows, and those whose readings may.
type phaseSets struct {
	of              *cast
	offset          int32
	surely, doubted Lanes
}

func (s *phaseSets) set(c *cast, offset int32) {
	if s.of != c || s.offset != offset {
		vector.Below(s.surely[:], c.latest, offset)
		vector.Below(s.doubted[:], c.earliest, offset)
		s.of, s.offset, s.doubted = c, offset, without(s.doubted, s.surely)
	}
}

// doubt is a lane's reading in the row of an edge.
type doubt struct{ lane, edge int }

func (a *adder) reset(p *plan, s scale, values bool) {
	a.plan, a.scale, a.values = p, s, values
	n := len(p.edges) + 1
	a.jumps, a.slopes, a.own, a.phases = zeroed(a.jumps, n), zeroed(a.slopes, n), zeroed(a.own, n), zeroed(a.phases, p.phases)
}

// add adds the record of a day of the plan.
func (a *adder) add(r *record, day int) {
	each, classes := int64(r.in(a.scale)), r.classes
	if each != 1 {
		a.classes = append(a.classes[:0], classes...)
		classes = a.classes
		for i := range classes {
			for k := range classes[i] {
				classes[i][k].lower *= each
				classes[i][k].upper *= each
			}
		}
	}
	hourSlots, passed := a.hourSlots(), 0
	origin, stops := int64(day*dayHours*hourSlots), a.stops[a.days[day]:a.days[day+1]]
	for i := range stops {
		s := &stops[i]
		if s.hour > passed {
			a.jumps[s.first].addBetween(&r.hours[passed].before, &r.hours[s.hour].before, each)
		}
		passed = s.hour
		if s.next != nil {
			a.addHour(r, s, classes, origin+int64(s.hour*hourSlots), each)
			passed++
		}
	}
	first, end, lanes := a.firstEdge(a.days[day]), a.firstEdge(a.days[day+1]), int64(len(r.laneOf))*second
	a.jumps[end].addBetween(&r.hours[passed].before, &r.hours[dayHours].before, each)
	a.slopes[first].dark += lanes
	a.jumps[first].dark -= lanes * origin
	a.slopes[end].dark -= lanes
	a.jumps[end].dark += lanes * (origin + int64(dayHours*hourSlots))
}

// addHour adds all that a record has in the hour of a stop, whose first slot is the origin.
func (a *adder) addHour(r *record, s *stop, classes []class, origin, each int64) {
	edges := a.edges[s.first:s.end]
	jumps, slopes := a.jumps[s.first:s.end+1], a.slopes[s.first:s.end+1]
	if len(a.flips) <= len(edges) {
		a.flips = make([]Lanes, 2*len(edges)+1)
	}
	for _, p := range r.piecesOf(s.hour) {
		w, from, to := &weights[p.kind()], p.from(), p.to()
		b, first, end := &classes[r.classOf[p.rank()]][w.doubt&3], s.next[from], s.next[to]
		if first == end {
			jumps[first].add(w, b, int64(to-from))
			continue
		}
		slopes[first].add(w, b, 1)
		jumps[first].add(w, b, -origin-int64(from))
		slopes[end].add(w, b, -1)
		jumps[end].add(w, b, origin+int64(to))
		if p.kind().lacksReading() {
			a.flips[first].Flip(int(p.rank()))
			a.flips[end].Flip(int(p.rank()))
		}
	}
	a.addEarly(r, s)
	if a.values {
		a.addLevels(r, s, origin, each)
	}
}

// addEarly counts the readings that lie before each edge of a stop in its row, and clears the flips.
func (a *adder) addEarly(r *record, s *stop) {
	var unread Lanes
	for i := s.first; i < s.end; i++ {
		flips, e := &a.flips[i-s.first], &a.edges[i]
		unread, *flips = Lanes{unread[0] ^ flips[0], unread[1] ^ flips[1], unread[2] ^ flips[2], unread[3] ^ flips[3]}, Lanes{}
		if e.inRow == 0 {
			continue
		}
		sets := &a.phases[e.phase]
		sets.set(r.cast, e.inRow)
		a.own[i].early += int64(count(without(sets.surely, unread)))
		if !isEmpty(sets.doubted) {
			a.noteDoubts(r, without(sets.doubted, unread), i)
		}
	}
	a.flips[s.end-s.first] = Lanes{}
}

func (a *adder) noteDoubts(r *record, ranks Lanes, edge int) {
	for rank := range ranks.All {
		a.doubts = append(a.doubts, doubt{int(r.laneOf[rank]), edge})
	}
}

// addLevels adds the sure and the held levels of a stop's hour.
func (a *adder) addLevels(r *record, s *stop, origin, each int64) {
	head, codes := &r.hours[s.hour], r.codesOf(s.hour)
	summed, left := 0, r.hours[s.hour+1].before.level-head.before.level
	for i := s.first; i < s.end; i++ {
		slot := int(int64(a.edges[i].slot) - origin)
		area := head.least*int64(slot-summed) + sumCodes(codes, head.width, summed, slot)
		a.jumps[i].level += area * each
		a.own[i].level += (head.least + code(codes, head.width, slot)) * each
		summed, left = slot, left-area
	}
	a.jumps[s.end].level += left * each
	jumps, slopes := a.jumps[s.first:s.end+1], a.slopes[s.first:s.end+1]
	for _, held := range r.heldOf(s.hour) {
		first, end, value := s.next[held.from()], s.next[held.to()], held.value*each
		slopes[first].observed += value
		jumps[first].observed -= value * (origin + int64(held.from()))
		slopes[end].observed -= value
		jumps[end].observed += value * (origin + int64(held.to()))
	}
}

// settle turns the jumps into what lies before each edge's slot, and the slopes into what lies in it.
func (a *adder) settle() {
	var before, within sums
	var slot int64
	for i := range a.edges {
		next := int64(a.edges[i].slot)
		before.addTimes(&within, next-slot)
		before.addTimes(&a.slopes[i], next)
		before.addTimes(&a.jumps[i], 1)
		within.addTimes(&a.slopes[i], 1)
		a.jumps[i], a.slopes[i], slot = before, within, next
		a.slopes[i].level = a.own[i].level
	}
}

// addTo adds all that has been added up to a row of cells.
func (a *adder) addTo(row *model.LevelRow) {
	a.settle()
	rowSlots := a.width / a.period
	for i, b := range a.buckets {
		from, to, first, last := &a.edges[b.from], &a.edges[b.to], &a.slopes[b.from], &a.slopes[b.to]
		var inner sums // the slots from that of the first edge to before that of the second
		inner.addBetween(&a.jumps[b.from], &a.jumps[b.to], 1)
		head, tail := int64(from.offset), int64(to.offset)
		cut := min(tail, 1)

		inGaps, inTails := halves(inner.missing + cut*last.missing)
		dark, all := halves(inner.dark + cut*last.dark)
		holed, present := presence(&inner)
		firstHoled, firstPresent := presence(first)
		lastHoled, lastPresent := presence(last)
		if rowSlots > 1 {
			present = (present + int64(from.slotInRow)*firstPresent - int64(to.slotInRow)*lastPresent) / rowSlots
		}
		c := &row.Cells[i]
		c.Stored += present + a.own[b.to].early - a.own[b.from].early
		c.Missing, c.InTail, c.Seen = c.Missing+inGaps+inTails, c.InTail+inTails, c.Seen || all > dark
		c.Holed += holed*a.period + lastHoled*tail - firstHoled*head
		switch {
		case !a.values:
		case row.Then == model.ThenLast:
			in := &a.slopes[b.last]
			a.addArea(&row.Areas[i], in.unbounded, a.sum(in.level), a.sum(in.observed), a.sum(in.lower), a.sum(in.upper))
		default:
			a.addArea(&row.Areas[i], inner.unbounded+cut*last.unbounded,
				a.area(inner.level, last.level*tail-first.level*head), a.area(inner.observed, last.observed*tail-first.observed*head),
				a.area(inner.lower, last.lower*tail-first.lower*head), a.area(inner.upper, last.upper*tail-first.upper*head))
		}
	}
}

// presence returns the slots that lie in holes, and those whose rows have a reading.
func presence(s *sums) (holed, present int64) {
	holed, unread := halves(s.lacking)
	_, all := halves(s.dark)
	return holed, all - unread
}

// area returns that of some units for a slot each, and of some for a millisecond.
func (a *adder) area(slots, rest int64) exact.Sum {
	const small = 1 << 40 // times a period, it leaves room for the rest
	switch {
	case slots|rest == 0:
		return exact.Sum{}
	case uint64(slots+small) < 2*small:
		return a.sum(slots*a.period + rest)
	}
	return a.sum(slots).Times(a.period).Add(a.sum(rest))
}

func (a *adder) addArea(to *model.Area, unbounded pair, sure, observed, lower, upper exact.Sum) {
	below, above := halves(unbounded)
	if below > 0 {
		lower = exact.Binary(math.Inf(-1))
	}
	if above > 0 {
		upper = exact.Binary(math.Inf(1))
	}
	area := model.Area{Exact: sure, Observed: observed, Lower: lower, Upper: upper}
	if *to == (model.Area{}) {
		*to = area
	} else {
		to.Add(&area)
	}
}
