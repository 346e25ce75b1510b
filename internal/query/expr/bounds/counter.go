package bounds

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/gist"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// This file has the rises and steps of a window's exact samples. Those of a subquery may lie anywhere within their widest bounds.

// exactPoints returns the points that the samples were taken from, if any point has lost something. They must not be changed.
func (w *Window) exactPoints() []Point {
	if !anyLost(w.Points) {
		return nil
	}
	for i := range w.Points {
		if !w.Points[i].exact() {
			return slices.DeleteFunc(slices.Clone(w.Points), func(p Point) bool { return !p.exact() })
		}
	}
	return w.Points
}

// risen returns a counter's change from its first sample to its last, with its value before each reset.
func (w *Window) risen() Point {
	if len(w.Samples) < 2 {
		return Exactly(0)
	}
	first, last := w.Samples[0].F, w.Samples[len(w.Samples)-1].F
	var total runningSum
	if steps := w.gist.Steps; w.gist.Count > 0 && !w.gist.Rounded && isWhole(first) && isWhole(last) && isWhole(steps) {
		return Exactly(last - first + steps)
	} else if steps != 0 {
		total.add(steps)
	}
	for i := 1; i < len(w.Samples) && w.gist.Count == 0; i++ {
		if before := w.Samples[i-1].F; w.Samples[i].F < before {
			total.add(before)
		}
	}
	var r Point
	if total == (runningSum{}) {
		v, side := exact.Plus(last, -first)
		r = sure.plainResult(&sure, v, side)
	} else {
		total.add(last, -first)
		r = total.point()
	}
	if w.gist.Rounded {
		lost := math.Abs(w.gist.Steps) * fewRoundings * float64(w.gist.Count)
		return r.losingMore(lost, lost)
	}
	if points := w.exactPoints(); len(points) > 0 {
		return r.between(riseOf(points))
	}
	return r
}

func isWhole(v float64) bool { return math.Abs(v) < 0x1p49 && float64(int64(v)) == v }

// runningSum is exact while its terms are finite.
type runningSum struct {
	sum   exact.Sum
	other float64
}

func (s *runningSum) add(terms ...float64) {
	for _, v := range terms {
		if finite(v) {
			s.sum.AddReading(v)
		} else {
			s.other += v
		}
	}
}

func (s *runningSum) point() Point {
	if s.other != 0 {
		return Exactly(s.other)
	}
	return Exactly(0).near(s.sum.Figure(1))
}

// riseOf bounds [Window.risen] for the resets that the points' own values show. The least also allows for others, unless a value is negative.
func riseOf(points []Point) (least, most float64) {
	var lower, upper runningSum
	add := func(p Point) {
		least, most := p.widestBounds()
		lower.add(least)
		upper.add(most)
	}
	add(Neg(points[0]))
	for i, p := range points {
		if i == len(points)-1 || points[i+1].Lower < p.Lower {
			add(p)
		}
	}
	if hull(points).Lower >= 0 {
		lower = leastRise(points)
	}
	return lower.point().widest().Lower, upper.point().widest().Upper
}

// leastRise follows a counter that moves only where it must.
func leastRise(points []Point) (total runningSum) {
	from, to := 0.0, inf
	for _, p := range points {
		switch least, most := p.widestBounds(); {
		case least > to:
			total.add(least, -to)
			from, to = least, least
		case most < from:
			from, to = max(least, 0), max(least, 0)
			total.add(to)
		default:
			from, to = max(from, least), min(to, most)
		}
	}
	return total
}

// mayLackReset tells whether rounding may have made one up.
func (w *Window) mayLackReset() bool {
	points := w.exactPoints()
	for i := 1; i < len(points); i++ {
		if points[i].Lower < points[i-1].Lower && (Comparison{less: true}).Passes(points[i], points[i-1]) == Possible {
			return true
		}
	}
	return false
}

// stepsOf returns the fewest and the most resets or changes that some points can have.
func stepsOf(points []Point, kind gist.Kind) (fewest, most float64) {
	from, to := points[0].widestBounds() // where the series can be with the fewest
	height := to                         // and how high with the most resets
	for i, p := range points[1:] {
		lower, upper := p.widestBounds()
		switch {
		case kind == gist.Changes && p.onlyNaN() != points[i].onlyNaN(), upper < from, kind == gist.Changes && lower > to:
			fewest, from, to = fewest+1, lower, upper
		case points[i].onlyNaN():
			from, to = lower, upper
		default:
			from, to = max(from, lower), min(to, upper)
		}
		switch {
		case kind == gist.Resets && lower < height:
			most, height = most+1, min(height, upper)
		case kind == gist.Resets:
			height = upper
		case (!p.onlyNaN() || !points[i].onlyNaN()) && (Comparison{equal: true}).Passes(p, points[i]) != Certain:
			most++
		}
	}
	return fewest, most
}
