package bounds

import (
	"encoding/binary"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Aggregator is an aggregation of PromQL, in two halves.
type Aggregator string

// Exists tells whether there is such an aggregation.
func (a Aggregator) Exists() bool { return Aggregations[string(a)] != nil || a == "quantile" }

// Spells tells whether its halves keep every point.
func (a Aggregator) Spells() bool { return a == "quantile" || a == "stddev" || a == "stdvar" }

func (a Aggregator) adds() bool  { return a == "sum" || a == "avg" }
func (a Aggregator) picks() bool { return a == "min" || a == "max" }

// Halves is the first half of an aggregation: what that needs of the points of a group, at each of some steps. Halves join, and
// the result does not depend on how the points were shared among them. It needs a Reset first.
type Halves struct {
	how Aggregator
	// The usual points are counted in totals, and are kept there, in best or in sheets.
	totals totals
	best   Column
	sheets sheets
	odd    sparse[half]

	spare *Column
	// usual has the points of some steps in a row, of which the first is one before gathered.
	usual    [stepsTogether]usualPoints
	gathered int
	floats   []float64
	points   []Point
}

// Reset makes it the halves of no point. It keeps its own memory, and lets go of what it has shared.
func (h *Halves) Reset(how Aggregator, steps int) {
	h.how, h.sheets, h.gathered = how, sheets{}, 0
	h.totals.reset(steps)
	h.odd.reset(steps)
	if !how.picks() {
		return
	}
	worst := inf
	if how == "max" {
		worst = -inf
	}
	h.best = ColumnIn(buffers.Sized(h.best.values, ColumnFloats*steps))
	vector.Fill(h.best.values, worst)
}

// Steps returns their number.
func (h *Halves) Steps() int { return len(h.totals.counts) }

// Add adds the points of a column, from some step of that on.
func (h *Halves) Add(c *Column, first int) {
	f := c.figures(first, h.Steps())
	h.totals.count(f)
	switch {
	case h.how.adds():
		h.totals.add(f, c.lost)
	case h.how.picks():
		h.keepBest(f, c.lost)
	case h.how.Spells():
		h.sheets.add(f, c.lost, func(step int) { h.how.add(h.odd.at(step), new(c.At(first+step))) })
	}
	for step, p := range c.EachOdd {
		if step >= first && step < first+h.Steps() {
			h.how.add(h.odd.at(step-first), p)
		}
	}
}

// AddPoints is Add for a point at each step.
func (h *Halves) AddPoints(points []Point) {
	if h.spare == nil {
		h.spare = new(Column)
	}
	h.spare.Reset(h.Steps())
	h.spare.SetPoints(points[:h.Steps()])
	h.Add(h.spare, 0)
}

// AddCrowd adds the point of an unseen series to a step.
func (h *Halves) AddCrowd(step int, c Crowd) { h.how.addCrowd(h.odd.at(step), c) }

func (h *Halves) keepBest(f exact.Figures, lost bool) {
	if lost {
		h.best.beginLosses()
	}
	vector.Keep(h.best.values, f.Values, f.Values, h.how == "min")
	if h.best.lost {
		vector.Keep(h.best.least, f.Least, f.Values, h.how == "min")
		vector.Keep(h.best.most, f.Most, f.Values, h.how == "min")
	}
}

// Join adds other halves, and shares their memory.
func (h *Halves) Join(o *Halves) {
	h.totals.join(&o.totals)
	h.sheets.join(&o.sheets)
	if h.how.picks() {
		h.keepBest(o.best.figures(0, o.Steps()), o.best.lost)
	}
	for step, other := range o.odd.each {
		h.how.join(h.odd.at(step), other)
	}
}

// Append appends the halves.
func (h *Halves) Append(b []byte) []byte {
	b = slices.Grow(b, h.sheets.size()+32*h.Steps())
	b = h.totals.append(binary.AppendUvarint(b, uint64(h.Steps())), h.how.adds())
	switch {
	case h.how.picks() && h.best.lost:
		b = appendFloats(appendFloats(appendFloats(append(b, 1), h.best.values), h.best.least), h.best.most)
	case h.how.picks():
		b = appendFloats(append(b, 0), h.best.values)
	case h.how.Spells():
		b = h.sheets.append(b)
	}
	var bytes []byte
	for step, own := range h.odd.each {
		bytes = own.append(bytes[:0])
		b = codec.AppendSized(binary.AppendUvarint(b, uint64(step)), bytes)
	}
	return b
}

func appendFloats(b []byte, values []float64) []byte {
	for _, v := range values {
		b = AppendFloat(b, v)
	}
	return b
}

// Receive joins the halves that [Halves.Append] has written, and shares their bytes. If the aggregation spells, those may have
// more steps, and count from some step on.
func (h *Halves) Receive(data []byte, first int) error {
	r := codec.Reader{B: data}
	steps := r.Int(len(data))
	if steps < first+h.Steps() || steps > h.Steps() && !h.how.Spells() {
		return codec.ErrMalformed
	}
	h.totals.receive(&r, steps, first, h.how.adds())
	switch {
	case h.how.picks():
		h.receiveBest(&r)
	case h.how.Spells():
		h.sheets.receive(&r, steps, first)
	}
	for len(r.B) > 0 {
		step, own := r.Int(steps)-first, codec.Reader{B: r.Sized()}
		if step >= 0 && step < h.Steps() {
			h.how.receive(h.odd.at(step), &own)
		}
		if own.Err() != nil {
			r.Fail()
		}
	}
	return r.Err()
}

func (h *Halves) receiveBest(r *codec.Reader) {
	lost := r.Byte() != 0
	h.floats = buffers.Sized(h.floats, ColumnFloats*h.Steps())
	other := ColumnIn(h.floats)
	other.lost = lost
	for i := range h.floats[:h.Steps()*(1+2*int(oneIf(lost)))] {
		h.floats[i] = ReadFloat(r)
	}
	h.keepBest(other.figures(0, h.Steps()), lost)
}

// IsEmpty tells whether a step has no point.
func (h *Halves) IsEmpty(step int) bool { return h.totals.counts[step] == 0 && h.odd.find(step) == nil }

// Most returns how many series the crowds of a step stand for.
func (h *Halves) Most(step int) float64 {
	own := h.odd.find(step)
	if own == nil {
		return 0
	}
	return own.most
}

// Finish sets a point to the aggregation of a step that is not empty, once. Nothing may be added after that. Only a quantile takes the parameter.
func (h *Halves) Finish(p *Point, step int, parameter *Point) {
	odd, hasUsual := h.odd.find(step), h.totals.counts[step] > 0
	switch {
	case h.how.Spells():
		first := step - step%stepsTogether
		if h.gathered != first+1 {
			h.sheets.gather(h.usual[:min(stepsTogether, h.Steps()-first)], first, h.totals.counts)
			h.gathered = first + 1
		}
		*p = h.finishSpelled(&h.usual[step-first], odd, *parameter)
		return
	case !hasUsual:
	case h.how.picks():
		h.best.Get(step, p)
		if odd != nil {
			h.how.add(odd, p)
		}
	case odd != nil:
		h.totals.addTo(&odd.tally, step)
		odd.marks |= hasPoint | lowerIsNoMinusZero | upperIsNoMinusZero
	case h.how == "group":
		p.setUsual(1, 0, 0)
	default:
		h.totals.finish(p, string(h.how), step)
	}
	if odd != nil {
		h.points = odd.spelledPoints(h.points)
		*p = h.how.finish(odd, h.points)
	}
}

// finishSpelled takes the usual points of a step, and its half, which may be nil.
func (h *Halves) finishSpelled(usual *usualPoints, odd *half, parameter Point) Point {
	var crowds []Crowd
	points := h.points[:0]
	if odd != nil && odd.spelled != nil {
		points, crowds = odd.spelledPoints(points), odd.spelled.crowds
	}
	reduce := Aggregations[string(h.how)]
	if h.how == "quantile" {
		reduce = func(points []Point) Point { return quantileBeside(parameter, points, usual) }
	}
	switch {
	case len(usual.values) == 0:
	case areTooMany(crowds):
		points, usual.values = append(points, usual.hull()), usual.values[:0]
	case h.how == "quantile":
	case odd == nil:
		spread, isDone := usual.spread(h.how == "stdvar")
		if isDone {
			return spread
		}
		fallthrough
	default:
		points = usual.appendAll(points)
	}
	h.points = points
	return reduce.Among(string(h.how), points, crowds)
}
