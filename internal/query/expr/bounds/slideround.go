package bounds

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file has the functions of a subquery's rounded points, such as rates, whose bounds are not just the function of each bound.

// roundedSlider is a [slider] for samples with their widest bounds.
type roundedSlider func(s *Sweep, f exact.Figures, points *Column)

// in returns the samples of a cut.
func (c *cut) in(f exact.Figures) exact.Figures {
	return exact.Figures{Values: f.Values[c.first : c.last+1], Least: f.Least[c.first : c.last+1], Most: f.Most[c.first : c.last+1]}
}

// eachRounded gives each cut a function of its samples and their times alone, or leaves it if that fails.
// A step that is shorter than the subquery's resolution mostly has the samples of the step before.
func (s *Sweep) eachRounded(f exact.Figures, points *Column, of func(f exact.Figures, times []int64) (_ Point, isDone bool)) {
	var p Point
	var isDone bool
	for i := range s.cuts {
		c := &s.cuts[i]
		if i == 0 || c.first != s.cuts[i-1].first || c.last != s.cuts[i-1].last {
			p, isDone = of(c.in(f), s.times[c.first:c.last+1])
		}
		if isDone {
			points.Put(int(c.step), &p)
		} else {
			s.leave(c)
		}
	}
}

// roundedQuantile keeps the values sorted, and each of their widest bounds.
func (s *Sweep) roundedQuantile(f exact.Figures, points *Column) {
	var m moved
	var place quantilePlace
	for i := range s.cuts {
		c := &s.cuts[i]
		afresh := m.to(c) || int64(m.newTo-m.newFrom) > c.samples()/4
		for k, all := range [...][]float64{f.Values, f.Least, f.Most} {
			if afresh {
				s.sorted[k] = append(s.sorted[k][:0], all[c.first:c.last+1]...)
				slices.Sort(s.sorted[k])
			} else {
				s.sorted[k] = exchange(s.sorted[k], all[m.goneFrom:m.goneTo], all[m.newFrom:m.newTo])
			}
		}
		share, ok := s.parameterOf(c)
		if ok && share >= 0 && share <= 1 {
			points.Put(int(c.step), new(place.in(s.sorted[0], s.sorted[1], s.sorted[2], share)))
		} else {
			s.leave(c)
		}
	}
}

// roundedSpread is stdvar_over_time, or else stddev_over_time, as the aggregations of those names have it.
func roundedSpread(squared bool) roundedSlider {
	return func(s *Sweep, f exact.Figures, points *Column) {
		s.eachRounded(f, points, func(f exact.Figures, _ []int64) (Point, bool) {
			loss := 0.0
			for i, least := range f.Least {
				if f.Most[i]-least > loss {
					loss = f.Most[i] - least
				}
			}
			if loss == 0 { // such a window has the digits of its values
				return Point{}, false
			}
			lower, upper := vector.Extremes(f.Values)
			return spreadOf(f.Values, sure.within(lower, upper, false).between(widestOf(f)), 2*loss, squared)
		})
	}
}

func widestOf(f exact.Figures) (least, most float64) {
	least, _ = vector.Extremes(f.Least)
	_, most = vector.Extremes(f.Most)
	return least, most
}

// roundedSlope is deriv. It does the arithmetic of [doubtful.regression] for a window without doubts.
func (s *Sweep) roundedSlope(f exact.Figures, points *Column) {
	s.eachRounded(f, points, func(f exact.Figures, times []int64) (Point, bool) {
		line := fit(new(gist.OfLine(times, f.Values)))
		if slices.Equal(f.Least, f.Most) || !finite(line.lost) {
			return line.point(), finite(line.lost)
		}
		var lost tilting
		for i, v := range f.Values {
			lost.add(line.since(times[i]-times[0]), addUp(v, -f.Least[i]), addUp(-v, f.Most[i]))
		}
		least, most := widestOf(f)
		c := cloud{known: float64(len(times)), slope: line.slope, spread: line.spread, lost: lost}
		room := 16 * (float64(max(math.Abs(least), math.Abs(most))*fewRoundings) + tiniestNormal)
		return line.point().reaching(c.slopes(sure, max(room*c.known/seconds(times[len(times)-1]-times[0]), line.lost))), true
	})
}
