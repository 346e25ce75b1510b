package level

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// gapsByDay gives the gaps of a cohort's trains for one day after another.
type gapsByDay struct {
	// trains has the gaps that no day has passed, class by class.
	trains []model.Train
	passed int64 // the slot at which the last day ended
	sorted int64 // and that before which no later train begins

	today    []vector.Span
	raisings []vector.Raising
	zeros    []float64
}

func (g *gapsByDay) begin(trains []model.Train, slot int64) {
	g.trains, g.passed, g.sorted = append(g.trains[:0], trains...), slot, slot
}

// turn gives each class its gaps in some slots, which are later than the last. They are counted from the first of those.
func (g *gapsByDay) turn(classes []class, slots model.Span) {
	const sortedDays, trainsAtOnce = 8, 32
	for i := 0; i < len(g.trains) && g.passed < slots.From; i++ {
		t := &g.trains[i]
		t.Gaps = t.Gaps[t.Passed(slots.From, 0):]
	}
	if slots.To > g.sorted {
		g.sorted = slots.From + sortedDays*slots.Length()
		for k := range classes {
			g.sort(&classes[k])
		}
	}
	g.passed, g.today = slots.To, g.today[:0]
	for k := range classes {
		c, first := &classes[k], len(g.today)
		for some := range slices.Chunk(g.trains[c.firstTrain:c.laterTrain], trainsAtOnce) {
			g.today = vector.AppendWithin(slices.Grow(g.today, len(some)*model.MostGaps+vector.Block), some, slots)
		}
		c.today = g.today[first:]
	}
}

// sort leaves out a class's trains that have ended, and takes in those that will have begun.
func (g *gapsByDay) sort(c *class) {
	for i, t := c.firstTrain, g.trains; i < c.endTrain; i++ {
		if i < c.laterTrain && len(t[i].Gaps) == 0 {
			t[i], c.firstTrain = t[c.firstTrain], c.firstTrain+1
		} else if i >= c.laterTrain && t[i].Slot < g.sorted {
			t[i], t[c.laterTrain] = t[c.laterTrain], t[i]
			c.laterTrain++
		}
	}
}

// putGaps adds the day's full gaps to the curves.
func (d *day) putGaps() {
	d.gaps.turn(d.classes, d.slots)
	if d.shares[0].Across != model.AcrossSum {
		for _, c := range d.classes {
			d.builders[c.share].slots(d.period).putHoles(c.today, c.sources, &fullGap, c.limits)
		}
		return
	}
	d.gaps.zeros = buffers.Sized(d.gaps.zeros, int(d.slots.Length())+1)
	for share := range d.shares {
		d.raiseBound(share, lower)
		d.raiseBound(share, upper)
	}
}

// raiseBound adds to one bound of a share's sum what its sources may have had in their gaps.
func (d *day) raiseBound(share int, bound column) {
	g := &d.gaps
	g.raisings = g.raisings[:0]
	for k := range d.classes {
		c := &d.classes[k]
		if c.share != share || len(c.today) == 0 {
			continue
		}
		limit, high := fullGap.Bounds(c.limits)
		if bound == upper {
			limit = high
		}
		if limit != 0 {
			g.raisings = append(g.raisings, vector.Raising{Spans: c.today, Overlapping: c.sources, By: limit})
		}
	}
	if len(g.raisings) > 0 {
		d.builders[share].slots(d.period).column(bound).RaiseAll(g.raisings, g.zeros)
	}
}
