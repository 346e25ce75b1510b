package level

import (
	"math"
	"slices"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// levels gathers the slots of a bucket for a percentile. It keeps only those that can matter: for p95 about
// the highest twentieth, since all others count alike. Its zero value is ready for reset.
type levels struct {
	p, length int64
	period    int64 // of the slots, once there are any
	slots     []float64
	equal     []timed // further slots, by their level
	place     int     // of the last that was added
	// So many slots were left out, and count as the bound. Sign is 1 if they lay at or below it, and else -1.
	dropped     int64
	bounded     bool
	bound, sign float64
	limit       int // of the slots, before more are left out
	budget      *Budget
}

// timed is a level that lasts for some milliseconds. Open tells that there may be none instead.
type timed struct {
	value  float64
	length int64
	open   bool
}

// addTimed appends a level to others, or lengthens a recent one that is the same. NaN is no level.
func addTimed(others []timed, t timed) []timed {
	const recent = 4
	for i := max(len(others)-recent, 0); i < len(others); i++ {
		if o := &others[i]; o.value == t.value && o.open == t.open {
			o.length += t.length
			return others
		}
	}
	if math.IsNaN(t.value) {
		return others
	}
	return append(others, t)
}

// leastPruned is the fewest slots that are worth leaving any out of.
const leastPruned = 256

// reset prepares for percentile p of a bucket of some length.
func (l *levels) reset(p, length int64) {
	*l = levels{p: p, length: length, slots: l.slots[:0], equal: l.equal[:0], budget: l.budget, sign: math.Copysign(1, float64(p-50)), limit: leastPruned}
}

// neededSlots returns how many slots, counted from the nearer end of a bucket's levels, surely reach to percentile p.
func neededSlots(p, length, period int64) int64 { return length/period*min(p, 100-p)/100 + 2 }

// mostSlots returns about how many slots are held at most.
func mostSlots(p, length, period int64) int64 {
	return min(length/period, max(4*neededSlots(p, length, period), leastPruned))
}

func (l *levels) copy(o *levels) {
	if l.slots = l.slots[:0]; l.grow(len(o.slots)) {
		slots := append(l.slots, o.slots...)
		*l, l.slots = *o, slots
	}
}

// grow makes room for so many slots in all, if the budget allows.
func (l *levels) grow(size int) bool {
	if size <= cap(l.slots) {
		return true
	}
	if size += vector.Block; !l.budget.take(8 * int64(size-cap(l.slots))) {
		return false
	}
	l.slots = units.Moved(l.slots, size)
	return true
}

// release gives the slots' memory back.
func (l *levels) release() {
	units.Put(l.slots)
	timeds.Put(l.equal)
	l.slots, l.equal = nil, nil
}

// add adds some levels that each last for a period, which is the same in every call.
func (l *levels) add(values []float64, period int64) {
	if len(values) == 0 { // the period may then be unknown
		return
	}
	l.period = period
	if size := len(l.slots) + len(values); size > cap(l.slots) {
		// In long strides, since append would copy five times as much.
		most := int(mostSlots(l.p, l.length, period)) + len(values)
		if !l.grow(max(min(most, 16*size, 2*size+maxHeldSlots), size+len(values))) {
			return
		}
	}
	if needed := int(neededSlots(l.p, l.length, period)); !l.bounded && len(values) >= 4*needed {
		l.bound, l.bounded = vector.SurelyReached(values, needed, l.sign), true
		l.sift(l.slots[:0], l.slots)
	}
	if !l.bounded {
		l.slots = append(l.slots, values...)
	} else {
		l.sift(l.slots, values)
	}
	if len(l.slots) >= l.limit {
		l.prune()
	}
}

// sift sets the slots to some that are kept, and those of some values that lie beyond the bound.
func (l *levels) sift(kept, values []float64) {
	l.slots = vector.AppendBeyond(kept, values, l.bound, l.sign)
	l.dropped += int64(len(kept) + len(values) - len(l.slots))
}

// prune moves the bound on to a level that has at least the needed slots at or beyond it, and not many more.
func (l *levels) prune() {
	needed := int(neededSlots(l.p, l.length, l.period))
	if l.limit = max(4*needed, leastPruned); len(l.slots) < l.limit {
		return
	}
	l.moveBound(needed, 2*needed)
	l.sift(l.slots[:0], l.slots)
}

// addHints notes levels that so many slots all reach, before any is added. There are n, a stride apart, but one counts only if
// it has all its readings.
func (l *levels) addHints(hints, readings []float64, stride, n int, slots float64) {
	size := len(l.slots)
	if size+n > cap(l.slots) && !l.grow(2*size+n+leastPruned) {
		return
	}
	room := l.slots[:size+n]
	for at := 0; at < n*stride; at += stride {
		room[size], size = hints[at], size+index(readings[at] == slots)
	}
	l.slots = room[:size]
}

// takeHints sets a first bound, if enough slots reach one. Each hint stands for so many.
func (l *levels) takeHints(slots, period int64) {
	if needed := int((neededSlots(l.p, l.length, period) + slots - 1) / slots); needed <= len(l.slots) {
		l.moveBound(needed, needed)
	}
	l.slots, l.period = l.slots[:0], period
}

// drops leaves some slots out if their furthest level is not beyond the bound, and tells whether it has.
func (l *levels) drops(furthest float64, slots int64) bool {
	if slots > 0 && (!l.bounded || furthest*l.sign > l.bound*l.sign) {
		return false
	}
	l.dropped += slots
	return true
}

// furthestDropped returns the bound, or an infinity that all levels are beyond.
func (l *levels) furthestDropped() float64 {
	if !l.bounded {
		return math.Inf(-1) * l.sign
	}
	return l.bound
}

var timeds buffers.Of[timed]

// addEqual adds so many slots of one level. Levels mostly rise, and come again. So the first ones are kept in order, to be found.
func (l *levels) addEqual(level float64, slots int64) {
	const fewest, mostSorted = 80, 320
	if l.drops(level, slots) {
		return
	}
	sorted := l.equal[:min(len(l.equal), mostSorted)]
	if l.place > len(sorted) || l.place > 0 && sorted[l.place-1].value >= level {
		l.place = 0
	}
	for l.place < len(sorted) && sorted[l.place].value < level {
		l.place++
	}
	if l.place < len(sorted) && sorted[l.place].value == level {
		sorted[l.place].length += slots * l.period
		return
	}
	if n := len(l.equal); n == cap(l.equal) {
		if !l.budget.take(int64(max(n, fewest)) * int64(unsafe.Sizeof(timed{}))) {
			return
		}
		l.equal = timeds.Moved(l.equal, n+max(n, fewest))
	}
	at := l.place
	if len(l.equal) >= mostSorted {
		at = len(l.equal)
	}
	l.equal = slices.Insert(l.equal, at, timed{value: level, length: slots * l.period})
}

// moveBound sets it to a level that has at least some of the slots at or beyond it, and if it can at most some more.
func (l *levels) moveBound(needed, most int) {
	low, high := vector.Extremes(l.slots)
	for pass, beyond := 0, len(l.slots); low < high && beyond > most; pass++ {
		count, below, above := vector.Split(l.slots, between(low, high, pass))
		switch higher := len(l.slots) - count; {
		case l.sign > 0 && higher >= needed:
			low, beyond = above, higher
		case l.sign > 0:
			high = below
		case count >= needed:
			high, beyond = below, count
		default:
			low = above
		}
	}
	l.bound, l.bounded = low, true
	if l.sign < 0 {
		l.bound = high
	}
}

// percentile returns the percentile of the slots and some other levels, or NaN if there are none. Open levels
// count where they lower it, or for an upper bound where they raise it.
//
// It halves the range of levels, and each pass moves that range's ends to levels that occur. A pass takes a
// twentieth of the time that partitioning would, and a total has few distinct levels.
func (l *levels) percentile(others []timed, isUpper bool) float64 {
	if l.dropped > 0 {
		others = append(others, timed{value: l.bound, length: l.dropped * l.period})
	}
	// Repeats of the first slot fill the last vector.
	slots := l.slots
	for len(slots)%vector.Block != 0 {
		slots = append(slots, slots[0])
	}
	l.slots = slots[:len(l.slots)]
	low, high := vector.Extremes(slots)
	all := [2]int64{int64(len(l.slots)) * l.period} // the time that is certain, and that which is open
	lists := [...][]timed{others, l.equal}
	for _, list := range lists {
		for _, o := range list {
			low, high = min(low, o.value), max(high, o.value)
			all[index(o.open)] += o.length
		}
	}
	if low > high {
		return math.NaN()
	}
	for pass := 0; low < high; pass++ {
		pivot := between(low, high, pass)
		count, below, above := vector.Split(slots, pivot)
		if count > 0 && slots[0] <= pivot {
			count -= len(slots) - len(l.slots)
		}
		time := [2]int64{int64(count) * l.period}
		for _, list := range lists {
			for _, o := range list {
				if o.value <= pivot {
					time[index(o.open)], below = time[index(o.open)]+o.length, max(below, o.value)
				} else {
					above = min(above, o.value)
				}
			}
		}
		reached := model.Reaches(l.p, false, time[0], time[1], all[0])
		if isUpper {
			reached = !model.Reaches(l.p, true, all[0]-time[0], all[1]-time[1], all[0])
		}
		if reached {
			high = below
		} else {
			low = above
		}
	}
	return low
}

func index(second bool) int {
	if second {
		return 1
	}
	return 0
}

// between returns a number from low up to, but not including, high. Levels of very different sizes
// could take a thousand halvings, so after some it halves the number of floats between them instead.
func between(low, high float64, pass int) float64 {
	const patience = 20
	middle := low/2 + high/2
	switch {
	case math.IsInf(high, 1):
		return math.MaxFloat64
	case pass < patience:
	case low < 0 && high > 0:
		middle = 0
	default:
		middle = math.Copysign(math.Float64frombits((math.Float64bits(math.Abs(low))+math.Float64bits(math.Abs(high)))/2), low+high)
	}
	if middle >= low && middle < high {
		return middle
	}
	return low
}
