package totals

import (
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/totals/contour"
)

// changes adds up the levels that the parts of some sheaves have in the wanted hours of a day, but for their first branches.
// It reuses its memory.
type changes struct {
	wanted []contour.Hour
	wide   contour.Sum
	narrow contour.NarrowSum
	levels []int32
}

// partedDay is the records that some sheaves have in a day, each with its part or nil. Each sheaf has so many days.
type partedDay struct {
	records   []*record
	parts     []*part
	day, days int
	scale     // of their sum
	shape     contour.Shape
}

// eachTier visits the contours that the parts have of each tier, and what one of their units counts.
func (d *partedDay) eachTier(visit func(of *contour.Day, levels uint64, factor int64)) {
	for i := d.day; i < len(d.parts); i += d.days {
		for tier := range tiers {
			later := i + 2*d.days
			if later < len(d.parts) && d.parts[later].inTier(tier) != 0 {
				vector.Prefetch(d.records[later].contours[tier].Table)
			}
			if d.parts[i].inTier(tier) == 0 {
				continue
			}
			r, each := d.records[i], int64(1)
			if r.scale != d.scale {
				each = int64(r.in(d.scale))
			}
			visit(&r.contours[tier], d.parts[i].plus[tier], each)
			visit(&r.contours[tier], d.parts[i].minus[tier], -each)
		}
	}
}

// addWide sets the wide levels, and returns a size that none exceeds.
func (c *changes) addWide(d *partedDay) (size float64) {
	c.wide.Shape, c.wide.Wanted = d.shape, c.wanted
	c.wide.Begin()
	d.eachTier(c.wide.Add)
	return float64(c.wide.Finish())
}

func (c *changes) addNarrow(d *partedDay) {
	c.narrow.Begin(d.shape, c.wanted)
	d.eachTier(c.narrow.Add)
	c.narrow.Finish()
}

// addParts adds the sure levels that the parts of some sheaves have within the hours of the plan's edges.
func (a *adder) addParts(records []*record, parts []*part, days int) {
	c, d := &a.changes, partedDay{records, parts, 0, days, a.scale, contour.Shape(a.hourSlots())}
	// A part less its whole slice is at most twice the size.
	narrow := vector.SumsChanges() && a.size < 1<<30
	for ; d.day < days; d.day++ {
		stops := a.stopsOf(d.day)
		c.wanted = c.wanted[:0]
		for i := range stops {
			if stops[i].inner {
				c.wanted = append(c.wanted, contour.Hour{Hour: stops[i].hour, Slots: int(a.edges[stops[i].end-1].slot) + 1})
			}
		}
		switch {
		case len(c.wanted) == 0:
			continue
		case narrow:
			c.addNarrow(&d)
		default:
			c.addWide(&d)
		}
		for i, k := 0, 0; i < len(stops); i++ {
			switch {
			case !stops[i].inner:
				continue
			case narrow:
				c.levels = zeroed(c.levels, c.wanted[k].Slots)
				c.narrow.AddTo(c.levels, k)
				addWithin(a, &stops[i], c.levels)
			default:
				addWithin(a, &stops[i], c.wide.Levels(k))
			}
			k++
		}
	}
}

// addWithin does for the levels of a stop's hour what [adder.addLevels] does for codes.
func addWithin[T int32 | int64](a *adder, s *stop, levels []T) {
	summed := 0
	for i := s.first; i < s.end; i++ {
		at, slot := &a.at[i], int(a.edges[i].slot)
		var area int64
		for _, level := range levels[summed:slot] {
			area += int64(level)
		}
		at.before.level, at.within.level, summed = at.before.level+area, at.within.level+int64(levels[slot]), slot
	}
}

// wantParts sets the wanted hours to those of a stint, and returns its day. It tells whether any sheaf has a part there.
func (c *curve) wantParts(s *changes, in stint) (_ partedDay, parted bool) {
	hourSlots := c.hourSlots()
	for i := in.day; i < len(c.parts) && !parted; i += c.days {
		parted = c.parts[i] != nil
	}
	s.wanted = s.wanted[:0]
	for h, end := c.hoursOf(in); h < end && parted; h++ {
		s.wanted = append(s.wanted, contour.Hour{Hour: h, Slots: min(in.from+in.n-h*hourSlots, hourSlots)})
	}
	return partedDay{c.records, c.parts, in.day, c.days, c.scale, contour.Shape(hourSlots)}, parted
}

// addNarrowParts adds the levels of the curve's parts in a stint to the room's sure ones.
func (c *curve) addNarrowParts(room *curveRoom, in stint) {
	s := &room.changes
	d, parted := c.wantParts(s, in)
	if parted && vector.SumsChanges() {
		s.addNarrow(&d)
		for k, own := range s.wanted {
			s.narrow.AddTo(room.sure[own.Hour*c.hourSlots():], k)
		}
	} else if parted {
		s.addWide(&d)
		for k, own := range s.wanted {
			sure := room.sure[own.Hour*c.hourSlots():][:own.Slots]
			for i, level := range s.wide.Levels(k)[:own.Slots] {
				sure[i] += int32(level)
			}
		}
	}
}

// addWideParts adds them to a column.
func (c *curve) addWideParts(room *curveRoom, to *vector.Sums, in stint) {
	s := &room.changes
	d, parted := c.wantParts(s, in)
	if !parted {
		return
	}
	by, ok := to.Room(s.addWide(&d)*c.unit(), c.places)
	for k, own := range s.wanted {
		at := own.Hour*c.hourSlots() - in.from
		levels := s.wide.Levels(k)[max(-at, 0):own.Slots]
		if ok {
			vector.AddMultiples(to.Units[max(at, 0):], levels, c.unit()*by)
			continue
		}
		for i, level := range levels {
			to.Add(max(at, 0)+i, c.sum(level))
		}
	}
}
