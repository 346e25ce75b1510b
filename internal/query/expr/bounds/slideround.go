package bounds

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file has the functions of a subquery's rounded points, such as rates, whose bounds are not just the function of each bound.
// Samples that are no short decimals take the same ways, as points that have lost nothing.

// roundedSlider is a [slider] for samples with their widest bounds.
type roundedSlider func(s *Sweep, f exact.Figures, points *Column)

// in returns the samples of a cut.
func (c *cut) in(f exact.Figures) exact.Figures {
	return exact.Figures{Values: f.Values[c.first : c.last+1], Least: f.Least[c.first : c.last+1], Most: f.Most[c.first : c.last+1]}
}

// hasDigits tells whether the values of a window are short decimals with up to so many places. Its function is then made of their digits.
func (s *Sweep) hasDigits(values []float64, mostPlaces int) bool {
	places, _, ok := s.setDigits(values)
	return ok && places <= mostPlaces
}

// haveOrdinarySquares tells whether the sums of squares of values between two extremes lie far from overflow and underflow.
func haveOrdinarySquares(least, greatest float64) bool {
	size := max(-least, greatest)
	return size > 0x1p-200 && size < 0x1p200
}

// repeats tells whether a cut has the samples of the one before, as most have if the steps are shorter than the subquery's resolution.
func (s *Sweep) repeats(i int) bool {
	return i > 0 && s.cuts[i].first == s.cuts[i-1].first && s.cuts[i].last == s.cuts[i-1].last
}

// eachRounded gives each cut a function of its samples and their times alone, or leaves it if that fails.
func (s *Sweep) eachRounded(f exact.Figures, points *Column, of func(f exact.Figures, times []int64) (_ Point, isDone bool)) {
	var p Point
	var isDone bool
	for i := range s.cuts {
		c := &s.cuts[i]
		if !s.repeats(i) {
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
			lower, upper := vector.Extremes(f.Values)
			if !haveOrdinarySquares(lower, upper) || loss == 0 && s.hasDigits(f.Values, mostSlidPlaces) {
				return Point{}, false
			}
			return spreadOf(f.Values, sure.within(lower, upper, false).between(widestOf(f)), 2*loss, squared)
		})
	}
}

func widestOf(f exact.Figures) (least, most float64) {
	least, _ = vector.Extremes(f.Least)
	_, most = vector.Extremes(f.Most)
	return least, most
}

// roundedLine is the line of least squares through some rounded samples, with the arithmetic of [doubtful.regression] for a window without doubts.
type roundedLine struct {
	line
	// slopes and means have the widest bounds of the line's slope and mean for their own.
	slopes, means Point
}

func fitRounded(f exact.Figures, times []int64) (l roundedLine) {
	l.line = fit(new(gist.OfLine(times, f.Values)))
	c := cloud{known: float64(len(times)), slope: l.slope, spread: l.spread}
	var below, above float64 // what the mean has lost
	for i, v := range f.Values {
		down, up := addUp(v, -f.Least[i]), addUp(-v, f.Most[i])
		c.lost.add(l.since(times[i]-times[0]), down, up)
		below, above = below+down/c.known, above+up/c.known
	}
	least, most := widestOf(f)
	room := 16 * (float64(max(math.Abs(least), math.Abs(most))*fewRoundings) + tiniestNormal)
	l.slopes = c.slopes(sure, max(room*c.known/seconds(times[len(times)-1]-times[0]), l.lost))
	room += float64(c.known * (most - least) * 0x1p-52)
	l.means = sure.within(l.mean-below-room, l.mean+above+room, false)
	return l
}

// roundedSlope is deriv.
func (s *Sweep) roundedSlope(f exact.Figures, points *Column) {
	s.eachRounded(f, points, func(f exact.Figures, times []int64) (Point, bool) {
		l := fitRounded(f, times)
		if slices.Equal(f.Least, f.Most) {
			return l.point(), finite(l.lost)
		}
		return l.point().reaching(l.slopes), finite(l.lost)
	})
}

// roundedPrediction is predict_linear. It leaves a window that has lost nothing, if that has digits or only one value.
func (s *Sweep) roundedPrediction(f exact.Figures, points *Column) {
	var l roundedLine
	var isTaken bool
	for i := range s.cuts {
		c := &s.cuts[i]
		if !s.repeats(i) {
			own := c.in(f)
			least, greatest := vector.Extremes(own.Values)
			l = fitRounded(own, s.times[c.first:c.last+1])
			isTaken = haveOrdinarySquares(least, greatest) &&
				(!slices.Equal(own.Least, own.Most) || least < greatest && !s.hasDigits(own.Values, exact.MaxPlaces))
		}
		ahead, ok := s.parameterOf(c)
		way := l.since(s.grid.Bucket(int(c.step)).To-1-s.times[c.first]) + ahead
		v := l.mean + float64(l.slope*way)
		if ok && isTaken && finite(l.lost) && finite(v) {
			points.Put(int(c.step), new(Exactly(v).reaching(Add(l.means, Mul(l.slopes, Exactly(way))))))
		} else {
			s.leave(c)
		}
	}
}
