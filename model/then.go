package model

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unsafe"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// Then says how a group's level over the time in a bucket becomes one figure.
type Then uint8

// The reductions of a level. The zero value is the default. Percentile p is ThenLast + p.
const (
	ThenAvg Then = iota
	ThenIntegral
	ThenMin
	ThenMax
	ThenLast
)

var thenNames = []string{"avg", "integral", "min", "max", "last"}

// Percent returns the p of a percentile, and 0 for any other reduction.
func (t Then) Percent() int64 { return max(int64(t)-int64(ThenLast), 0) }

func (t Then) String() string {
	if p := t.Percent(); p > 0 {
		return "p" + strconv.FormatInt(p, 10)
	}
	return thenNames[t]
}

// ParseThen returns the reduction with the given name, or the default for "".
func ParseThen(name string) (Then, error) {
	if i := slices.Index(thenNames, name); i >= 0 || name == "" {
		return Then(max(i, 0)), nil
	}
	p, err := strconv.Atoi(strings.TrimPrefix(name, "p"))
	if t := ThenLast + Then(p); err == nil && p >= 1 && p <= 99 && t.String() == name {
		return t, nil
	}
	return 0, fmt.Errorf("then is %.60q; use one of %s, or a percentile from p1 to p99", name, strings.Join(thenNames, ", "))
}

// Sums tells whether levels are added up over time.
func (t Then) Sums() bool { return t == ThenAvg || t == ThenIntegral }

// Divisor returns what turns an [Area] into a result, given its milliseconds.
func (t Then) Divisor(length int64) int64 {
	switch t {
	case ThenLast:
		return 1
	case ThenIntegral:
		return 1000
	}
	return length
}

// Reducer applies a Then to a group's level, which it is given in time order. It reuses its memory.
//
// An instant is open if the group may have no level there. Each bound takes the open instants in if
// they push it outwards, so it holds for every choice of them, and narrows as they are decided.
type Reducer struct {
	then Then
	// The upper bound is kept negated, so that both bounds are lower ones.
	observed, lower, upper side
}

// Reset prepares for a bucket.
func (r *Reducer) Reset(then Then) {
	r.then = then
	r.observed.reset(then)
	r.lower.reset(then)
	r.upper.reset(then.mirror())
}

func (t Then) mirror() Then {
	switch t {
	case ThenMin:
		return ThenMax
	case ThenMax:
		return ThenMin
	}
	return t
}

// Add adds some milliseconds with one level. A figure that is NaN has none.
func (r *Reducer) Add(f Figures, open bool, length int64) {
	if r.then.Sums() {
		r.AddUnrounded(&Unrounded{fractionOf(f.Observed), fractionOf(f.Lower), fractionOf(f.Upper)}, open, length)
		return
	}
	r.observed.add(f.Observed, false, length)
	r.lower.add(f.Lower, open, length)
	r.upper.add(-f.Upper, open, length)
}

func fractionOf(level float64) exact.Fraction {
	if math.IsNaN(level) {
		return exact.Fraction{}
	}
	return exact.Fraction{Sum: exact.Of(level), Per: 1}
}

// AddUnrounded is Add for a reduction that [Then.Sums].
func (r *Reducer) AddUnrounded(u *Unrounded, open bool, length int64) {
	r.observed.addArea(u.Observed, false, length)
	r.lower.addArea(u.Lower, open, length)
	r.upper.addArea(exact.Fraction{Sum: u.Upper.Sum.Neg(), Per: u.Upper.Per}, open, length)
}

// AddSlots is AddUnrounded for levels that are in no doubt, and each last for a period.
func (r *Reducer) AddSlots(levels []float64, period int64) {
	total := exact.Fraction{Sum: exact.Total(levels), Per: 1}
	r.AddUnrounded(&Unrounded{total, total, total}, false, period)
	for _, s := range [...]*side{&r.observed, &r.lower, &r.upper} {
		s.length += int64(len(levels)-1) * period
	}
}

// Grow tells whether n more levels may be added. Only a percentile keeps them, and asks allowed for their bytes.
func (r *Reducer) Grow(n int, allowed func(bytes int64) bool) bool {
	if r.then.Percent() == 0 {
		return true
	}
	for _, s := range [...]*side{&r.observed, &r.lower, &r.upper} {
		if size := len(s.levels) + len(s.opens) + n; size > s.room {
			if size *= 2; !allowed(int64(size-s.room) * int64(unsafe.Sizeof(timed{}))) {
				return false
			}
			s.room = size
		}
	}
	return true
}

// Figures returns the result. It may be called once.
func (r *Reducer) Figures() Figures {
	if p := r.then.Percent(); p > 0 {
		return Figures{Observed: r.observed.percentile(p, false), Lower: r.lower.percentile(p, false), Upper: 0 - r.upper.percentile(p, true)}
	}
	return figuresOf(r.observed.result().value, r.lower.result(), r.upper.result().negated())
}

// timed is a level and the milliseconds for which it lasts.
type timed struct {
	value  float64
	length int64
}

// side reduces one of the three figures, to the least result that the open instants allow.
type side struct {
	then          Then
	length, open  int64           // of the instants with a level for certain, and of the open ones
	figure        float64         // of the former: their extreme or last level
	least         float64         // of the latter
	area          exact.Fractions // of the former, and for an integral of the open levels below 0
	leastOpen     exact.Fraction  // least, for a mean
	levels, opens []timed         // for a percentile
	room          int             // for so many of those together, as Grow has allowed
}

func (s *side) reset(then Then) {
	s.area.Reset()
	*s = side{then: then, area: s.area, levels: s.levels[:0], opens: s.opens[:0], room: s.room}
}

func (s *side) add(v float64, open bool, length int64) {
	switch {
	case s.then == ThenLast:
		s.figure = v
	case math.IsNaN(v):
	case open:
		switch {
		case s.then.Percent() > 0:
			s.opens = append(s.opens, timed{v, length})

		case s.open == 0 || v < s.least:
			s.least = v
		}
		s.open += length
	default:
		switch {
		case s.then.Percent() > 0:
			s.levels = append(s.levels, timed{v, length})

		case s.length == 0, s.then == ThenMin && v < s.figure, s.then == ThenMax && v > s.figure:
			s.figure = v
		}
		s.length += length
	}
}

func (s *side) addArea(level exact.Fraction, open bool, length int64) {
	switch {
	case level.Per == 0:
		return
	case !open:
		s.area.Add(level, length)
		s.length += length
		return
	case s.then == ThenIntegral && level.Sum.Sign() < 0:
		s.area.Add(level, length)
	case s.open == 0 || level.Less(s.leastOpen):
		s.leastOpen = level
	}
	s.open += length
}

func (s *side) areaOver(n int64) rounded {
	value, side := s.area.Figure(n)
	return rounded{value, side}
}

func (s *side) result() rounded {
	switch {
	case s.then == ThenLast:
	case s.length+s.open == 0:
		return rounded{value: math.NaN()}
	case s.then == ThenIntegral:
		return s.areaOver(s.then.Divisor(s.length))
	case s.length == 0 && s.then == ThenAvg:
		return over(s.leastOpen.Sum, s.leastOpen.Per)
	case s.length == 0:
		return rounded{value: s.least}
	case s.then == ThenAvg && s.open == 0:
		return s.areaOver(s.length)
	case s.then == ThenAvg:
		without := s.areaOver(s.length)
		s.area.Add(s.leastOpen, s.open)
		return lesser(without, s.areaOver(s.length+s.open))
	case s.then == ThenMin && s.open > 0:
		return rounded{value: min(s.figure, s.least)}
	}
	return rounded{value: s.figure}
}

// percentile returns the least x that can be percentile p. The open instants that help are those at or
// below x. Negated says that the levels are, so the share is counted from the other end.
func (s *side) percentile(p int64, negated bool) float64 {
	if s.length+s.open == 0 {
		return math.NaN()
	}
	reached := func(certain, open int64) bool { return Reaches(p, negated, certain, open, s.length) }
	return leastReaching(s.levels, s.opens, reached)
}

// Reaches tells whether a level can be percentile p, given the certain and the open time at or below it, and
// all the certain time. With fromAbove the times are those at or above it.
func Reaches(p int64, fromAbove bool, certain, open, length int64) bool {
	if fromAbove {
		return 100*(certain+open) > (100-p)*(length+open)
	}
	return certain+open > 0 && 100*(certain+open) >= p*(length+open)
}

// leastReaching returns the least level x for which the times at or below x, in two lists, have
// reached a goal that all of them reach. It reorders the lists.
func leastReaching(a, b []timed, reached func(inA, inB int64) bool) float64 {
	var belowA, belowB int64
	for round := uint64(1); ; round++ {
		pivot, i := 0.0, int(round*0x9e3779b97f4a7c15>>33)%(len(a)+len(b))
		if i < len(a) {
			pivot = a[i].value
		} else {
			pivot = b[i-len(a)].value
		}
		x, y := partition(a, pivot), partition(b, pivot)
		switch {
		case reached(belowA+x.below, belowB+y.below):
			a, b = x.lower, y.lower
		case reached(belowA+x.atMost, belowB+y.atMost):
			return pivot
		default:
			a, b, belowA, belowB = x.higher, y.higher, belowA+x.atMost, belowB+y.atMost
		}
	}
}

// partitioned is levels on either side of a pivot, and their times below it and up to it.
type partitioned struct {
	lower, higher []timed
	below, atMost int64
}

func partition(levels []timed, pivot float64) (p partitioned) {
	low, high := 0, len(levels)
	for i := 0; i < high; {
		switch l := levels[i]; {
		case l.value > pivot:
			high--
			levels[i], levels[high] = levels[high], l
		case l.value < pivot:
			levels[i], levels[low] = levels[low], l
			p.below, p.atMost, low, i = p.below+l.length, p.atMost+l.length, low+1, i+1
		default:
			p.atMost, i = p.atMost+l.length, i+1
		}
	}
	p.lower, p.higher = levels[:low], levels[high:]
	return p
}
