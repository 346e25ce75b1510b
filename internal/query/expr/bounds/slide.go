package bounds

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file has the functions that keep what one window has in common with the next, so that a sample costs the same however
// many windows it lies in. Each gives a window a point that depends on that window's samples alone.

// slider sets the point of each of a sweep's cuts, or leaves the cut to a [Caller]. The values are finite, and none is −0.
type slider func(s *Sweep, values []float64, points *Column)

func (s *Sweep) leave(c *cut) { s.left = append(s.left, c.step) }

func (s *Sweep) leaveAll() {
	for i := range s.cuts {
		s.leave(&s.cuts[i])
	}
}

// areOrdinary tells whether all values are finite, and none is −0.
func areOrdinary(values []float64) bool { return vector.FirstUnusual(values) == len(values) }

// parameterOf returns a cut's parameter, and whether that is one complete number.
func (s *Sweep) parameterOf(c *cut) (v float64, ok bool) {
	if len(s.Parameter) == 0 {
		return 0, true
	}
	p := &s.Parameter[c.step]
	return p.Lower, p.isPlain() && p.Missing == 0
}

// picking is for a function that needs only a window's ends.
func picking(of func(s *Sweep, c *cut, values []float64) float64) slider {
	return func(s *Sweep, values []float64, points *Column) {
		for i := range s.cuts {
			c := &s.cuts[i]
			points.values[c.step] = of(s, c, values)
		}
	}
}

var (
	pickCount    = picking(func(_ *Sweep, c *cut, _ []float64) float64 { return float64(c.samples()) })
	pickPresence = picking(func(*Sweep, *cut, []float64) float64 { return 1 })
	pickFirst    = picking(func(_ *Sweep, c *cut, values []float64) float64 { return values[c.first] })
	pickLast     = picking(func(_ *Sweep, c *cut, values []float64) float64 { return values[c.last] })
	pickLastTime = picking(func(s *Sweep, c *cut, _ []float64) float64 { return seconds(s.times[c.last]) })
)

// countSteps counts the steps down between neighbours, and perhaps those up.
func countSteps(upToo bool) slider {
	return func(s *Sweep, values []float64, points *Column) {
		upTo := s.stepsUpTo(values, upToo)
		for i := range s.cuts {
			c := &s.cuts[i]
			points.values[c.step] = float64(upTo[c.last] - upTo[c.first])
		}
	}
}

// stepsUpTo returns how many such steps lead up to each value.
func (s *Sweep) stepsUpTo(values []float64, upToo bool) []int64 {
	s.risen = buffers.Sized(s.risen, len(values))
	before, steps, up := values[0], uint64(0), uint64(0)
	if upToo {
		up = 1
	}
	for i, v := range values { // a difference has its sign even if it overflows, and is +0 for equal values
		steps += math.Float64bits(v-before)>>63 | math.Float64bits(before-v)>>63&up
		s.risen[i], before = int64(steps), v
	}
	return s.risen
}

func slidePeak(least bool) slider {
	return func(s *Sweep, values []float64, points *Column) {
		s.peaks[0].Begin(values, least)
		for i := range s.cuts {
			c := &s.cuts[i]
			points.values[c.step] = s.peaks[0].Of(int(c.first), int(c.last)+1)
		}
	}
}

// moved is the samples that a window has lost and gained since the one before, by their indexes.
type moved struct{ goneFrom, goneTo, newFrom, newTo int32 }

// to moves on to the next cut. If that shares no sample with the window before, nothing counts as gone, and the result is true.
func (m *moved) to(c *cut) (afresh bool) {
	if c.first >= m.newTo {
		*m = moved{c.first, c.first, c.first, c.last + 1}
		return true
	}
	*m = moved{m.goneTo, c.first, m.newTo, c.last + 1}
	return false
}

// slideSum is sum_over_time, or else avg_over_time.
func slideSum(mean bool) slider {
	return func(s *Sweep, values []float64, points *Column) {
		places, _, hasDigits := s.setDigits(values)
		if !hasDigits {
			s.slideLongSum(mean, values, points)
			return
		}
		total, power := int64(0), int64(exact.Power(places))
		for i, d := range s.digits { // the difference of two totals is right even if they have wrapped round
			total += d
			s.digits[i] = total
		}
		divisors := s.newDivisors(points.Len())
		for i := range s.cuts {
			c, n := &s.cuts[i], int64(1)
			if mean {
				n = c.samples()
			}
			sum := s.digits[c.last]
			if c.first > 0 {
				sum -= s.digits[c.first-1]
			}
			switch {
			case c.samples() > (1<<63-1)/s.greatestDigits:
				s.leave(c)
			case max(sum, -sum) < 1<<51 && n <= 1<<53/power:
				points.values[c.step], divisors[c.step] = float64(sum), float64(n*power)
			default:
				v, side := exact.Decimal(sum, places).Figure(n)
				s.large = append(s.large, largeSum{int(c.step), v, side})
			}
		}
		s.divide(points)
		for _, sum := range s.large {
			points.putNear(sum.step, sum.value, sum.side)
		}
		s.large = s.large[:0]
	}
}

// largeSum is the result of a window that is no quotient of two whole floats.
type largeSum struct {
	step  int
	value float64
	side  exact.Side
}

// slideLongSum is for values that are not all short decimals.
func (s *Sweep) slideLongSum(mean bool, values []float64, points *Column) {
	var total exact.Sum
	var m moved
	for i := range s.cuts {
		c, n := &s.cuts[i], int64(1)
		if mean {
			n = c.samples()
		}
		if m.to(c) {
			total = exact.Sum{}
		}
		total = total.Add(exact.Total(values[m.newFrom:m.newTo])).Add(exact.Total(values[m.goneFrom:m.goneTo]).Neg())
		v, side := total.Figure(n)
		if finite(v) && v != 0 { // a Caller knows the sign of what underflows
			points.putNear(int(c.step), v, side)
		} else {
			s.leave(c)
		}
	}
}

// slideQuantile keeps the window sorted, unless it is quicker to pick the ranks out of each.
func (s *Sweep) slideQuantile(values []float64, points *Column) {
	keepsSorted := s.sortedCost() < s.pickingCost()
	var m moved
	var place quantilePlace
	for i := range s.cuts {
		c := &s.cuts[i]
		share, ok := s.parameterOf(c)
		switch {
		case !keepsSorted:
			s.terms = append(s.terms[:0], values[c.first:c.last+1]...)
			sortAround(s.terms, share, 0)
		case m.to(c):
			s.terms = append(s.terms[:0], values[c.first:c.last+1]...)
			slices.Sort(s.terms)
		default:
			s.terms = exchange(s.terms, values[m.goneFrom:m.goneTo], values[m.newFrom:m.newTo])
		}
		if ok && share >= 0 && share <= 1 {
			points.Put(int(c.step), new(place.in(s.terms, s.terms, s.terms, share)))
		} else {
			s.leave(c)
		}
	}
}

// pickingCost and sortedCost are about the nanoseconds that the two ways to a quantile take for one series.
func (s *Sweep) pickingCost() float64 { return 6 * float64(s.covered) }

func (s *Sweep) sortedCost() float64 {
	if len(s.cuts) == 0 {
		return 0
	}
	each := float64(s.covered) / float64(len(s.cuts))
	return min(float64(len(s.times)), float64(s.covered)) * (50 + each/20)
}

// exchange takes some values out of sorted ones, and puts others in.
func exchange(sorted, gone, come []float64) []float64 {
	for len(gone) > 0 && len(come) > 0 {
		out, in := gone[0], come[0]
		gone, come = gone[1:], come[1:]
		if in == out {
			continue
		}
		from, to := countBelow(sorted, out), countBelow(sorted, in)
		if from < to {
			to--
			copy(sorted[from:to], sorted[from+1:])
		} else {
			copy(sorted[to+1:from+1], sorted[to:])
		}
		sorted[to] = in
	}
	for _, v := range gone {
		at := countBelow(sorted, v)
		sorted = slices.Delete(sorted, at, at+1)
	}
	for _, v := range come {
		sorted = slices.Insert(sorted, countBelow(sorted, v), v)
	}
	return sorted
}

// countBelow is a binary search among ordinary values, without a branch that depends on them.
func countBelow(sorted []float64, v float64) int {
	below := func(i int) int { return int(int64(math.Float64bits(sorted[i]-v)) >> 63) }
	first, n := 0, len(sorted)
	for ; n > 1; n -= n / 2 {
		first += n / 2 & below(first+n/2-1)
	}
	if n == 0 {
		return 0
	}
	return first - below(first)
}
