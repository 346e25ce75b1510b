package bounds

import (
	"github.com/lacuna-archive/lacuna/internal/query/gist"
)

// fewestFloats is how many windows must be left for columns to be quicker than a [Caller].
const fewestFloats = 8

// applyFloats takes the windows that the digits of a series have left, as they do all of a counter that adds up floats. It does
// the arithmetic of [Window.stretched] and [Window.lastChange] on columns, so its points are those of a [Caller].
// It still leaves the windows with a reset, and those of a counter that may have begun at 0.
func (s *Sweep) applyFloats(values []float64, points *Column, tallies *Tallies) {
	left := s.left[len(s.doubted):]
	if len(left) < max(fewestFloats, s.grid.Buckets/16) || s.function.Gist == gist.Line || !areOrdinary(values) {
		return
	}
	result, operand, divisors := &s.operands[0], &s.operands[1], &s.operands[2]
	for i := range s.operands {
		s.operands[i].Reset(s.grid.Buckets)
	}
	falls, isCounter, cuts := s.stepsUpTo(values, false), countsUp(s.function.name), s.cuts
	for _, step := range left {
		for cuts[0].step < step {
			cuts = cuts[1:]
		}
		c := &cuts[0]
		first, last := values[c.first], values[c.last]
		mayHaveBegun := s.function.Gist == gist.Counter && first < 3*(last-first)
		if c.most >= 0 && !mayHaveBegun && (!isCounter || falls[c.first] == falls[c.last]) {
			result.values[step], operand.values[step] = last, first
		}
	}
	result.apply("-", operand)
	for i := range s.cuts {
		c := &s.cuts[i]
		operand.values[c.step], divisors.values[c.step] = float64(c.times), float64(c.over)
		if s.function.name == "irate" {
			divisors.values[c.step] = seconds(c.over)
		}
	}
	if s.function.Gist != gist.LastTwo {
		result.apply("*", operand)
	}
	result.apply("/", divisors)
	s.keepUsual(result, points, tallies)
}

// apply is [Column.Combine] for an operator of arithmetic.
func (c *Column) apply(name string, other *Column) {
	op := Operators[name]
	c.Combine(other, Arithmetic[name], func(a, b Point, _ int) Point { return op(a, b) })
}

// keepUsual gives the usual points of a column to some absent points, or else to tallies. Their steps are no longer left.
func (s *Sweep) keepUsual(result, points *Column, tallies *Tallies) {
	for step := range result.EachOdd {
		result.Drop(step)
	}
	f, stillLeft := result.figures(0, result.Len()), s.left[:len(s.doubted)]
	for _, step := range s.left[len(s.doubted):] {
		isKept := result.IsUsual(int(step)) && (points == nil || points.putUsual(int(step), f.Values[step], f.Least[step], f.Most[step]))
		if !isKept {
			stillLeft = append(stillLeft, step)
		}
	}
	s.left = stillLeft
	if points == nil {
		tallies.Add(result, false)
	}
}
