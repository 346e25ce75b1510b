package level

import (
	"math/bits"
	"slices"
	"unsafe"

	"github.com/lacuna-archive/lacuna/model"
)

// census is what the reports need of a day, lane by lane. A range's whole days are then added up
// without a look at their holes, or at any timeline.
type census struct {
	fullGaps, tails []holePart
	looseGaps       []looseGap
	// sums has each lane's whole day, once every hour is derived.
	sums []laneSums
}

// holePart is the slots of a day, from one to another, that a hole has.
type holePart struct {
	from, to uint16
	lane     uint8
	begins   bool // the hole has no earlier slot
}

// looseGap is a gap with fewer readings than slots. What it hides in a window is no sum over its
// slots, so it is kept whole, in each day that it touches.
type looseGap struct {
	model.Hole
	lane uint8
}

type laneSums struct{ stored, inGaps, gaps uint16 }

func (c *census) bytes() int {
	return int(unsafe.Sizeof(holePart{}))*(cap(c.fullGaps)+cap(c.tails)) +
		int(unsafe.Sizeof(looseGap{}))*cap(c.looseGaps) + int(unsafe.Sizeof(laneSums{}))*cap(c.sums)
}

// copyWithout sets the census to another, less what lies in some hours, which are those slots of the day.
func (c *census) copyWithout(o *census, hours model.Span, from, to uint16) {
	without := func(dst, parts []holePart) []holePart {
		for _, p := range parts {
			if p.from < from {
				dst = append(dst, holePart{p.from, min(p.to, from), p.lane, p.begins})
			}
			if p.to > to {
				dst = append(dst, holePart{max(p.from, to), p.to, p.lane, p.begins && p.from >= to})
			}
		}
		return dst
	}
	c.fullGaps, c.tails = without(c.fullGaps[:0], o.fullGaps), without(c.tails[:0], o.tails)
	c.looseGaps = slices.DeleteFunc(append(c.looseGaps[:0], o.looseGaps...), func(g looseGap) bool {
		return !g.Span().Intersect(hours).Empty()
	})
}

// sealed returns a copy with no room to spare. Stored, if not nil, has each lane's readings in the whole day.
func (c *census) sealed(stored []int64) census {
	next := census{fullGaps: slices.Clone(c.fullGaps), tails: slices.Clone(c.tails), looseGaps: slices.Clone(c.looseGaps)}
	if stored == nil {
		return next
	}
	next.sums = make([]laneSums, len(stored))
	for lane, n := range stored {
		next.sums[lane].stored = uint16(n)
	}
	for _, p := range c.fullGaps {
		if next.sums[p.lane].inGaps += p.to - p.from; p.begins {
			next.sums[p.lane].gaps++
		}
	}
	return next
}

// Count is what a source has, and may lack, in the range of a level question.
type Count struct {
	Stored int64
	model.Counts
}

// Count sets the count of each of a cohort's sources, by its index in the worker, for the span that was loaded.
func (w *Worker) Count(c *Cohort, span model.Span, counts []Count) error {
	own := span.Whole(c.period)
	window := model.Span{From: max(span.From-c.reach(), 0), To: span.To}
	slots := window.Whole(c.period)
	for _, i := range c.sources {
		counts[i] = Count{}
	}
	for midnight := model.Floor(slots.From, model.Day); midnight < slots.To; midnight += model.Day {
		if d := c.dayAt(midnight); d != nil {
			in := dayCount{day: d, Span: model.Span{From: midnight, To: midnight + model.Day}, period: c.period, counts: counts}
			in.members = w.lanesOf(c, d, midnight)
			in.addWholeSlots(own, slots, &w.stored)
			in.addHoleEnds(window, slots, c.hold != 0)
		}
	}
	for i := 0; i < len(c.sources) && c.hold == 0; i++ { // every other slot counts as a tail's
		n, s := &counts[c.sources[i]], &w.Sources[c.sources[i]]
		n.InTail = own.Intersect(s.Life).Length()/c.period - n.Stored - n.InGaps
	}
	if err := w.dropOutside(c, span.From, true, counts); err != nil {
		return err
	}
	return w.dropOutside(c, span.To, false, counts)
}

// lanesOf returns the source of each of a day's lanes. Most days have the same as the one before.
func (w *Worker) lanesOf(c *Cohort, d *day, midnight int64) []int {
	if len(d.presence.phases) == len(c.sources) {
		return c.sources
	}
	if c.lanes == nil || c.lanesOf != d.members {
		c.lanes, c.lanesOf = w.members(c, midnight)
	}
	return c.lanes
}

// dayCount adds one day to the counts of its members.
type dayCount struct {
	*day
	model.Span
	period  int64
	members []int
	counts  []Count
}

// slotsOf returns the day's slots, from one to another, that lie in a span of whole ones.
func (d *dayCount) slotsOf(s model.Span) (from, to int) {
	if s = s.Intersect(d.Span); s.Empty() {
		return 0, 0
	}
	return int((s.From - d.From) / d.period), int((s.To - d.From) / d.period)
}

// addWholeSlots counts the readings in one span of whole slots, and the holes that begin in another, which
// contains it, with their slots there.
func (d *dayCount) addWholeSlots(own, window model.Span, stored *[]int64) {
	from, to := d.slotsOf(window)
	if own.From <= d.From && d.To <= own.To {
		for lane, s := range d.census.sums[:len(d.members)] {
			n := &d.counts[d.members[lane]]
			n.Stored, n.InGaps, n.AtLeast = n.Stored+int64(s.stored), n.InGaps+int64(s.inGaps), n.AtLeast+int64(s.inGaps)
			n.Gaps += int64(s.gaps)
		}
	} else {
		first, end := d.slotsOf(own)
		*stored = zeroed(*stored, len(d.members))
		d.presence.count(*stored, first, end, int(model.Hour/d.period))
		for lane, n := range *stored {
			d.counts[d.members[lane]].Stored += n
		}
		for _, p := range d.census.fullGaps {
			if slots, begun := p.within(from, to); slots > 0 {
				n := &d.counts[d.members[p.lane]]
				n.InGaps, n.AtLeast, n.Gaps = n.InGaps+slots, n.AtLeast+slots, n.Gaps+begun
			}
		}
	}
	for _, p := range d.census.tails {
		if slots, begun := p.within(from, to); slots > 0 {
			n := &d.counts[d.members[p.lane]]
			n.InTail, n.Tails = n.InTail+slots, n.Tails+begun
		}
	}
}

// within returns how many of the slots from one to another the part has, and 1 if its hole begins among them.
func (p holePart) within(from, to int) (slots, begun int64) {
	if p.begins && int(p.from) >= from {
		begun = 1
	}
	return int64(min(int(p.to), to) - max(int(p.from), from)), begun
}

// addHoleEnds adds what depends on the ends of a window, given its whole slots: the holes that began before
// it, the readings of full gaps that may lie outside it, and the loose gaps.
func (d *dayCount) addHoleEnds(window, slots model.Span, trusted bool) {
	from, to := d.slotsOf(slots)
	first, last := d.From <= slots.From, slots.To <= d.To
	head := first && window.From > slots.From
	tail := last && window.To < slots.To && (slots.Length() > d.period || !head)
	for i := 0; i < len(d.census.fullGaps) && (first || last); i++ {
		p := d.census.fullGaps[i]
		if first && p.has(from) {
			n := &d.counts[d.members[p.lane]]
			if n.Gaps += p.continues(from); head {
				n.AtLeast--
			}
		}
		if tail && p.has(to-1) {
			d.counts[d.members[p.lane]].AtLeast--
		}
	}
	for i := 0; i < len(d.census.tails) && first; i++ {
		if p := d.census.tails[i]; p.has(from) {
			d.counts[d.members[p.lane]].Tails += p.continues(from)
		}
	}
	for i := range d.census.looseGaps {
		if g := &d.census.looseGaps[i]; max(g.From, slots.From) >= d.From { // else an earlier day has counted it
			hides := g.Counts(d.period, window)
			if !trusted {
				hides = model.Counts{Gaps: hides.Gaps}
			}
			d.counts[d.members[g.lane]].Add(hides)
		}
	}
}

func (p holePart) has(slot int) bool { return int(p.from) <= slot && slot < int(p.to) }

// continues returns 1 if the hole began before a slot that the part has.
func (p holePart) continues(slot int) int64 {
	if p.begins && int(p.from) == slot {
		return 0
	}
	return 1
}

// dropOutside takes away the readings in the slot of a time that lie before it, or else those that do not.
func (w *Worker) dropOutside(c *Cohort, t int64, early bool, counts []Count) error {
	offset := t % c.period
	if offset == 0 || c.dayAt(t) == nil {
		return nil
	}
	d := c.dayAt(t)
	present := d.presence.at(int(t%model.Day/model.Hour), int(t%model.Hour/c.period))
	surely, maybe := d.presence.before(int32(offset))
	members := w.lanesOf(c, d, model.Floor(t, model.Day))
	for i := range present {
		for rest := present[i]; rest != 0; rest &= rest - 1 {
			lane := i*64 + bits.TrailingZeros64(rest)
			before := int64(surely[i] >> (lane % 64) & 1)
			if maybe.Has(lane) {
				var err error
				if before, err = w.Reader.Count(members[lane], model.Span{From: t - offset, To: t}); err != nil {
					return err
				}
			}
			if !early {
				before = 1 - before
			}
			counts[members[lane]].Stored -= before
		}
	}
	return nil
}
