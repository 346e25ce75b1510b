package points

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/model"
)

// Subquery gives a function of the windows of a subquery's series, in the way that a worker does for stored samples.
// It reuses its memory from one series to the next.
type Subquery struct {
	Function bounds.WindowFunction
	// Grid has the windows, and Parameter the function's parameter for each.
	Grid      model.Grid
	Parameter []bounds.Point
	// Observed passes over the points that are uncertain. Ties is as in a [bounds.Window].
	Observed, Ties bool

	history History
	sweep   bounds.Sweep
	swept   bounds.Column
	caller  *bounds.Caller
	times   []int64
	samples []*bounds.Point // at those times
	holes   []model.Hole
}

// Apply returns the function of each window of a series, whose points are a step apart. All its series must have the same instants.
func (s *Subquery) Apply(ctx context.Context, points []bounds.Point, first, step int64) ([]bounds.Point, error) {
	wasWhole := len(s.times) == len(points)
	s.times, s.samples, s.holes = slices.Grow(s.times[:0], len(points)), slices.Grow(s.samples[:0], len(points)), s.holes[:0]
	for i := range points {
		switch p, t := &points[i], first+int64(i)*step; {
		case p.Presence == bounds.Absent:
		case isSample(p) && p.Missing == 0:
			s.times, s.samples = append(s.times, t), append(s.samples, p)
		default:
			s.holes = append(s.holes, model.Hole{From: t, To: t + 1})
		}
	}
	results := make([]bounds.Point, s.Grid.Buckets)
	s.swept.Reset(len(results))
	s.sweep.Parameter = s.Parameter
	if !wasWhole || len(s.times) < len(points) {
		s.sweep.SetTimes(s.Function, &s.Grid, 0, len(results), s.times, s.holes)
	}
	left := s.sweep.ApplyToPoints(func(i int) *bounds.Point { return s.samples[i] }, &s.swept)
	s.swept.Spread(results)
	if len(left) == 0 {
		return results, ctx.Err()
	}
	if s.caller == nil {
		s.caller = bounds.NewCaller()
	}
	s.history.fromPoints(points, first, step)
	window := bounds.Window{Ties: s.Ties}
	for k, i := range left {
		if k%64 == 0 && ctx.Err() != nil {
			return nil, ctx.Err()
		}
		span := s.Grid.Bucket(int(i))
		s.history.Cut(&window, span.From-1, span.To-1)
		if s.Observed {
			window.Doubts, window.Missing = window.Doubts[:0], 0
		}
		results[i] = s.caller.Call(s.Function, &window, s.Parameter[i])
	}
	return results, nil
}

func isSample(p *bounds.Point) bool { return p.Presence == bounds.Certain && p.Known() }

// fromPoints sets the history to the points of a subquery, which are a step apart.
func (h *History) fromPoints(points []bounds.Point, first, step int64) {
	h.Reset()
	h.first, h.step, h.Samples = first, step, slices.Grow(h.Samples, len(points))
	for i, p := range points {
		if p.HasLost() {
			h.points = points
		}
		switch t := first + int64(i)*step; {
		case isSample(&p):
			h.Samples = append(h.Samples, promql.FPoint{T: t, F: p.Lower})
			if p.Missing > 0 { // exact, but not complete
				h.holes = append(h.holes, hole{bounds.Doubt{Point: p, First: t, Last: t}, 1})
			}
		case p.Presence != bounds.Absent:
			h.holes = append(h.holes, hole{bounds.Doubt{Point: p, First: t, Last: t, Count: 1}, 1})
		}
	}
}
