package totals

import (
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// A sheaf that has only some lanes of a record reads it in two passes. A sieve leaves their pieces, as a record that has at most
// the first branch's levels within its hours. The changes of the other branches are then added up over all the sheaves of a share, and become levels once.

// part is some families of the records that have the same lanes and families.
type part struct {
	branches
	// ranks has the rank of each of the sheaf's lanes, which are so many.
	ranks Lanes
	lanes int64
}

func newPart(of *cast, lanes Lanes, b branches) *part {
	p := &part{branches: b, lanes: int64(count(both(of.lanes, lanes)))}
	for i, rank := 0, 0; i < len(lanes); i, rank = i+1, rank+bits.OnesCount64(of.lanes[i]) {
		own := vector.SqueezeBits(lanes[i], of.lanes[i])
		p.ranks[rank/64] |= own << (rank % 64)
		if rank%64 > 0 {
			p.ranks[rank/64+1] |= own >> (64 - rank%64)
		}
	}
	return p
}

// lanesIn returns how many lanes a part, which may be nil for all, has of a record.
func (p *part) lanesIn(r *record) int64 {
	if p == nil {
		return int64(len(r.laneOf))
	}
	return p.lanes
}

// inTier returns the contours that a part, which may be nil, needs of a tier.
func (p *part) inTier(tier int) uint64 {
	if p == nil {
		return 0
	}
	return p.plus[tier] | p.minus[tier]
}

// takesWhole tells whether a part, which may be nil for all, needs the record's own levels.
func (p *part) takesWhole() bool { return p == nil || p.whole }

// blocks returns the kinds of block that have the part's contours.
func (p *part) blocks() (blocks blockSet) {
	for tier := range tiers {
		if p.inTier(tier) != 0 {
			blocks |= 1<<areasBlock | 1<<(coarseBlock+tier)
		}
	}
	return blocks
}

// before returns the part's sure level in all the slots of a record before an hour.
func (p *part) before(r *record, h int) (area int64) {
	if p.whole {
		area = r.hours[h].before.level
	}
	for tier := range tiers {
		if p.inTier(tier) != 0 {
			area += r.contours[tier].Before(p.plus[tier], p.minus[tier], h)
		}
	}
	return area
}

func hasParts(parts []*part) bool {
	return slices.ContainsFunc(parts, func(p *part) bool { return p != nil })
}

// others returns the lanes of the roster that a sheaf leaves out, and that may have a level in a span. The rest add nothing
// there, so a sheaf may take them or not.
func (s *Sheaf) others(span model.Span) Lanes {
	others := without(s.Roster.fit, s.Lanes)
	if isEmpty(others) {
		return others
	}
	return both(others, s.Roster.aliveIn(span.Whole(s.Roster.width)))
}

// takesFamilies tells whether a sheaf is likely to be whole families of the records in a span.
func (s *Sheaf) takesFamilies(span model.Span) bool {
	others := s.others(span)
	if isEmpty(others) {
		return true
	}
	return span.From >= s.Roster.book.undividedTo.Load() && s.Roster.labelling().separates(s.Lanes, others)
}

// findParts sets the open sheaf's part of each of its records, or nil where it takes all. It fails if the sheaf cuts a family.
func (w *Worker) findParts(q *Question) error {
	others, records, b := w.sheaf.others(q.Span), w.state.records, w.sheaf.Roster.book
	w.own = zeroed(w.own, len(records))
	if isEmpty(others) {
		return nil
	}
	var last *cast
	var own *part
	var blocks blockSet
	for i, r := range slices.Backward(records) {
		switch {
		case r == nil || isEmpty(both(r.lanes, others)):
			continue
		case isEmpty(both(r.lanes, w.sheaf.Lanes)):
			records[i] = nil
			continue
		case last == nil || last.families != r.families:
			chosen, ok := r.families.choose(both(r.lanes, w.sheaf.Lanes), both(r.lanes, others))
			if !ok {
				b.redivide(w.sheaf.Roster, r)
				return errUnserved
			}
			last, own = r.cast, newPart(r.cast, w.sheaf.Lanes, chosen)
			blocks |= own.blocks()
		}
		w.own[i] = own
	}
	if q.additive() && !q.planFor(w.sheaf.Roster.pace).hasInner {
		blocks &= 1 << areasBlock
	}
	if !w.checker.checkAll(records, blocks, q.tick.Load(), b.keeper.now()) {
		return errOvertaken
	}
	return nil
}

// redivide follows a record whose families have failed a question. Those in the heap that have other families than a roster
// are derived again. Stored ones are left to [Settling].
func (b *book) redivide(roster *Roster, r *record) {
	if r.place != nil {
		b.undividedTo.Store(r.day().To)
	} else if b.latch.take() {
		b.remove(func(e *entry) bool { return e.place == nil && e.families != roster.divide(e.lanes) })
		b.latch.release()
	}
}

// sieve makes a record of a part's pieces, which lasts until the next. It has no counts. It reuses its memory.
type sieve struct {
	record
	room [dayHours + 1]hour

	ranks vector.Sieve
	// from is the first piece that was sifted, and heldBefore how many held levels were kept before each hour.
	from       uint32
	heldBefore [dayHours + 1]uint32
}

// sift keeps the pieces that a part has in the hours from one to before another. Each hour that is used must then be placed.
func (s *sieve) sift(r *record, p *part, first, end int) {
	s.cast, s.hours, s.codes, s.summary, s.from = r.cast, &s.room, r.codes, r.summary, r.hours[first].pieces
	s.pieces, s.held = vector.Sift(&s.ranks, s.pieces[:0], r.pieces[s.from:r.hours[end].pieces], (*[4]uint64)(&p.ranks)), s.held[:0]
	s.heldBefore = [dayHours + 1]uint32{}
	for h := first; h < end && len(r.held) > 0; h++ {
		for _, held := range r.heldOf(h) {
			if p.ranks.Has(int(held.rank())) {
				s.held = append(s.held, held)
			}
		}
		s.heldBefore[h+1] = uint32(len(s.held))
	}
}

// place says where the lists of an hour begin.
func (s *sieve) place(r *record, h int) *hour {
	own := &s.room[h]
	own.codes = r.hours[h].codes
	own.pieces, own.held = uint32(s.ranks.Before(int(r.hours[h].pieces-s.from))), s.heldBefore[h]
	return own
}

// siftHours returns a record with the pieces that a part, which may be nil, has in the hours from one to before another.
func (s *sieve) siftHours(r *record, p *part, first, end int) *record {
	if p == nil {
		return r
	}
	s.sift(r, p, first, end)
	for h := first; h <= end; h++ {
		s.place(r, h)
	}
	return &s.record
}

// sifted returns what [adder.add] needs of a record in some day of the plan.
func (a *adder) sifted(r *record, day int) *record {
	if a.part == nil {
		return r
	}
	// Only differences count, so the hours before the first edge and after the last can be left out.
	s, stops, first, end := &a.sieve, a.stopsOf(day), 0, dayHours
	if day == 0 {
		first = stops[0].hour
	}
	if a.days[day+1] == len(a.stops) {
		end = stops[len(stops)-1].hour + 1
	}
	s.sift(r, a.part, first, end)
	// Each cut has the pieces since the stop before, and the last those up to the end.
	cuts, from := a.cuts[:0], uint32(0)
	for i := range stops {
		s.place(r, stops[i].hour+1)
		to := s.place(r, stops[i].hour).pieces
		cuts, from = append(cuts, vector.Cut{From: from, To: to, Slot: 1<<slotBits - 1}), to
	}
	cuts = append(cuts, vector.Cut{From: from, To: s.place(r, end).pieces, Slot: 1<<slotBits - 1})
	g := r.cutting(s.pieces)
	g.Sum(cuts)

	var total, unused sums
	var held uint32
	hourSlots, unbounded := a.part.lanes*int64(a.hourSlots())*second, r.simplyUnbounded()
	for i := range cuts {
		h, until := dayHours, end
		if i < len(stops) {
			h, until = stops[i].hour, stops[i].hour
		}
		addFlagged(&total, &unused, &cuts[i], unbounded, 1)
		for k := cuts[i].From; k < cuts[i].To && !r.simple; k++ {
			p := s.pieces[k]
			total.add(&weight{}, &r.classes[r.classOf[p.rank()]][weights[p.kind()].doubt&3], int64(p.to()-p.from()))
		}
		for ; held < s.room[until].held; held++ {
			total.observed += s.held[held].value * int64(s.held[held].to()-s.held[held].from())
		}
		total.dark, first = total.dark+hourSlots*int64(until-first), until
		head := &s.room[h]
		head.before, head.least, head.width = total, 0, 0
		if a.values {
			head.before.level = a.part.before(r, h)
		}
		if a.values && a.part.whole {
			head.least, head.width = r.hours[h].least, r.hours[h].width
		}
	}
	return &s.record
}

// prefetch asks memory for what [adder.sifted] reads of a record, unless the part is nil.
func (p *part) prefetch(r *record, values bool) {
	if p == nil {
		return
	}
	vector.Prefetch(r.pieces)
	for tier := range tiers {
		if values && p.inTier(tier) != 0 {
			vector.Prefetch(r.contours[tier].Table)
		}
	}
}
