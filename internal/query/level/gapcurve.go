package level

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// gapsByDay takes full gaps source by source, and class by class. It gives them for one day after another.
type gapsByDay struct {
	wanted bool
	origin int64 // the slot from which all are counted
	passed int32 // the end of the last day
	// all has a list for each source with gaps, and cursors the first of each that has not been passed.
	all     []vector.Span
	cursors []int32
	begins  []int // of each class's cursors
	// The list of the source in hand begins at open, and has taken so many of its gaps that were not binned.
	open, taken int

	// today has the gaps of a day, and ends those of each class's.
	today    []vector.Span
	ends     []int
	raisings []vector.Raising
	zeros    []float64
}

// reset prepares for the gaps of a span. Unless they are wanted, it takes none.
func (g *gapsByDay) reset(span model.Span, period int64, wanted bool) {
	g.wanted, g.origin, g.passed, g.open, g.taken = wanted, span.From/period, 0, 0, 0
	g.all, g.cursors, g.begins = g.all[:0], g.cursors[:0], g.begins[:0]
}

// catchUp adds those of a source's listed gaps that it has not yet taken.
func (g *gapsByDay) catchUp(listed []model.Span) {
	for _, gap := range listed[g.taken:] {
		g.all = append(g.all, vector.Span{From: int32(gap.From - g.origin), To: int32(gap.To - g.origin)})
	}
	g.taken = len(listed)
}

// endSource ends the list of a source, given all its gaps that were not binned.
func (g *gapsByDay) endSource(class int, listed []model.Span) {
	if !g.wanted {
		return
	}
	g.catchUp(listed)
	if g.open == len(g.all) {
		return
	}
	for len(g.begins) <= class {
		g.begins = append(g.begins, len(g.cursors))
	}
	g.cursors, g.all = append(g.cursors, int32(g.open)), slices.Grow(append(g.all, vector.EndOfSpans), vector.Block)
	g.open, g.taken = len(g.all), 0
}

// curveBins is bins that keep each gap for the curves too.
type curveBins struct {
	*gapBins
	listed *listedHoles
}

func (b *curveBins) Add(packed []byte, end, limit int64) (n int, hidden, passed int64) {
	if b.n+vector.GapsAtOnce > binnedAtOnce { // so that the new ones stay
		b.flush()
	}
	n, hidden, passed = b.gapBins.Add(packed, end, limit)
	b.listed.seen += int64(n)
	if g := &b.listed.gaps; g.wanted {
		g.catchUp(b.listed.all.Full)
		g.all = append(g.all, b.gaps[b.n-n:b.n]...)
	}
	return n, hidden, passed
}

// turn gathers the gaps in some slots, which are later than the last. They are then counted from the first of those.
func (g *gapsByDay) turn(slots model.Span) {
	window := vector.Span{From: int32(slots.From - g.origin), To: int32(slots.To - g.origin)}
	for k := 0; k < len(g.cursors) && g.passed < window.From; k++ {
		for g.all[g.cursors[k]].To <= window.From {
			g.cursors[k]++
		}
	}
	g.passed, g.today, g.ends = window.To, slices.Grow(g.today[:0], cap(g.all)), append(g.ends[:0], 0)
	for class, begin := range g.begins {
		end := len(g.cursors)
		if class+1 < len(g.begins) {
			end = g.begins[class+1]
		}
		g.today = vector.AppendWithin(g.today, g.all, g.cursors[begin:end], window)
		g.ends = append(g.ends, len(g.today))
	}
}

func (g *gapsByDay) of(class int) []vector.Span { return g.today[g.ends[class]:g.ends[class+1]] }

// putGaps adds the day's full gaps to the curves.
func (d *day) putGaps() {
	g := &d.listed.gaps
	g.turn(d.slots)
	if d.shares[0].Across != model.AcrossSum {
		for k, c := range d.classes[:len(g.begins)] {
			d.builders[c.share].slots(d.period).putHoles(g.of(k), c.sources, &fullGap, c.limits)
		}
		return
	}
	g.zeros = buffers.Sized(g.zeros, int(d.slots.Length())+1)
	for share := range d.shares {
		d.raiseBound(share, lower)
		d.raiseBound(share, upper)
	}
}

// raiseBound adds to one bound of a share's sum what its sources may have had in their gaps.
func (d *day) raiseBound(share int, bound column) {
	g := &d.listed.gaps
	g.raisings = g.raisings[:0]
	for k := range g.begins {
		c := &d.classes[k]
		if c.share != share || len(g.of(k)) == 0 {
			continue
		}
		limit, high := fullGap.Bounds(c.limits)
		if bound == upper {
			limit = high
		}
		if limit != 0 {
			g.raisings = append(g.raisings, vector.Raising{Spans: g.of(k), Overlapping: c.sources, By: limit})
		}
	}
	if len(g.raisings) > 0 {
		d.builders[share].slots(d.period).column(bound).RaiseAll(g.raisings, g.zeros)
	}
}
