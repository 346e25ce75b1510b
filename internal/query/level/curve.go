// Package level works out the level of groups of sources from a store, for the questions that combine
// sources at each instant and then reduce over time. The arithmetic is in package model.
//
// Sources of one period and kind are a cohort, which reaches its groups' [Share] by one of three ways. They give the same bits.
//
//   - day.go: the levels of chains add up, however facts are cut into files. groups.go takes them from a file's totals,
//     or else from its lanes, and counts.go counts their readings. What lies between chains follows from the holes.
//   - fold.go: where a reading stands for its own slot alone, the store gives a figure for each source and pane.
//     For a percentile, sift.go adds the few readings that can matter.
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
	"github.com/lacuna-archive/lacuna/model/exact"
)

// column is a field of [model.Cell], for every step of a curve.
type column uint8

const (
	sure     column = iota // combines the levels that are in no doubt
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

// curve is the level of some sources over a span, as steps in which nothing changes.
type curve struct {
	model.Span
	across model.Across
	steps  int
	// If period is not 0, the steps are the slots that overlap the span. Otherwise starts has the
	// beginning of each.
	period, firstSlot int64
	starts            []int64

	// A column is empty while no source has a share in it. One that picks an extreme has floats for its units.
	columns [curveColumns]vector.Sums
}

var curves = sync.Pool{New: func() any { return new(curve) }}

// newCurve returns a curve of no source: with a step for each slot of a period, or with 0 just one.
func newCurve(across model.Across, span model.Span, period int64) *curve {
	c := curves.Get().(*curve)
	c.Span, c.across, c.period = span, across, period
	if c.steps, c.starts = 1, append(c.starts[:0], span.From); period > 0 {
		c.firstSlot, c.steps = span.From/period, int(model.SlotsOf(span, period).Touch)
	}
	for k := range c.columns {
		c.columns[k].Reset(c.columns[k].Units[:0])
	}
	return c
}

// units lends the memory of columns by their size. A curve keeps only that of up to keptSteps, and starts of up to maxPooledSteps.
var units buffers.Of[float64]

const keptSteps, maxPooledSteps = 64, 1 << 17

func (c *curve) release() {
	if c.steps > maxPooledSteps {
		return
	}
	for k := range c.columns {
		if sums := &c.columns[k]; cap(sums.Units) > keptSteps {
			units.Put(sums.Units)
			sums.Reset(nil)
		}
	}
	curves.Put(c)
}

// fitted gives up the memory that the curve has from longer ones, and returns the bytes that it then holds.
func (c *curve) fitted() int64 {
	c.starts = vector.Trimmed(c.starts)
	for k := range c.columns {
		c.columns[k].Trim()
	}
	return c.bytes()
}

func (c *curve) bytes() int64 {
	n := 8 * cap(c.starts)
	for k := range c.columns {
		n += c.columns[k].Bytes()
	}
	return int64(n)
}

func (c *curve) has(k column) bool { return len(c.columns[k].Units) > 0 }

// column returns a column, which it fills in if it is empty.
func (c *curve) column(k column) *vector.Sums {
	sums := &c.columns[k]
	if !c.has(k) {
		c.zero(k)
		if v := k.combiner(c.across).Neutral(); v != 0 {
			vector.Raise(sums.Units, v)
		}
	}
	return sums
}

func (c *curve) zero(k column) {
	room := c.columns[k].Units
	if c.steps > keptSteps && c.steps <= maxPooledSteps {
		room = units.Get(c.steps)
	}
	c.columns[k].Reset(zeroed(room, c.steps))
}

// unit returns step i of a column of counts or extremes.
func (c *curve) unit(k column, i int) float64 {
	if !c.has(k) {
		return k.combiner(c.across).Neutral()
	}
	return c.columns[k].Units[i]
}

// at returns step i of a column.
func (c *curve) at(k column, i int) exact.Sum {
	if !c.has(k) || k.combiner(c.across) != vector.Sum {
		return exact.Of(c.unit(k, i))
	}
	return c.columns[k].At(i)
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
		return (c.firstSlot + int64(i)) * c.period
	}
	return c.starts[i]
}

// stepAt returns the step that has a time of the span.
func (c *curve) stepAt(t int64) int {
	if c.period > 0 {
		return int(t/c.period - c.firstSlot)
	}
	i, _ := slices.BinarySearch(c.starts, t+1)
	return i - 1
}

// stepsOf returns the steps from i to j-1 that overlap part of the span.
func (c *curve) stepsOf(s model.Span) (i, j int) { return c.stepAt(s.From), c.stepAt(s.To-1) + 1 }

// put adds a source's stretch to the steps from i to j-1. Values has a level for each if it is stored.
func (c *curve) put(i, j int, st *model.Stretch, values []float64, limits model.Limits) {
	all := func(k column, v float64) {
		switch by := k.combiner(c.across); {
		case v == by.Neutral() || k > upper && c.across.Adds():
		case by == vector.Sum:
			c.column(k).Raise(i, j, v)
		default:
			by.All(c.column(k).Units[i:j], v)
		}
	}
	value := st.Value
	if c.across == model.AcrossCount { // a count is a sum of ones
		value, values, limits = 1, nil, model.Limits{Min: 1, Max: 1}
	}
	switch {
	case values != nil && c.across.Picks():
		sure.combiner(c.across).Each(c.column(sure).Units[i:j], values)
		all(complete, 1)
		return
	case values != nil:
		c.column(sure).AddEach(i, values[:j-i])
		all(complete, 1)
		return
	case !st.Doubtful:
		all(sure, value)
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

// level returns the group's level in a step, unless that is a sum, and whether it may have none.
func (c *curve) level(i int) (_ model.Unrounded, open bool) {
	cell := model.Cell{Complete: int32(c.unit(complete, i)), Certain: int32(c.unit(certain, i)), Optional: int32(min(c.unit(optional, i), model.Countless))}
	if cell.Exact, cell.Missing = c.at(sure, i), int64(cell.Certain+cell.Optional); cell.Missing > 0 {
		cell.Seen, cell.Observed, cell.Lower, cell.Upper = int32(c.unit(seen, i)), c.at(observed, i), c.at(lower, i), c.at(upper, i)
	}
	if cell.Optional > 0 {
		cell.Least, cell.Greatest = c.at(least, i), c.at(greatest, i)
	}
	return c.across.Unrounded(&cell), cell.Complete+cell.Certain == 0
}

// isPicked tells whether the level in a step is the reading of one source, and in no doubt.
func (c *curve) isPicked(i int) bool {
	return c.across.Picks() && c.unit(complete, i) > 0 && c.unit(certain, i)+c.unit(optional, i) == 0
}

// absorb adds the sources of another curve, whose span contains this one's.
func (c *curve) absorb(o *curve) {

	first, end := o.stepsOf(c.Span)
	if end-first > 1 && !o.fits(c.period) {
		finer := c.cutLike(o, first, end)
		finer.join(c)
		*c, *finer = *finer, *c
		finer.release()
	}
	c.join(o)
}

// fits tells whether the curve changes only between the slots of a period, which may be 0 for none.
func (c *curve) fits(period int64) bool {
	if period == 0 || c.period > 0 {
		return period > 0 && (c.steps == 1 || c.period%period == 0)
	}
	return !slices.ContainsFunc(c.starts[1:c.steps], func(t int64) bool { return t%period != 0 })
}

// cutLike returns a curve of no source that has the steps of this one, cut where those of another,
// from first to end-1, begin.
func (c *curve) cutLike(o *curve, first, end int) *curve {
	if c.fits(o.period) {
		return newCurve(c.across, c.Span, o.period)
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
	finer.steps = len(finer.starts)
	return finer
}

// join is absorb for a curve in which nothing changes within a step of this one.
func (c *curve) join(o *curve) {
	first, end := o.stepsOf(c.Span)
	for k := range curveColumns {
		if !o.has(k) {
			continue
		}
		by, dst, src := k.combiner(c.across), c.column(k), &o.columns[k]
		switch {
		case end-first == c.steps && by == vector.Sum:
			dst.AddSums(0, src, first, end)
			continue
		case end-first == c.steps:
			by.Each(dst.Units, src.Units[first:end])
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
			if by == vector.Sum {
				dst.RaiseBy(i, j, src, step)
			} else {
				by.All(dst.Units[i:j], src.Units[step])
			}
			i = j
		}
	}
}

// putHoles adds some holes that are alike, of so many plain sources.
func (c *curve) putHoles(holes []vector.Span, sources int, st *model.Stretch, limits model.Limits) {
	if c.across != model.AcrossSum {
		for _, h := range holes {
			c.put(int(h.From), int(h.To), st, nil, limits)
		}
		return
	}
	low, high := st.Bounds(limits)
	if low != 0 {
		c.column(lower).RaiseSpans(holes, sources, low)
	}
	if high != 0 {
		c.column(upper).RaiseSpans(holes, sources, high)
	}
}
