package model

import (
	"cmp"
	"math"
	"slices"
)

const (
	// Hour and Day are in milliseconds. Days are UTC days.
	Hour = 3_600_000
	Day  = 24 * Hour
	// MaxTime, the end of the year 9999, is the latest time that a fact may name. The earliest is 0.
	MaxTime = 253_402_300_800_000
	// Forever ends a tail that nothing closes, and the life of a source that is not retired.
	Forever = math.MaxInt64
)

// Floor rounds t, which must not be negative, down to a multiple of period.
func Floor(t, period int64) int64 { return t - t%period }

// Ceil rounds t, which must not be negative, up to a multiple of period.
func Ceil(t, period int64) int64 { return Floor(t+period-1, period) }

// Span is the range of times [From, To).
type Span struct{ From, To int64 }

// Always covers every time.
var Always = Span{0, Forever}

// Empty tells whether the span holds no time.
func (s Span) Empty() bool { return s.From >= s.To }

// Contains tells whether time t lies in the span.
func (s Span) Contains(t int64) bool { return s.From <= t && t < s.To }

// Intersect returns the times that lie in both spans.
func (s Span) Intersect(o Span) Span { return Span{max(s.From, o.From), min(s.To, o.To)} }

// Length returns the milliseconds in the span, which is 0 if it is empty.
func (s Span) Length() int64 { return max(s.To-s.From, 0) }

// Whole widens the span, which must end before Forever, to whole multiples of period.
func (s Span) Whole(period int64) Span { return Span{Floor(s.From, period), Ceil(s.To, period)} }

// Union sorts some spans and joins those that touch. If more than most are left, it joins the nearest too.
func Union(spans []Span, most int) []Span {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.From, b.From) })
	var apart []int64
	joined := spans[:0]
	for _, s := range spans {
		last := len(joined) - 1
		if last >= 0 && s.From <= joined[last].To {
			joined[last].To = max(joined[last].To, s.To)
			continue
		}
		if last >= 0 {
			apart = append(apart, s.From-joined[last].To)
		}
		joined = append(joined, s)
	}
	if len(joined) <= most {
		return joined
	}
	nearest := make([]int, len(apart))
	for i := range nearest {
		nearest[i] = i
	}
	slices.SortStableFunc(nearest, func(i, j int) int { return cmp.Compare(apart[i], apart[j]) })
	for _, i := range nearest[:len(joined)-most] {
		joined[i].To += apart[i]
	}
	return Union(joined, most)
}
