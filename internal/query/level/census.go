package level

import (
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// census is what the reports need of a day, lane by lane. A range's whole days are then added up
// without a look at their holes, or at any timeline.
type census struct {
	fullGaps, tails []holePart
	looseGaps       []looseGap
	// sums has each lane's whole day, packed, once every hour is derived.
	sums []int64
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

// A lane's packed sums are its readings, the slots of its full gaps, and how many of those begin. One addition
// then adds a day. They have room for packedDays of the finest period that has totals.
const (
	packedBits             = 21
	inGapsShift, gapsShift = packedBits, 2 * packedBits
	packedDays             = 1 << packedBits / (model.Day / leastTotalledPeriod)
)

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

// addPacked adds to each lane's packed sums its readings in some of the day's slots, and the full gaps in others.
func (d *day) addPacked(sums *[tile.MaxColumns]int64, first, end, from, to int) {
	vector.Prefetch(d.hours)
	vector.Prefetch(d.presence)
	vector.Prefetch(d.census.fullGaps)
	d.countStored(sums, first, end)
	for _, p := range d.census.fullGaps {
		slots, begun := p.within(from, to)
		sums[p.lane] += (slots<<inGapsShift + begun<<gapsShift) & (-slots >> 63) // none unless slots > 0
	}
}

// Count is what a source has, and may lack, in the range of a level question.
type Count struct {
	Stored int64
	model.Counts
	// Known tells that it is complete.
	Known bool
}

// BeginCounts empties the worker's counts. Adding sources to shares that have a whole range then counts those
// of them for which that takes little more. The zero span counts none.
func (w *Worker) BeginCounts(span model.Span) {
	w.counted, w.Counts = span, zeroed(w.Counts, len(w.Sources))
}

// Count sets the worker's count of each of a cohort's sources, for the span that was loaded.
func (w *Worker) Count(c *Cohort, span model.Span) error {
	own, counts := span.Whole(c.period), w.Counts
	window := model.Span{From: max(span.From-c.reach(), 0), To: span.To}
	slots := window.Whole(c.period)
	for _, i := range c.sources {
		counts[i] = Count{Known: true}
	}
	in := dayCount{period: c.period, counts: counts, packed: &w.laneSums}
	clear(w.laneSums[:len(c.sources)])
	days := c.days[(slots.From-c.first)/model.Day : (slots.To-1-c.first)/model.Day+1]
	for i, d := range days {
		if i+lookahead < len(days)-1 {
			vector.Prefetch(days[i+lookahead].census.sums)
		}
		if d.lanes() == 0 {
			continue
		}
		in.From = model.Floor(slots.From, model.Day) + int64(i)*model.Day
		if in.day == nil || in.day.members != d.members || in.packedDays == packedDays {
			in.unpack()
			in.members = w.lanesOf(c, d, in.From)
		}
		in.day, in.To = d, in.From+model.Day
		in.addWholeSlots(own, slots)
		in.addHoleEnds(window, slots, c.hold != 0)
	}
	in.unpack()
	for i := 0; i < len(c.sources) && c.hold == 0; i++ { // every other slot counts as a tail's
		n, s := &counts[c.sources[i]], &w.Sources[c.sources[i]]
		n.InTail = own.Intersect(s.Life).Length()/c.period - n.Stored - n.InGaps
	}
	if err := w.dropOutside(c, span.From, true, counts); err != nil {
		return err
	}
	return w.dropOutside(c, span.To, false, counts)
}

// dayCount adds one day after another to the counts of their members.
type dayCount struct {
	*day
	model.Span
	period  int64
	members []int
	counts  []Count
	// packed has what the counts lack of so many days, which have the same members.
	packed     *[tile.MaxColumns]int64
	packedDays int
}

// unpack moves the packed sums to the counts.
func (d *dayCount) unpack() {
	const mask = 1<<packedBits - 1
	for lane, source := range d.members {
		n, sums := &d.counts[source], d.packed[lane]
		inGaps := sums >> inGapsShift & mask
		n.Stored, n.Gaps = n.Stored+sums&mask, n.Gaps+sums>>gapsShift
		n.InGaps, n.AtLeast = n.InGaps+inGaps, n.AtLeast+inGaps
	}
	clear(d.packed[:len(d.members)])
	d.packedDays = 0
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
func (d *dayCount) addWholeSlots(own, window model.Span) {
	from, to := 0, dayHours*d.slots
	if d.packedDays++; own.From <= d.From && d.To <= own.To {
		packed := d.packed[:len(d.members)]
		for lane, sums := range d.census.sums[:len(packed)] {
			packed[lane] += sums
		}
	} else {
		first, end := d.slotsOf(own)
		from, to = d.slotsOf(window)
		d.addPacked(d.packed, first, end, from, to)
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
	if p.begins {
		begun = 1
	}
	return int64(min(int(p.to), to) - max(int(p.from), from)), begun &^ (int64(int(p.from)-from) >> 63)
}

// addHoleEnds adds what depends on the ends of a window, given its whole slots: the holes that began before
// it, the readings of full gaps that may lie outside it, and the loose gaps.
func (d *dayCount) addHoleEnds(window, slots model.Span, trusted bool) {
	first, last := d.From <= slots.From, slots.To <= d.To
	if !first && !last && len(d.census.looseGaps) == 0 {
		return
	}
	from, to := d.slotsOf(slots)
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

func (p holePart) has(slot int) bool { return uint(slot-int(p.from)) < uint(p.to-p.from) }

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
	if offset == 0 || c.dayAt(t).lanes() == 0 {
		return nil
	}
	d := c.dayAt(t)
	var r roll
	r.begin(d, int(t%model.Day/model.Hour))
	r.advance(int(t % model.Hour / c.period))
	var surely, maybe tile.Set
	d.before(int32(offset), &surely, &maybe)
	members := w.lanesOf(c, d, model.Floor(t, model.Day))
	outside := []int64{t, t - offset + c.period}
	if early {
		outside = []int64{t - offset, t}
	}
	for i, present := range r.present {
		if !early {
			surely[i] = ^(surely[i] | maybe[i])
		}
		for rest := present & surely[i]; rest != 0; rest &= rest - 1 {
			counts[members[i*64+bits.TrailingZeros64(rest)]].Stored--
		}
		for rest := present & maybe[i]; rest != 0; rest &= rest - 1 {
			source := members[i*64+bits.TrailingZeros64(rest)]
			if err := w.Reader.Fold(&w.table, source, source+1, outside, tile.Count); err != nil {
				return err
			}
			counts[source].Stored -= int64(w.table.Count[0])
		}
	}
	return nil
}
