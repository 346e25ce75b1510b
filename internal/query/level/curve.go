// Package level works out the level of groups of sources from a store, for the questions that combine
// sources at each instant and then reduce over time. The arithmetic is in package model.
//
// A source reaches a group's [Share] by one of three ways, which give the same result:
//
//   - totals.go: a whole slice is summed slot by slot once, and kept in the node's cache. cohort.go says which
//     sources go together, load.go keeps their days current, and derive.go makes one.
//   - area.go and slots.go: where a reading stands for its own slot alone, the store adds the readings up,
//     between the buckets' edges or in each slot.
//   - walk.go and sweep.go: anything else is read reading by reading.
//
// If the question is additive, the share's cells are all there is to it. Otherwise the sources must meet
// in time: the share then also has tracks, which a [Merger] combines and reduces a day at a time. A source
// that is a group by itself meets no other, and alone.go reduces it directly.
package level

import (
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// column is a field of [model.Cell], for every step of a curve.
type column uint8

const (
	exact    column = iota // combines the levels that are in no doubt
	observed               // combines the stored levels of the sources in doubt
	lower                  // and these two, the bounds of those that are certain; in a sum, of all
	upper
	// A sum needs no more than the columns above.
	complete // the number of sources in no doubt
	seen     // those in doubt that have a stored level
	certain
	optional
	least // the extreme bounds of the optional sources
	greatest
	curveColumns
)

// combiner returns how the column joins the figures of different sources.
func (k column) combiner(a model.Across) vector.Combiner {
	switch {
	case k == least, k <= upper && a == model.AcrossMin:
		return vector.Least
	case k == greatest, k <= upper && a == model.AcrossMax:
		return vector.Greatest
	}
	return vector.Sum
}

// isLevel tells a column of levels from one of counts.
func (k column) isLevel() bool { return k <= upper || k >= least }

// curve is the level of some sources over a span, as steps in which nothing changes.
type curve struct {
	model.Span
	across model.Across
	steps  int
	// If period is not 0, the steps are the slots that overlap the span. Otherwise starts has the
	// beginning of each.
	period int64
	starts []int64
	// shrunk tells that levels are kept times [model.Shrink], since their sums may overflow.
	shrunk bool
	// A column is empty while no source has a share in it.
	columns [curveColumns][]float64
}

var curves = sync.Pool{New: func() any { return new(curve) }}

// newCurve returns a curve of no source: with a step for each slot of a period, or with 0 just one.
func newCurve(across model.Across, span model.Span, period int64) *curve {
	c := curves.Get().(*curve)
	c.Span, c.across, c.period, c.shrunk = span, across, period, false
	if c.steps, c.starts = 1, append(c.starts[:0], span.From); period > 0 {
		c.steps = int(model.SlotsOf(span, period).Touch)
	}
	for k := range c.columns {
		c.columns[k] = c.columns[k][:0]
	}
	return c
}

// maxPooledSteps is the length of the longest curve whose memory is kept for later questions.
const maxPooledSteps = 1 << 17

func (c *curve) release() {
	if c.steps <= maxPooledSteps {
		curves.Put(c)
	}
}

// fitted gives up the memory that the curve has from longer ones, and returns the bytes that it then holds.
func (c *curve) fitted() int64 {
	c.starts = fit(c.starts)
	for k, values := range &c.columns {
		c.columns[k] = fit(values)
	}
	return c.bytes()
}

func fit[T any](s []T) []T {
	const slack = 64
	if cap(s) <= 2*len(s)+slack {
		return s
	}
	return append([]T(nil), s...)
}

func (c *curve) bytes() int64 {
	n := cap(c.starts)
	for _, values := range &c.columns {
		n += cap(values)
	}
	return 8 * int64(n)
}

// column returns a column, which it fills in if it is empty.
func (c *curve) column(k column) []float64 {
	if len(c.columns[k]) == 0 {
		c.columns[k] = zeroed(c.columns[k], c.steps)
		if v := k.combiner(c.across).Neutral(); v != 0 {
			vector.Raise(c.columns[k], v)
		}
	}
	return c.columns[k]
}

func zeroed[T any](s []T, n int) []T {
	s = buffers.Sized(s, n)
	clear(s)
	return s
}

// start returns when a step begins, or with i = steps when the last ends.
func (c *curve) start(i int) int64 {
	switch {
	case i == 0:
		return c.From
	case i == c.steps:
		return c.To
	case c.period > 0:
		return (c.From/c.period + int64(i)) * c.period
	}
	return c.starts[i]
}

// stepAt returns the step that has a time of the span.
func (c *curve) stepAt(t int64) int {
	if c.period > 0 {
		return int(t/c.period - c.From/c.period)
	}
	i, _ := slices.BinarySearch(c.starts, t+1)
	return i - 1
}

// stepsOf returns the steps from i to j-1 that overlap part of the span.
func (c *curve) stepsOf(s model.Span) (i, j int) { return c.stepAt(s.From), c.stepAt(s.To-1) + 1 }

// put adds a source's stretch to the steps from i to j-1. Values has a level for each if it is stored.
func (c *curve) put(i, j int, st *model.Stretch, values []float64, limits model.Limits) {
	all := func(k column, v float64) {
		if by := k.combiner(c.across); v != by.Neutral() && (k <= upper || !c.across.Adds()) {
			by.All(c.column(k)[i:j], v)
		}
	}
	value := st.Value
	if c.across == model.AcrossCount { // a count is a sum of ones
		value, values, limits = 1, nil, model.Limits{Min: 1, Max: 1}
	}
	switch {
	case values != nil:
		exact.combiner(c.across).Each(c.column(exact)[i:j], values)
		all(complete, 1)
		return
	case !st.Doubtful:
		all(exact, value)
		all(complete, 1)
		return
	case st.Held:
		all(observed, value)
		all(seen, 1)
	}
	if st.Certain || c.across.Adds() {
		low, high := st.Bounds(limits)
		all(lower, low)
		all(upper, high)
		all(certain, 1)
	} else {
		all(least, limits.Min)
		all(greatest, limits.Max)
		all(optional, 1)
	}
}

// cell returns a step as a cell, whose figures are the group's level there.
func (c *curve) cell(i int) model.Cell {
	var v [curveColumns]float64
	for k, values := range &c.columns {
		if len(values) > 0 {
			v[k] = values[i]
		} else {
			v[k] = column(k).combiner(c.across).Neutral()
		}
	}
	cell := model.Cell{
		Exact: v[exact], Observed: v[observed], Lower: v[lower], Upper: v[upper], Shrunk: c.shrunk,
		Complete: int32(v[complete]), Seen: int32(v[seen]), Certain: int32(v[certain]), Optional: int32(v[optional]),
	}
	if cell.Stored, cell.Missing = int64(cell.Complete), int64(cell.Certain+cell.Optional); cell.Optional > 0 {
		cell.Least, cell.Greatest = v[least], v[greatest]
	}
	return cell
}

// shrink keeps the levels small enough for any sum.
func (c *curve) shrink() {
	for k, values := range &c.columns {
		if !c.shrunk && column(k).isLevel() {
			for i := range values {
				values[i] *= model.Shrink
			}
		}
	}
	c.shrunk = true
}

// absorb adds the sources of another curve, whose span contains this one's. It may shrink either.
func (c *curve) absorb(o *curve) {
	if c.shrunk != o.shrunk {
		c.shrink()
		o.shrink()
	}
	first, end := o.stepsOf(c.Span)
	if end-first > 1 && (c.period == 0 || o.period == 0 || o.period%c.period != 0) {
		finer := c.cutLike(o, first, end)
		finer.join(c)
		*c, *finer = *finer, *c
		finer.release()
	}
	c.join(o)
}

// cutLike returns a curve of no source that has the steps of this one, cut where those of another,
// from first to end-1, begin.
func (c *curve) cutLike(o *curve, first, end int) *curve {
	if o.period > 0 && (c.steps == 1 || c.period > 0 && c.period%o.period == 0) {
		finer := newCurve(c.across, c.Span, o.period)
		finer.shrunk = c.shrunk
		return finer
	}
	finer := newCurve(c.across, c.Span, 0)
	for i, j := 1, first+1; i < c.steps || j < end; {
		a, b := c.start(i), min(o.start(j), c.To)
		if finer.starts = append(finer.starts, min(a, b)); a <= b {
			i++
		}
		if b <= a {
			j++
		}
	}
	finer.steps, finer.shrunk = len(finer.starts), c.shrunk
	return finer
}

// join is absorb for a curve in which nothing changes within a step of this one.
func (c *curve) join(o *curve) {
	first, end := o.stepsOf(c.Span)
	for k, values := range &o.columns {
		if len(values) == 0 {
			continue
		}
		by, dst := column(k).combiner(c.across), c.column(column(k))
		if end-first == c.steps {
			by.Each(dst, values[first:end])
			continue
		}
		for i, step := 0, first; step < end; step++ {
			j := c.steps
			if step < end-1 && c.period > 0 {
				j = c.stepAt(o.start(step + 1))
			} else if step < end-1 {
				j = i + 1
				for next := o.start(step + 1); c.starts[j] < next; {
					j++
				}
			}
			by.All(dst[i:j], values[step])
			i = j
		}
	}
}

// putHoles adds the holes of a source whose hold is one period, which is the curve's too. Their bounds
// then depend on no reading.
func (c *curve) putHoles(s *Source, holes []model.Hole) {
	// A curve with a step for each slot is at most a day long, so 32 bits do, in which a division is quicker.
	whole, period := c.Whole(c.period), uint32(c.period)
	for k := range holes {
		h := &holes[k]
		in := h.Span().Intersect(whole)
		if in.Empty() {
			continue
		}
		i, j := int(uint32(in.From-whole.From)/period), int(uint32(in.To-whole.From)/period)
		st := model.Stretch{Doubtful: true, Certain: h.Full(c.period)}
		if c.across != model.AcrossSum {
			c.put(i, j, &st, nil, s.Limits)
			continue
		}
		low, high := st.Bounds(s.Limits)
		if low != 0 {
			vector.Raise(c.column(lower)[i:j], low)
		}
		if high != 0 {
			vector.Raise(c.column(upper)[i:j], high)
		}
	}
}
