package bounds

import (
	"math"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/query/gist"
)

// This file has what the functions of a window lose by their own arithmetic.

// ownRounding corrects what Prometheus makes of a window.
func (w *Window) ownRounding(f WindowFunction, r, parameter Point) Point {
	if r.Presence == Absent || r.onlyNaN() {
		return r
	}
	known := len(w.Doubts) == 0 && finite(r.Lower)
	switch f.name {
	case "changes", "resets":
		return w.doubtSteps(f, r)
	case "quantile_over_time":
		if len(w.Points) > 0 {
			return r.interpolated(parameter, w.Points)
		}
		return r.interpolated(parameter, new(w.doubtful(f)).points())
	case "stddev_over_time", "stdvar_over_time":
		return r.spread(f.name == "stdvar_over_time", w.eachSample)
	case "delta", "increase", "rate":
		if known { // but too large for [Window.plainChange]
			return r.approximate(false)
		}
	case "idelta", "irate":
		if r.Known() && finite(r.Lower) && len(w.Samples) > 1 && (known || r.Lower != 0) {
			return r.corrected(w.lastChange(f))
		}
	}
	if f.fewest < 2 || f.subtracts {
		return r
	}
	all := w.extent(f.Gist != 0)
	if all.least == all.greatest && len(w.Doubts) == 0 {
		return r
	}
	lost := w.perChange(f.name, all.size()*fewRoundings+math.SmallestNonzeroFloat64, parameter)
	if all.round && f.Gist != 0 {
		lost = 0
	}
	return r.losingChange(f.name, lost).approximate(r.Upper == 0)
}

// corrected returns the point with the value and the losses of another, if that is a number.
func (p Point) corrected(by Point) Point {
	if !by.Known() || !finite(by.Lower) {
		return p.approximate(false)
	}
	return p.At(by.Lower).losing(by.lostBelow(), by.lostAbove())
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

// plainSlope is deriv for a window without doubts, if that gives a number.
func (c *Caller) plainSlope(w *Window) (_ Point, ok bool) {
	if len(w.Doubts) > 0 || len(w.Samples) < 2 {
		return Point{}, false
	}
	line := c.fit(w)
	r := line.point()
	r.Missing = w.Missing
	return r, finite(line.lost)
}

func (c *Caller) fit(w *Window) line {
	times, values := buffers.Sized(c.times, len(w.Samples)), buffers.Sized(c.values, len(w.Samples))
	for i, s := range w.Samples {
		times[i], values[i] = s.T, s.F
	}
	c.times, c.values = times, values
	return fit(times, values)
}

// stretched is delta, increase or rate for a window without doubts. It divides last, so that a short result is exact.
func (w *Window) stretched(f WindowFunction) Point {
	first, last := w.Samples[0], w.Samples[len(w.Samples)-1]
	change := minus(Exactly(last.F), Exactly(first.F))
	if f.Gist == gist.Counter {
		change = plus(change, w.beforeResets())
	} else {
		change = carryBy(changeOf)(change, w.Points)
	}
	if change.Lower == 0 && change.lost == 0 {
		return change
	}
	in := spacing{first.T - w.From, last.T - first.T, w.To - last.T, w.count()}
	if f.Gist != gist.Counter || !in.beganAtZero(first.F, change.Lower) {
		factor, per, length := in.factor(f.name == "rate")
		return over(times(change, Exactly(factor)), times(Exactly(per), Exactly(length)))
	}
	_, per, after := in.parts()
	total := plus(times(change, Exactly(per+after)), times(Exactly(first.F), Exactly(per)))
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

// beforeResets returns the sum of a counter's values before each of its resets.
func (w *Window) beforeResets() Point {
	total := Exactly(w.gist.Steps)
	if w.gist.Count > 0 {
		if lost := math.Abs(total.Lower) * fewRoundings * float64(w.gist.Count); !total.isRound() {
			return total.losing(lost, lost)
		}
		return total
	}
	for i, s := range w.Samples[1:] {
		if before := w.Samples[i].F; s.F < before {
			total = plus(total, Exactly(before))
		}
	}
	return total
}

// lastChange is idelta or irate.
func (w *Window) lastChange(f WindowFunction) Point {
	before, last := w.Samples[len(w.Samples)-2], w.Samples[len(w.Samples)-1]
	change := minus(Exactly(last.F), Exactly(before.F))
	if f.name == "idelta" {
		return change
	}
	if last.F < before.F {
		change = Exactly(last.F)
	}
	return over(change, Exactly(seconds(last.T-before.T)))
}

// stepsInDoubt counts the neighbours between which rounding may have made up a step, and those where it may have hidden one.
func (w *Window) stepsInDoubt(step Comparison) (madeUp, hidden float64) {
	var before Point
	for _, p := range w.Points {
		if !p.exact() {
			continue
		}
		if before.Presence == Certain && step.Passes(p, before) == Possible {
			if step.passes(p, before) == Certain {
				madeUp++
			} else {
				hidden++
			}
		}
		before = p
	}
	return madeUp, hidden
}

func (w *Window) doubtSteps(f WindowFunction, r Point) Point {
	madeUp, hidden := w.stepsInDoubt(Comparison{less: true, greater: f.Gist == gist.Changes})
	return r.within(max(r.Lower-madeUp, 0), r.Upper+hidden, false)
}

func (w *Window) eachSample(yield func(float64)) {
	for _, s := range w.Samples {
		yield(s.F)
	}
}

// extent returns that of the samples and the bounds of the doubts. Unless it is asked to, it calls none round.
func (w *Window) extent(round bool) extent {
	e := extent{least: inf, greatest: -inf, round: round}
	for _, s := range w.Samples {
		if e.round || s.F < e.least || s.F > e.greatest {
			e.add(s.F)
		}
	}
	for _, d := range w.Doubts {
		e.add(d.Lower)
		e.add(d.Upper)
	}
	return e
}

// figures yields those from which a result was computed.
type figures func(yield func(float64))

func valuesOf(points []Point) figures {
	return func(yield func(float64)) {
		for i := range points {
			if points[i].exact() {
				yield(points[i].Lower)
			}
		}
	}
}

// extent describes the finite ones of some figures.
type extent struct {
	least, greatest, count float64
	round                  bool
}

func extentOf(each figures) extent {
	e := extent{least: inf, greatest: -inf, round: true}
	each(e.add)
	return e
}

func (e *extent) add(v float64) {
	if finite(v) {
		*e = extent{min(e.least, v), max(e.greatest, v), e.count + 1, e.round && isRound(v)}
	}
}

func (e extent) size() float64 { return max(-e.least, e.greatest, 0) }

// spread gives a variance, or else a deviation, what it loses by the running mean of the exact values.
func (p Point) spread(squared bool, each figures) Point {
	all := extentOf(each)
	if !p.Known() {
		p = p.approximate(all.round)
	}
	if !(all.least < all.greatest) || all.round && all.size() < 0x1p23 && p.isRound() {
		return p
	}
	lost := func(bound float64) float64 {
		most := all.size() * fewRoundings * math.Sqrt(all.count)
		if squared {
			return most * (most + 2*math.Sqrt(bound))
		}
		return most
	}
	return p.losingAboveZero(p.lostBelow()+lost(p.Lower), p.lostAbove()+lost(p.Upper))
}
