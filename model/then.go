package model

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"unsafe"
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

// ofWeighted turns sums of weighted levels over so many milliseconds of a bucket into a result.
func (t Then) ofWeighted(f Figures, length, width int64) Figures {
	return Figures{t.ofSum(f.Observed, length, width), t.ofSum(f.Lower, length, width), t.ofSum(f.Upper, length, width)}
}

func (t Then) ofSum(sum float64, length, width int64) float64 {
	switch {
	case t == ThenLast || math.IsInf(sum, 0):
		return sum
	case t == ThenIntegral:
		return sum / (1000 * timeUnit(width))
	}
	// Rounding may put a mean just past the largest value.
	return max(-math.MaxFloat64, min(sum/(float64(length)*timeUnit(width)), math.MaxFloat64))
}

// Reducer applies a Then to a group's level, which it is given in time order. It reuses its memory.
//
// An instant is open if the group may have no level there. Each bound takes the open instants in if
// they push it outwards, so it holds for every choice of them, and narrows as they are decided.
type Reducer struct {
	then  Then
	width int64
	// The upper bound is kept negated, so that both bounds are lower ones.
	observed, lower, upper side
}

// Reset prepares for a bucket of at most some width.
func (r *Reducer) Reset(then Then, width int64) {
	r.then, r.width = then, width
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
	weight := float64(length) * timeUnit(r.width)
	r.observed.add(f.Observed, false, length, weight)
	r.lower.add(f.Lower, open, length, weight)
	r.upper.add(-f.Upper, open, length, weight)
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

// Figures returns the result.
func (r *Reducer) Figures() Figures {
	if p := r.then.Percent(); p > 0 {
		return Figures{r.observed.percentile(p, false), r.lower.percentile(p, false), 0 - r.upper.percentile(p, true)}
	}
	return Figures{r.observed.result(r.width), r.lower.result(r.width), 0 - r.upper.result(r.width)}
}

// timed is a level and the milliseconds for which it lasts.
type timed struct {
	value  float64
	length int64
}

// side reduces one of the three figures, to the least result that the open instants allow.
type side struct {
	then          Then
	length, open  int64   // of the instants with a level for certain, and of the open ones
	figure        float64 // of the former: their weighted sum, extreme or last level
	least         float64 // of the latter; for an integral, the weighted sum of the negative ones
	levels, opens []timed // for a percentile
	room          int     // for so many of those together, as Grow has allowed
}

func (s *side) reset(then Then) {
	*s = side{then: then, levels: s.levels[:0], opens: s.opens[:0], room: s.room}
}

func (s *side) add(v float64, open bool, length int64, weight float64) {
	switch {
	case s.then == ThenLast:
		s.figure = v
	case math.IsNaN(v):
	case open:
		switch {
		case s.then.Percent() > 0:
			s.opens = append(s.opens, timed{v, length})
		case s.then == ThenIntegral:
			s.least += min(0, v) * weight
		case s.open == 0 || v < s.least:
			s.least = v
		}
		s.open += length
	default:
		switch {
		case s.then.Percent() > 0:
			s.levels = append(s.levels, timed{v, length})
		case s.then == ThenAvg || s.then == ThenIntegral:
			s.figure += v * weight
		case s.length == 0, s.then == ThenMin && v < s.figure, s.then == ThenMax && v > s.figure:
			s.figure = v
		}
		s.length += length
	}
}

func (s *side) result(width int64) float64 {
	switch {
	case s.then == ThenLast:
		return s.figure
	case s.length+s.open == 0:
		return math.NaN()
	case s.then == ThenIntegral:
		return s.then.ofSum(s.figure+s.least, 0, width)
	case s.length == 0:
		return s.least
	case s.then == ThenAvg:
		mean := s.then.ofSum(s.figure, s.length, width)
		if s.open == 0 || s.least >= mean {
			return mean
		}
		return s.then.ofSum(s.figure+s.least*(float64(s.open)*timeUnit(width)), s.length+s.open, width)
	case s.then == ThenMin && s.open > 0:
		return min(s.figure, s.least)
	}
	return s.figure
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
