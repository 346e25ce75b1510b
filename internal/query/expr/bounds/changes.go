package bounds

import (
	"github.com/lacuna-archive/lacuna/internal/query/gist"
)

// This file has what the functions of a window lose by their own arithmetic.

// ownRounding corrects what Prometheus makes of a window.
func (c *Caller) ownRounding(f WindowFunction, w *Window, r, parameter Point) Point {
	if r.Presence == Absent || r.onlyNaN() {
		return r
	}
	switch f.name {
	case "quantile_over_time":
		if len(w.Points) > 0 {
			c.ranking.setPoints(parameter, w.Points)
		} else if len(w.Doubts) == 0 && parameter.Known() { // so Prometheus's code has given the value
			c.ranking.setWindow(parameter, &doubtful{Window: w, caller: c})
		}
		return c.ranking.interpolated(r)
	case "stddev_over_time", "stdvar_over_time":
		return carrySpread(f.name == "stdvar_over_time")(r, c.allPoints(f, w))
	case "changes", "resets":
		if len(w.Doubts) == 0 && len(w.Points) > 0 {
			steps := f.bound(&doubtful{Window: w, all: Exactly(0), caller: c})
			return r.within(steps.Lower, steps.Upper, false)
		}
	case "delta", "increase", "rate": // with doubts, or too large for [Window.plainChange]
		return r.withRoom()
	case "idelta", "irate":
		if w.knowsLastTwo() && finite(r.Lower) {
			return r.corrected(w.lastChange(f))
		}
	case "deriv", "predict_linear":
		return c.carryLine(f, w, r, parameter)
	}
	return r
}

func (c *Caller) allPoints(f WindowFunction, w *Window) []Point {
	if len(w.Points) > 0 {
		return w.Points
	}
	d := w.doubtful(f)
	d.caller = c
	return d.points()
}

// corrected returns the point with the bounds and the losses of another, if those are finite.
func (p Point) corrected(by Point) Point {
	if !finite(by.magnitude()) {
		return p.approximate()
	}
	return p.within(by.Lower, by.Upper, false).reaching(by)
}

// plainChange is [Window.stretched], if that applies and gives a number.
func (w *Window) plainChange(f WindowFunction) (_ Point, ok bool) {
	if f.name != "rate" && f.name != "increase" && f.name != "delta" || len(w.Doubts) > 0 || len(w.Samples) < 2 {
		return Point{}, false
	}
	r := w.stretched(f)
	r.Missing = w.Missing
	return r, r.Known() && finite(r.Lower)
}

func (c *Caller) fit(w *Window) line {
	if w.gist.Count > 0 {
		return fit(&w.gist)
	}
	c.setColumns(w)
	return fit(new(gist.OfLine(c.times, c.values)))
}

// stretched is delta, increase or rate for a window without doubts. It divides last, so that a short result is exact.
func (w *Window) stretched(f WindowFunction) Point {
	first, last := w.Samples[0], w.Samples[len(w.Samples)-1]
	var change Point
	if f.Gist == gist.Counter {
		change = w.risen()
	} else {
		change = carryBy(changeOf)(minus(Exactly(last.F), Exactly(first.F)), w.Points)
	}
	if change.Lower == 0 && !change.lost {
		return change
	}
	in := spacing{first.T - w.From, last.T - first.T, w.To - last.T, w.count()}
	if f.Gist != gist.Counter || !in.beganAtZero(first.F, change.Lower) {
		factor, per, length := in.factor(f.name == "rate")
		return over(times(change, Exactly(factor)), times(Exactly(per), Exactly(length)))
	}
	_, per, after := in.parts()
	start := Exactly(first.F)
	if points := w.exactPoints(); len(points) > 0 {
		start = points[0].losingAboveZero(0, 0)
	}
	total := plus(times(change, Exactly(per+after)), times(start, Exactly(per)))
	if f.name == "rate" {
		return over(total, times(Exactly(per), Exactly(seconds(w.To-w.From))))
	}
	return over(total, Exactly(per))
}

// spacing is how some samples lie in a window: the milliseconds before the first, from that to the last, and after that.
type spacing struct {
	before, sampled, after int64
	samples                int
}

// parts returns how far a change is stretched to each side, and its own length. They count parts of a millisecond, so that half
// the mean interval is whole.
func (in spacing) parts() (before, per, after float64) {
	sampled, parts := float64(in.sampled), 2*float64(in.samples-1)
	before, after = sampled, sampled
	if isNear(in.before, in.sampled, in.samples) {
		before = float64(in.before) * parts
	}
	if isNear(in.after, in.sampled, in.samples) {
		after = float64(in.after) * parts
	}
	return before, sampled * parts, after
}

// factor returns the fraction that stretches a change, and perhaps makes a rate of it: times / (per × length).
func (in spacing) factor(perSecond bool) (times, per, length float64) {
	window := in.before + in.sampled + in.after
	switch whole := isNear(max(in.before, in.after), in.sampled, in.samples); {
	case whole && perSecond:
		return 1000, float64(in.sampled), 1
	case whole:
		return float64(window), float64(in.sampled), 1
	}
	before, per, after := in.parts()
	if perSecond {
		return per + before + after, per, seconds(window)
	}
	return per + before + after, per, 1
}

// beganAtZero tells whether a counter would be stretched to below 0.
func (in spacing) beganAtZero(first, change float64) bool {
	before, per, _ := in.parts()
	return change > 0 && first >= 0 && per*(first/change) < before
}

// lastChange is idelta or irate.
func (w *Window) lastChange(f WindowFunction) Point {
	two := w.Samples[len(w.Samples)-2:]
	before, last := Exactly(two[0].F), Exactly(two[1].F)
	if points := w.exactPoints(); len(points) > 0 {
		before, last = points[len(points)-2], points[len(points)-1]
	}
	change := minus(last, before)
	switch {
	case f.name == "idelta":
		return change
	case last.Lower >= before.Lower:
		change = change.losingAboveZero(0, 0)
	case change.widest().Upper >= 0: // rounding may have made up the reset
		change = Either(last, Exactly(0))
	default:
		change = last
	}
	return over(change, Exactly(seconds(two[1].T-two[0].T)))
}
