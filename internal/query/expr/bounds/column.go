package bounds

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Column has a point for each step of a series, in a form that the processor's vectors can work on.
//
// A usual point is just its value. It is certain and complete, and its value is finite, is not −0, and has lost less than half of
// itself. Only the other points, which are odd, are kept whole. See journal/columns-of-floats.md.
type Column struct {
	// values has NaN where the point is not usual: absentBits, or those plus one more than the point's index among the odd.
	values []float64
	// least and most have the widest bounds of the usual points, if lost is set. Until then they may be nil.
	least, most []float64
	lost        bool
	odd         []oddPoint
}

type oddPoint struct {
	Point
	step int
}

const absentBits = 0x7ff8 << 48

var absent = math.Float64frombits(absentBits)

// ColumnFloats is how many floats a column needs for each step.
const ColumnFloats = 3

// ColumnIn returns a column in some memory. Each of its points must be set before it is read.
func ColumnIn(room []float64) Column {
	n := len(room) / ColumnFloats
	return Column{values: room[:n], least: room[n:][:n], most: room[2*n:][:n]}
}

// NewColumn is [ColumnIn] for memory of its own. It takes that for the widest bounds only once it needs them.
func NewColumn(steps int) *Column { return &Column{values: make([]float64, steps)} }

func (c *Column) makeRoomForLosses() {
	if c.least == nil {
		room := make([]float64, 2*len(c.values))
		c.least, c.most = room[:len(c.values)], room[len(c.values):]
	}
}

// Reset makes it so many absent points. It keeps its memory.
func (c *Column) Reset(steps int) {
	odd := c.odd[:0]
	*c = ColumnIn(buffers.Sized(c.values, ColumnFloats*steps))
	c.odd = odd
	c.SetAbsent()
}

// SetAbsent makes all points of a new column absent.
func (c *Column) SetAbsent() { vector.Fill(c.values, absent) }

// Len returns the number of its steps.
func (c *Column) Len() int { return len(c.values) }

// oddAt returns the odd point of a step, or nil.
func (c *Column) oddAt(step int) *Point {
	i := math.Float64bits(c.values[step]) - (absentBits + 1)
	if i < uint64(len(c.odd)) {
		return &c.odd[i].Point
	}
	return nil
}

// EachOdd yields the odd points with their steps, in no order.
func (c *Column) EachOdd(yield func(int, *Point) bool) {
	for i := range c.odd {
		o := &c.odd[i]
		if c.oddAt(o.step) == &o.Point && !yield(o.step, &o.Point) {
			return
		}
	}
}

// EachUnusual yields, in order, the steps whose points are odd or absent.
func (c *Column) EachUnusual(yield func(step int) bool) {
	for step := 0; step < len(c.values); step++ {
		if c.values[step] == c.values[step] {
			step += vector.FirstUnusual(c.values[step:])
		}
		if step < len(c.values) && !yield(step) {
			return
		}
	}
}

// EachPresent yields, in order, the steps whose points are not absent.
func (c *Column) EachPresent(yield func(step int) bool) {
	for step, v := range c.values {
		if math.Float64bits(v) != absentBits && !yield(step) {
			return
		}
	}
}

// IsUsual tells whether the point of a step is.
func (c *Column) IsUsual(step int) bool { return c.values[step] == c.values[step] }

// IsAbsent tells whether the point of a step is.
func (c *Column) IsAbsent(step int) bool { return math.Float64bits(c.values[step]) == absentBits }

// Presence tells whether a step has a point.
func (c *Column) Presence(step int) Presence {
	switch v := c.values[step]; {
	case v == v:
		return Certain
	case math.Float64bits(v) == absentBits:
		return Absent
	}
	return c.oddAt(step).Presence
}

// HasPoint tells whether any point is not absent.
func (c *Column) HasPoint() bool { return c.HasPointIn(0, len(c.values)) }

// HasPointIn is HasPoint for the steps from one up to another.
func (c *Column) HasPointIn(from, to int) bool {
	for _, v := range c.values[from:to] {
		if math.Float64bits(v) != absentBits {
			return true
		}
	}
	return false
}

// Count returns how many of its points are not absent.
func (c *Column) Count() int {
	var n uint64
	for _, v := range c.values {
		n += oneIf(math.Float64bits(v) != absentBits)
	}
	return int(n)
}

// Values returns the value of each usual point, and NaN for the others. It shares the column's memory.
func (c *Column) Values() []float64 { return c.values }

// IsItsOwnBound is [Point.IsItsOwnBound] for a usual point.
func (c *Column) IsItsOwnBound(step int) bool {
	return !c.lost || c.most[step]-c.least[step] <= tolerance/2*math.Abs(c.values[step])
}

// Get sets a point to that of a step.
func (c *Column) Get(step int, p *Point) {
	v := c.values[step]
	switch {
	case v == v && c.lost:
		p.setUsual(v, c.least[step], c.most[step])
	case v == v:
		*p = Point{Lower: v, Upper: v, Flags: Flags{Presence: Certain}}
	case math.Float64bits(v) == absentBits:
		*p = Point{}
	default:
		*p = *c.oddAt(step)
	}
}

// setUsual has no branch, since losses come at random.
func (p *Point) setUsual(v, least, most float64) {
	var mask uint64
	if least < most {
		mask = math.MaxUint64
	}
	p.Lower, p.Upper, p.Missing, p.Flags = v, v, 0, Flags{Certain, false, least < most}
	p.least, p.most = math.Float64frombits(math.Float64bits(least)&mask), math.Float64frombits(math.Float64bits(most)&mask)
}

// At returns the point of a step.
func (c *Column) At(step int) (p Point) {
	c.Get(step, &p)
	return p
}

func isUsualValue(v float64) bool { return v-v == 0 && math.Float64bits(v) != 1<<63 }

// Put sets the point of a step.
func (c *Column) Put(step int, p *Point) {
	isComplete := p.Presence == Certain && p.Missing == 0
	switch {
	case p.Presence == Absent:
		c.values[step] = absent
	case isComplete && p.isPlain() && isUsualValue(p.Lower):
		c.values[step] = p.Lower
		if c.lost {
			c.least[step], c.most[step] = p.Lower, p.Lower
		}
	case isComplete && p.isSlightlyOff():
		c.beginLosses()
		c.values[step] = p.Lower
		c.least[step], c.most[step] = p.widestBounds()
	case c.oddAt(step) != nil && c.odd[math.Float64bits(c.values[step])-(absentBits+1)].step == step:
		*c.oddAt(step) = *p
	default:
		if len(c.odd) == cap(c.odd) { // they mostly come in runs
			c.odd = slices.Grow(c.odd, min(4+3*len(c.odd), len(c.values)))
		}
		c.odd = append(c.odd, oddPoint{*p, step})
		c.values[step] = math.Float64frombits(absentBits + uint64(len(c.odd)))
	}
}

// PutExactly is Put for what [Exactly] returns.
func (c *Column) PutExactly(step int, v float64) {
	if isUsualValue(v) && !c.lost {
		c.values[step] = v
	} else {
		c.Put(step, new(Exactly(v)))
	}
}

// Fill is PutExactly for each step of a new column.
func (c *Column) Fill(v float64) {
	vector.Fill(c.values, v)
	for step := 0; step < len(c.values) && !isUsualValue(v); step++ {
		c.PutExactly(step, v)
	}
}

// putNear is Put for a finite value, beside which the true one lies.
func (c *Column) putNear(step int, v float64, side exact.Side) {
	var p Point
	p.setNear(v, side)
	c.Put(step, &p)
}

// Drop makes the point of a step absent.
func (c *Column) Drop(step int) { c.values[step] = absent }

func (c *Column) beginLosses() {
	if !c.lost {
		c.makeRoomForLosses()
		copy(c.least, c.values)
		copy(c.most, c.values)
		c.lost = true
	}
}

// figures returns the usual points of some steps.
func (c *Column) figures(first, steps int) exact.Figures {
	values := c.values[first:][:steps]
	if !c.lost {
		return exact.Figures{Values: values, Least: values, Most: values}
	}
	return exact.Figures{Values: values, Least: c.least[first:][:steps], Most: c.most[first:][:steps]}
}

// Samples sorts the points of a subquery, which are a step apart from some time on. It appends the complete points that have one
// value to some figures, with their times, and a hole for each other point. It tells whether any of the former has lost something.
func (c *Column) Samples(f *exact.Figures, times *[]int64, holes *[]model.Hole, first, step int64) (lost bool) {
	all, done := c.figures(0, c.Len()), 0
	takeUsual := func(end int) {
		f.Values, f.Least, f.Most = append(f.Values, all.Values[done:end]...), append(f.Least, all.Least[done:end]...), append(f.Most, all.Most[done:end]...)
		for i := done; i < end; i++ {
			*times = append(*times, first+int64(i)*step)
		}
		lost, done = lost || c.lost && !slices.Equal(all.Least[done:end], all.Most[done:end]), end+1
	}
	for i := range c.EachUnusual {
		takeUsual(i)
		switch p, t := c.oddAt(i), first+int64(i)*step; {
		case p == nil:
		case p.exact() && p.Missing == 0:
			least, most := p.widestBounds()
			f.Values, f.Least, f.Most, *times, lost = append(f.Values, p.Lower), append(f.Least, least), append(f.Most, most), append(*times, t), lost || p.lost
		default:
			*holes = append(*holes, model.Hole{From: t, To: t + 1})
		}
	}
	takeUsual(c.Len())
	return lost
}

// HasOddLosses tells whether any odd point has lost something.
func (c *Column) HasOddLosses() bool {
	for _, p := range c.EachOdd {
		if p.lost {
			return true
		}
	}
	return false
}

// Pick sets the points of an absent column to the values with some indexes. A negative index leaves its point absent. So does
// a value that is not usual: it returns the steps of those.
func (c *Column) Pick(values []float64, indexes []int32) (unusual []int) {
	own := c.values[:len(indexes)]
	for step, i := range indexes {
		if uint(i) < uint(len(values)) {
			own[step] = values[i]
		}
	}
	if areOrdinary(own) || areOrdinary(values) {
		return nil
	}
	for step, i := range indexes {
		if i >= 0 && !isUsualValue(own[step]) {
			own[step], unusual = absent, append(unusual, step)
		}
	}
	return unusual
}

// Copy sets its points to those of another column.
func (c *Column) Copy(from *Column) {
	vector.Fill(c.values[copy(c.values, from.values):], absent)
	c.lost, c.odd = from.lost, append(c.odd[:0], from.odd...)
	if c.lost {
		c.makeRoomForLosses()
		copy(c.least, from.least)
		copy(c.most, from.most)
	}
}

// CopySteps sets its points from some step on to those that another column has from one step up to another.
func (c *Column) CopySteps(first int, other *Column, from, to int) {
	if other.lost {
		c.beginLosses()
	}
	f := other.figures(from, to-from)
	copy(c.values[first:], f.Values)
	if c.lost {
		copy(c.least[first:], f.Least)
		copy(c.most[first:], f.Most)
	}
	for step, p := range other.EachOdd {
		if step >= from && step < to {
			c.Drop(first + step - from) // its value names one of the other's odd points
			c.Put(first+step-from, p)
		}
	}
}

// Shorten keeps only so many steps.
func (c *Column) Shorten(steps int) {
	whole := *c
	*c = *NewColumn(steps)
	c.CopySteps(0, &whole, 0, steps)
}

// SetPoints sets its first points, and makes any others absent.
func (c *Column) SetPoints(points []Point) {
	c.lost, c.odd = false, c.odd[:0]
	c.SetAbsent()
	for step := range points {
		if points[step].Presence != Absent {
			c.Put(step, &points[step])
		}
	}
}

// Spread sets some points to its own.
func (c *Column) Spread(points []Point) {
	for step := range c.values {
		c.Get(step, &points[step])
	}
}

// DropLosses is [DropLosses] for a column.
func (c *Column) DropLosses() {
	c.lost = false
	for step, p := range c.EachOdd {
		c.Put(step, new(p.WithoutLosses()))
	}
}

// oneIf compiles to no branch.
func oneIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
