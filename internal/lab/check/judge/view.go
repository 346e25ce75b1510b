package judge

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// maxInFlight is the most facts of one source whose every combination is tried.
const maxInFlight = 4

// hole is a gap of the numbers first to last, or a tail if first is 0.
type hole struct{ epoch, first, last, from, to int64 }

// view is what one state of one source contributes to an answer.
type view struct {
	// absent is set if the source is not declared in this state.
	absent   bool
	limits   limits
	report   client.Report
	readings []atom
	// In a level question, cells have only their counts, and levels has the rest.
	cells  []cell
	levels *levels
}

// outlook is the states in which a reply may find a source.
type outlook struct {
	*source
	// views begins with the least state and ends with the greatest.
	views []*view
	// exhaustive is set if views has every state in between too.
	exhaustive bool
}

// outlook returns nil if the reply cannot know of the source.
func (s *source) outlook(e *record.Event, edges []int64) *outlook {
	first, last := s.machine.possible(e)
	if last < 0 {
		return nil
	}
	least := make([]bool, len(s.atoms))
	for i := range s.atoms {
		least[i] = s.atoms[i].known < e.Begin
	}
	var open []*fact
	for _, f := range s.facts {
		if f.sent < e.End && f.acked >= e.Begin && slices.ContainsFunc(f.places, func(i int) bool { return !least[i] }) {
			open = append(open, f)
		}
	}
	o := &outlook{source: s, exhaustive: len(open) <= maxInFlight}
	choices := [][]*fact{nil, open}
	if o.exhaustive {
		choices = choices[:1]
		for _, f := range open {
			for _, without := range choices {
				choices = append(choices, append(slices.Clip(without), f))
			}
		}
	}
	if first < 0 {
		o.views = append(o.views, &view{absent: true, cells: make([]cell, len(edges)-1)})
	}
	for _, stage := range s.machine.stages[max(first, 0) : last+1] {
		for _, choice := range choices {
			state := slices.Clone(least)
			for _, f := range choice {
				for _, i := range f.places {
					state[i] = true
				}
			}
			o.views = append(o.views, s.view(stage, state, e.Query, edges))
		}
	}
	return o
}

func (o *outlook) least() *view    { return o.views[0] }
func (o *outlook) greatest() *view { return o.views[len(o.views)-1] }

// steady reports whether the source exists, with the same limits, in all its states.
func (o *outlook) steady() bool {
	return !slices.ContainsFunc(o.views, func(v *view) bool { return v.absent || v.limits != o.least().limits })
}

// keeps reports whether all that the source took lies within l.
func (s *source) keeps(l limits) bool {
	return !slices.ContainsFunc(s.truth, func(a atom) bool { return a.value() < l.lo || a.value() > l.hi })
}

func (s *source) view(stage *stage, state []bool, q *client.Query, edges []int64) *view {
	from, to := edges[0], edges[len(edges)-1]
	reach := s.reach(q)
	var near []atom // in the slots of any window
	v := &view{limits: limitsOf(stage.streams[s.metric]), report: client.Report{Machine: s.machine.name}}
	var holes []hole
	add := func(h hole) {
		if h.from < h.to && h.from < to && h.to > reach {
			holes = append(holes, h)
		}
	}
	last := anchor{s.start, 0, s.start}
	for i := range s.atoms {
		if !state[i] {
			continue
		}
		a := s.atoms[i].atom
		if a.epoch != last.epoch {
			add(hole{from: last.at, to: a.epoch})
			last = anchor{a.epoch, 0, a.epoch}
		}
		before, after := s.anchors(a)
		if before.count > last.count {
			add(hole{a.epoch, last.count + 1, before.count, last.at, before.at})
		}
		if last = after; a.mark {
			continue
		}
		if a.value() < v.limits.lo {
			v.limits.lo, v.report.LimitsBroken = math.Inf(-1), true
		}
		if a.value() > v.limits.hi {
			v.limits.hi, v.report.LimitsBroken = math.Inf(1), true
		}
		if floor(reach, s.period) <= a.time && a.time < ceil(to, s.period) {
			near = append(near, a)
		}
	}
	v.readings = between(near, from, to)
	add(hole{from: last.at, to: ceil(stage.end, s.period)})

	v.report.Counts = s.counts(holes, len(v.readings), from, to)
	for _, h := range holes {
		if h.first > 0 {
			v.report.Gaps = append(v.report.Gaps, client.Gap{Epoch: h.epoch, First: h.first, Last: h.last, From: h.from, To: h.to})
		} else if h.to == forever {
			v.report.Tails = append(v.report.Tails, client.Tail{From: h.from})
		} else {
			v.report.Tails = append(v.report.Tails, client.Tail{From: h.from, To: h.to})
		}
	}
	v.report.GapCount, v.report.TailCount = int64(len(v.report.Gaps)), int64(len(v.report.Tails))
	if q.Then != "" {
		s.level(v, near, holes, ceil(stage.end, s.period), edges)
	} else {
		v.cells = s.cells(v.readings, holes, v.limits, q.Over, edges)
	}
	return v
}

// reach is where the first of the source's windows begins.
func (s *source) reach(q *client.Query) int64 {
	if q.Then != "" {
		return q.From - s.lookBack()
	}
	return q.From
}

// trueView is the view of one who knows every reading that was taken.
func (s *source) trueView(q *client.Query, edges []int64) *view {
	unlimited, buckets := limitsOf(client.Stream{}), len(edges)-1
	if q.Then == "" {
		return &view{cells: s.cells(s.truth, nil, unlimited, q.Over, edges)}
	}
	known := s.course(s.truth, nil, unlimited, q.From, q.To)
	none := make([]int64, buckets)
	return &view{cells: make([]cell, buckets), levels: &levels{known: known, lived: none, holed: none}}
}

// counts applies the table of counts to the window [from, to).
func (s *source) counts(holes []hole, stored int, from, to int64) client.Counts {
	c := client.Counts{Stored: int64(stored)}
	slots := func(h hole, from, to int64) int64 { return max(0, min(h.to, to)-max(h.from, from)) / s.period }
	for _, h := range holes {
		touch := slots(h, floor(from, s.period), ceil(to, s.period))
		if h.first == 0 {
			c.InTail += touch
			continue
		}
		skipped, inside := h.last-h.first+1, slots(h, ceil(from, s.period), floor(to, s.period))
		c.InGaps += min(skipped, touch)
		c.AtLeast += max(0, skipped-(slots(h, h.from, h.to)-inside))
	}
	c.Missing = c.InGaps + c.InTail
	return c
}

// bucketEdges returns the beginning of each bucket, and the end of the last.
func bucketEdges(q *client.Query) []int64 {
	edges := []int64{q.From}
	for t := q.From + int64(q.Step); q.Step > 0 && t < q.To; t += int64(q.Step) {
		edges = append(edges, t)
	}
	return append(edges, q.To)
}
