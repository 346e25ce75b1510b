package points

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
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
	caller  *bounds.Caller
	times   []int64
	samples exact.Figures // at those times
	holes   []model.Hole
	points  []bounds.Point
}

// Apply sets some absent results to the function of each window of a series, whose points are a step apart. All its series must have the same instants.
func (s *Subquery) Apply(ctx context.Context, results, series *bounds.Column, first, step int64) error {
	wasWhole := len(s.times) == series.Len()
	s.times, s.holes = s.times[:0], s.holes[:0]
	s.samples = exact.Figures{Values: s.samples.Values[:0], Least: s.samples.Least[:0], Most: s.samples.Most[:0]}
	lost := series.Samples(&s.samples, &s.times, &s.holes, first, step)
	s.sweep.Parameter = s.Parameter
	if !wasWhole || len(s.times) < series.Len() {
		s.sweep.SetTimes(s.Function, &s.Grid, 0, s.Grid.Buckets, s.times, s.holes)
	}
	if s.caller == nil {
		s.caller = bounds.NewCaller()
	}
	window := bounds.Window{Ties: s.Ties}
	left := s.sweep.ApplyToFigures(s.samples, lost, results)
	hasLost := len(left) > 0 && (lost || series.HasOddLosses())
	for k, known := 0, 0; k < len(left); k++ {
		if k%64 == 0 && ctx.Err() != nil {
			return ctx.Err()
		}
		if k == known {
			known += s.setHistoryOf(left[k:], series, first, step, hasLost)
		}
		span := s.Grid.Bucket(int(left[k]))
		s.history.Cut(&window, span.From-1, span.To-1)
		if s.Observed {
			window.Doubts, window.Missing = window.Doubts[:0], 0
		}
		results.Put(int(left[k]), new(s.caller.Call(s.Function, &window, parameterAt(s.Parameter, int(left[k])))))
	}
	return ctx.Err()
}

// setHistoryOf sets the history for the first of some windows and those that overlap it in a row, and returns how many those are.
func (s *Subquery) setHistoryOf(windows []int32, series *bounds.Column, first, step int64, hasLost bool) (n int) {
	span := s.Grid.Bucket(int(windows[0]))
	for ; n < len(windows) && s.Grid.Bucket(int(windows[n])).From <= span.To; n++ {
		span.To = s.Grid.Bucket(int(windows[n])).To
	}
	placeOf := func(time int64) int { return int(min(max(time-first+step-1, 0)/step, int64(series.Len()))) }
	from := placeOf(span.From)
	s.points = buffers.Sized(s.points, placeOf(span.To)-from)
	for i := range s.points {
		series.Get(from+i, &s.points[i])
	}
	s.history.fromPoints(s.points, first+int64(from)*step, step, hasLost)
	return n
}

func isSample(p *bounds.Point) bool { return p.Presence == bounds.Certain && p.Known() }

// fromPoints sets the history to some points of a subquery, which are a step apart, given whether any of the series has lost something.
func (h *History) fromPoints(points []bounds.Point, first, step int64, hasLost bool) {
	h.Reset()
	h.first, h.step, h.Samples = first, step, slices.Grow(h.Samples, len(points))
	if hasLost {
		h.points = points
	}
	for i, p := range points {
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
