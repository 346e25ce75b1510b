package totals

import (
	"math"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/level"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// curve is the summed level of some sheaves in each slot, for peaks and percentiles.
type curve struct {
	pace
	extent
	origin int64 // the first midnight
	days   int
	// records has each sheaf's days, one sheaf after another.
	records []*record
	parts   []*part // of each of those, or nil
}

func (c *curve) Period() int64 { return c.period }

// Identify names the records of a day. Parts of records have no identity, since there are too many to keep their sums.
func (c *curve) Identify(id *level.Identity, midnight int64) bool {
	for i := int((midnight - c.origin) / model.Day); i < len(c.records); i += c.days {
		if c.parts[i] != nil {
			return false
		} else if c.records[i] != nil {
			id.Add(c.records[i].identity())
		}
	}
	return true
}

// isNarrow tells whether the levels and the bounds fit 32 bits, and need no rounding as floats.
func (c *curve) isNarrow() bool { return c.size < 1<<29 && c.size*c.unit() < 1<<48 }

// unit returns what a unit counts in the last decimal place.
func (s scale) unit() float64 { return float64(int64(1) << s.shift) }

// The sums of the lanes in doubt. The last two count the lanes without a bound.
const (
	heldSum = iota
	lowerSum
	upperSum
	unboundedDownSum
	unboundedTopSum
	doubtSums
)

// factors returns what a step of each sum of doubts counts.
func (s scale) factors() [doubtSums]float64 {
	return [...]float64{s.unit(), s.unit(), s.unit(), math.Inf(-1), math.Inf(1)}
}

// columnOf has the figure that each sum of doubts adds to: the observed one, the lower bound or the upper.
var columnOf = [doubtSums]int{0, 1, 2, 1, 2}

// steps has, for each of some slots, by how much the sums of doubts differ from the slot before. They are 0 between uses.
type steps[T int32 | float64] struct {
	lists [doubtSums][]T
	// used tells which lists may have changed.
	used [doubtSums]bool
	// bounds is room for the step of each class and doubt.
	bounds [256][len(class{})]T
}

// curveRoom is the memory in which a day of a curve is added up.
type curveRoom struct {
	narrow steps[int32]
	wide   steps[float64]
	// sure has the narrow levels, and is 0 between uses.
	sure  []int32
	bases [dayHours]int32
	// levels has the narrow observed level and its bounds, where they differ from the sure one.
	levels [3][]int32

	sieve   sieve
	changes changes
}

var curveRooms = sync.Pool{New: func() any { return new(curveRoom) }}

// list returns the steps of a sum, which it makes long enough for so many slots.
func (s *steps[T]) list(sum, slots int) []T {
	if len(s.lists[sum]) < slots+1<<slotBits {
		s.lists[sum] = make([]T, slots+1<<slotBits)
	}
	s.used[sum] = true
	return s.lists[sum]
}

// stint is n slots of a day of a curve, from one of the day's on.
type stint struct{ day, from, n int }

func (c *curve) stintOf(first int64, n int) stint {
	day := (first*c.period - c.origin) / model.Day
	return stint{int(day), int(first - (c.origin+day*model.Day)/c.period), n}
}

// hoursOf returns the hours from first to end-1 that a stint touches.
func (c *curve) hoursOf(in stint) (first, end int) {
	return in.from / c.hourSlots(), (in.from+in.n-1)/c.hourSlots() + 1
}

// AddTo adds the level to some slots of one day.
func (c *curve) AddTo(to level.Slots) {
	room, in := curveRooms.Get().(*curveRoom), c.stintOf(to.Range())
	columns := [...]func() *vector.Sums{to.Observed, to.Lower, to.Upper}
	if c.isNarrow() {
		to.Sure().AddNarrow(c.addNarrow(room, in), c.size, c.unit(), c.places)
		for sum, factor := range c.factors() {
			if room.narrow.used[sum] {
				columns[columnOf[sum]]().RaiseNarrowSteps(room.narrow.lists[sum], c.size, factor, c.places)
			}
		}
	} else {
		size := c.addWide(room, to.Sure(), in)
		for sum, factor := range c.factors() {
			if room.wide.used[sum] {
				columns[columnOf[sum]]().RaiseSteps(room.wide.lists[sum], size, factor, c.places)
			}
		}
	}
	curveRooms.Put(room)
}

// Levels returns the observed level and its bounds in some slots of one day, if the curve is narrow.
func (c *curve) Levels(memory *[4][]float64, first int64, n int) (levels [3][]float64, ok bool) {
	if !c.isNarrow() {
		return levels, false
	}
	own := func(i int) []float64 {
		memory[i] = buffers.Sized(memory[i], n)
		return memory[i]
	}
	room, sure := curveRooms.Get().(*curveRoom), own(len(levels))
	vector.Drain(sure, nil, c.addNarrow(room, c.stintOf(first, n)), c.unit())
	levels = [...][]float64{sure, sure, sure}
	var differs [len(levels)]bool
	for sum, factor := range c.factors() {
		if room.narrow.used[sum] {
			k := columnOf[sum]
			vector.DrainSteps(own(k), levels[k], room.narrow.lists[sum], factor)
			levels[k], differs[k] = memory[k], true
		}
	}
	curveRooms.Put(room)
	if c.places > 0 {
		vector.Divide(sure, sure, exact.Power(c.places))
		for k, values := range levels {
			if differs[k] {
				vector.Divide(values, values, exact.Power(c.places))
			}
		}
	}
	return levels, true
}

// addNarrow gives a room the narrow steps of a stint, and returns its sure levels. The caller must leave both 0.
func (c *curve) addNarrow(room *curveRoom, in stint) (sure []int32) {
	hourSlots := c.hourSlots()
	first, end := c.hoursOf(in)
	if len(room.sure) < dayHours*hourSlots {
		room.sure = make([]int32, dayHours*hourSlots)
	}
	room.narrow.used = [doubtSums]bool{}
	for i := in.day; i < len(c.records); i += c.days {
		r := c.records[i]
		if r == nil {
			continue
		}
		next, each := c.askAhead(i, first, end), int64(r.in(c.scale))
		for h, from := first, first; h < end && c.parts[i].takesWhole(); h++ {
			width := r.hours[h].width
			room.bases[h] = int32(r.hours[h].least * each)
			if h+1 < end && r.hours[h+1].width == width {
				continue
			}
			var ahead []byte
			if next != nil {
				ahead = next.codes[min(int(r.hours[from].codes), len(next.codes)):]
			}
			vector.AddRuns(room.sure[from*hourSlots:(h+1)*hourSlots], r.codes[r.hours[from].codes:], int(width), room.bases[from:h+1], int32(each), ahead)
			from = h + 1
		}
		addDoubts(c, &room.narrow, room.sieve.siftHours(r, c.parts[i], first, end), in)
	}
	c.addNarrowParts(room, in)
	clear(room.sure[first*hourSlots : in.from])
	clear(room.sure[in.from+in.n : end*hourSlots])
	return room.sure[in.from:][:in.n]
}

// addWide adds the sure levels of a stint to a column, and gives a room its wide steps. It returns a size that those stay within.
func (c *curve) addWide(room *curveRoom, to *vector.Sums, in stint) (size float64) {
	first, end := c.hoursOf(in)
	room.wide.used = [doubtSums]bool{}
	for i := in.day; i < len(c.records); i += c.days {
		r := c.records[i]
		if r == nil {
			continue
		}
		next := c.askAhead(i, first, end)
		if c.parts[i].takesWhole() {
			c.addLevels(to, r, next, in)
		}
		addDoubts(c, &room.wide, room.sieve.siftHours(r, c.parts[i], first, end), in)
		size += r.size * r.in(c.scale)
	}
	c.addWideParts(room, to, in)
	return size
}

// askAhead asks memory for what will be read after some hours of record i, but for codes. It returns the next record, or nil.
func (c *curve) askAhead(i, first, end int) (next *record) {
	second := c.after(c.after(i))
	vector.PrefetchAt(c.at(c.after(second)))
	r := c.at(second)
	if r != nil && r.hours != nil { // as in prefetchHours
		vector.Prefetch(r.hours[first : end+1])
	}
	next = c.at(c.after(i))
	if next != nil {
		vector.Prefetch(next.pieces[next.hours[first].pieces:next.hours[end].pieces])
	}
	return next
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

// addLevels adds the sure levels of a record in a stint. Meanwhile it asks memory for those of the next, which may be nil.
func (c *curve) addLevels(to *vector.Sums, r, next *record, in stint) {
	hourSlots, unit := c.hourSlots(), r.unit()
	by, ok := to.Room(r.size*unit, r.places)
	for h, end := c.hoursOf(in); h < end; h++ {
		head, codes, at := &r.hours[h], r.codesOf(h), h*hourSlots-in.from
		i, j := max(at, 0), min(at+hourSlots, in.n)
		if next != nil {
			vector.Prefetch(next.codesOf(h))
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

// addDoubts adds the steps of a record in a stint of a curve.
func addDoubts[T int32 | float64](c *curve, s *steps[T], r *record, in stint) {
	hourSlots, each := c.hourSlots(), T(r.in(c.scale))
	first, end := c.hoursOf(in)
	if r.hours[first].pieces == r.hours[end].pieces {
		return
	}
	for h := first; h < end && r.hours[first].held < r.hours[end].held; h++ {
		list, at := s.list(heldSum, in.n), h*hourSlots-in.from
		for _, held := range r.heldOf(h) {
			list[min(max(at+held.from(), 0), in.n)] += T(held.value) * each
			list[min(max(at+held.to(), 0), in.n)] -= T(held.value) * each
		}
	}
	for sum, has := range [...]bool{lowerSum: r.hasLower, r.hasUpper, r.unboundedDown, r.unboundedTop} {
		if !has {
			continue
		}
		list := s.list(sum, in.n)
		// The whole hours from here to there go through the kernel, if that can take them.
		here, there := (in.from+hourSlots-1)/hourSlots, (in.from+in.n)/hourSlots
		narrow, ok := any(&s.lists).(*[doubtSums][]int32)
		if ok && here < there && r.simple && (each == 1 || sum != upperSum) {
			stepSimply(narrow[sum][here*hourSlots-in.from:], r, r.hours[here:there+1], hourSlots, sum)
		} else {
			there = here
		}
		if there-here == end-first {
			continue
		}
		s.setBounds(r.classes, sum, each)
		for h := first; h < end; h++ {
			if here <= h && h < there {
				continue
			}
			at := h*hourSlots - in.from
			for _, p := range r.piecesOf(h) {
				step := s.bounds[r.classOf[p.rank()]][weights[p.kind()].doubt&3]
				list[min(max(at+p.from(), 0), in.n)] += step
				list[min(max(at+p.to(), 0), in.n)] -= step
			}
		}
	}
}

// stepSimply adds the steps of a sum in some hours of a record with a simple cast. The last of the hours only ends them.
func stepSimply(list []int32, r *record, hours []hour, hourSlots, sum int) {
	var ends [dayHours + 1]uint32
	for i := range hours {
		ends[i] = hours[i].pieces
	}
	s := vector.Stepping{Ends: ends[:len(hours)], Slots: hourSlots, Kinds: doubtedKinds, Weights: ones}
	if sum == upperSum {
		s.Weights = r.upperOf
	}
	vector.StepPieces(list, r.pieces, &s)
}

var ones = slices.Repeat([]int32{1}, 256)

// doubtedKinds has a bit for each kind that is in any doubt.
var doubtedKinds = func() (kinds uint16) {
	for k := range weights {
		kinds |= uint16(min(weights[k].doubt, 1)) << k
	}
	return kinds
}()

// setBounds works out what some classes add to a sum, if each of their units counts so many.
func (s *steps[T]) setBounds(classes []class, sum int, each T) {
	for i := range classes {
		for doubt := certain; doubt <= optional; doubt++ {
			b, step := &classes[i][doubt], &s.bounds[i][doubt]
			below, above := halves(b[noBound])
			switch sum {
			case lowerSum:
				*step = T(b[lowerBound]) * each
			case upperSum:
				*step = T(b[upperBound]) * each
			case unboundedDownSum:
				*step = T(below)
			default:
				*step = T(above)
			}
		}
	}
}
