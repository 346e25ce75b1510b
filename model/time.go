package model

import "math"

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

// Intersect returns the times that lie in both spans.
func (s Span) Intersect(o Span) Span { return Span{max(s.From, o.From), min(s.To, o.To)} }

// Grid cuts [From, To) into buckets of Step. The last one ends at To.
type Grid struct{ From, To, Step int64 }

// Len returns the number of buckets.
func (g Grid) Len() int { return int((g.To-g.From-1)/g.Step + 1) }

// Span returns the range of the whole grid.
func (g Grid) Span() Span { return Span{g.From, g.To} }

// Index returns the bucket of t, which must lie in the grid.
func (g Grid) Index(t int64) int { return int((t - g.From) / g.Step) }

// Bucket returns the range of bucket i.
func (g Grid) Bucket(i int) Span {
	from := g.From + int64(i)*g.Step
	return Span{from, from + min(g.Step, g.To-from)}
}

// Edges returns the beginning of each bucket, and then the end of the last.
func (g Grid) Edges() []int64 {
	edges := make([]int64, g.Len()+1)
	for i := range edges {
		edges[i] = g.From + int64(i)*g.Step
	}
	edges[len(edges)-1] = g.To
	return edges
}
