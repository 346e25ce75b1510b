package totals

import (
	"math"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
)

// curve is the summed level of some sheaves in each slot, for peaks and percentiles.
type curve struct {
	pace
	scale
	origin int64 // the first midnight
	days   int
	// records has each sheaf's days, one sheaf after another.
	records []*record
}

func (c *curve) Period() int64 { return c.period }

// steps has, for each slot of a day, by how much some sums of doubts differ from the slot before. They are 0 between uses.
type steps struct {
	observed, lower, upper, unboundedDown, unboundedTop []float64
	// bounds is room for the step of each class and kind.
	bounds [256][16]float64
}

var idleSteps = sync.Pool{New: func() any { return new(steps) }}

// stepsIn returns some steps, which it makes long enough for so many slots.
func stepsIn(list *[]float64, slots int) []float64 {
	if len(*list) < slots+1<<slotBits {
		*list = make([]float64, slots+1<<slotBits)
	}
	return *list
}

// AddTo adds the level to some slots of one day.
func (c *curve) AddTo(to level.Slots) {
	first, n := to.Range()
	day := int((first*c.period - c.origin) / model.Day)
	from := int(first - (c.origin+int64(day)*model.Day)/c.period)
	s := idleSteps.Get().(*steps)
	var size float64
	var has [5]bool
	for i := day; i < len(c.records); i += c.days {
		r := c.records[i]
		if r == nil {
			continue
		}
		vector.PrefetchAt(c.at(c.after(c.after(i))))
		c.addLevels(to.Sure(), r, c.at(c.after(i)), from, n)
		size += r.size * r.in(c.scale)
		for k, any := range c.addDoubts(s, r, from, n) {
			has[k] = has[k] || any
		}
	}
	unit := float64(int64(1) << c.shift)
	for k, column := range [...]struct {
		steps  []float64
		sums   func() *vector.Sums
		factor float64
	}{
		{s.observed, to.Observed, unit}, {s.lower, to.Lower, unit}, {s.upper, to.Upper, unit},
		{s.unboundedDown, to.Lower, math.Inf(-1)}, {s.unboundedTop, to.Upper, math.Inf(1)},
	} {
		if has[k] {
			column.sums().RaiseSteps(column.steps, size, column.factor, c.places)
		}
	}
	idleSteps.Put(s)
}

// after returns the index of the record that is read after another: the next sheaf's, or else that of the next day.
func (c *curve) after(i int) int {
	if i+c.days < len(c.records) {
		return i + c.days
	}
	return i%c.days + 1
}

func (c *curve) at(i int) *record {
	if i >= len(c.records) {
		return nil
	}
	return c.records[i]
}

// addLevels adds the sure levels of a record in n slots of its day. Meanwhile it asks memory for the next, which may be nil.
func (c *curve) addLevels(to *vector.Sums, r, next *record, from, n int) {
	hourSlots, unit := c.hourSlots(), float64(int64(1)<<r.shift)
	by, ok := to.Room(r.size*unit, r.places)
	for h := from / hourSlots; h*hourSlots < from+n; h++ {
		head, codes, at := &r.hours[h], r.codesOf(h), h*hourSlots-from
		i, j := max(at, 0), min(at+hourSlots, n)
		if next != nil {
			vector.Prefetch(next.codesOf(h))
			vector.Prefetch(next.piecesOf(h))
		}
		switch base := float64(head.least) * unit * by; {
		case ok && head.width == 0:
			vector.Raise(to.Units[i:j], base)
		case ok && head.width < 8:
			vector.AddCodes(to.Units[i:j], codes[(i-at)*int(head.width):], int(head.width), vector.Scale{Base: base, Unit: unit * by, Divisor: 1})
		default:
			for ; i < j; i++ {
				to.Add(i, r.sum(head.least+code(codes, head.width, i-at)))
			}
		}
	}
}

// addDoubts adds the steps of a record in n slots of its day, and tells which lists may have changed.
func (c *curve) addDoubts(s *steps, r *record, from, n int) (has [5]bool) {
	hourSlots, each := c.hourSlots(), r.in(c.scale)
	first, end := from/hourSlots, (from+n-1)/hourSlots+1
	if r.hours[first].pieces == r.hours[end].pieces {
		return has
	}
	has = [...]bool{r.hours[first].held < r.hours[end].held, r.hasLower, r.hasUpper, r.unboundedDown, r.unboundedTop}
	for h := first; h < end && has[0]; h++ {
		list, at := stepsIn(&s.observed, n), h*hourSlots-from
		for _, held := range r.heldOf(h) {
			list[min(max(at+held.from(), 0), n)] += float64(held.value) * each
			list[min(max(at+held.to(), 0), n)] -= float64(held.value) * each
		}
	}
	bounds := &s.bounds
	for k, list := range [...]*[]float64{1: &s.lower, &s.upper, &s.unboundedDown, &s.unboundedTop} {
		if k == 0 || !has[k] {
			continue
		}
		for i := range r.classes {
			var byDoubt [len(class{})]float64
			for doubt, b := range &r.classes[i] {
				below, above := halves(b[noBound])
				byDoubt[doubt] = [...]float64{1: float64(b[lowerBound]) * each, float64(b[upperBound]) * each, float64(below), float64(above)}[k]
			}
			for kind := range weights {
				bounds[i][kind] = byDoubt[weights[kind].doubt&3]
			}
		}
		list := stepsIn(list, n)
		for h := first; h < end; h++ {
			at := h*hourSlots - from
			if at >= 0 && at+hourSlots <= n {
				stepPieces((*[1 << slotBits]float64)(list[at:]), r.piecesOf(h), r.classOf, bounds)
				continue
			}
			for _, p := range r.piecesOf(h) {
				step := bounds[r.classOf[p.rank()]][p.kind()]
				list[min(max(at+p.from(), 0), n)] += step
				list[min(max(at+p.to(), 0), n)] -= step
			}
		}
	}
	return has
}

// stepPieces adds the steps of an hour's pieces to those from its beginning on.
func stepPieces(list *[1 << slotBits]float64, pieces []piece, classOf []uint8, bounds *[256][16]float64) {
	for _, p := range pieces {
		step := bounds[classOf[p.rank()]][p.kind()]
		list[p.from()] += step
		list[p.to()] -= step
	}
}
