package judge

import (
	"fmt"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/check/record"
)

// maxCombinations is the most states of a group that are each compared with its series.
const maxCombinations = 64

// group is one series of an answer, and the sources that it is about.
type group struct {
	e       *record.Event
	key     string
	members []*outlook
	edges   []int64
	got     *client.Series
}

// cell returns what the answer says of a bucket.
func (g *group) cell(i int) cell {
	c := cell{observed: g.got.Observed[i], lower: g.got.Lower[i], upper: g.got.Upper[i]}
	if c.Missing = g.got.Missing[i]; g.got.Stored != nil {
		c.Stored, c.InTail = g.got.Stored[i], g.got.InTail[i]
	}
	if g.e.Query.Then != "" {
		c.coverage = g.got.Coverage[i]
	}
	return c
}

func (c cell) String() string {
	return fmt.Sprintf("{observed %v in [%v, %v], stored %d, missing %d, in_tail %d, coverage %v}",
		c.observed, c.lower, c.upper, c.Stored, c.Missing, c.InTail, c.coverage)
}

// figures returns the group's cells if each source is in the state that pick gives it.
func (g *group) figures(pick func(*outlook) *view) []cell {
	var views []*view
	var starts []int64
	for _, o := range g.members {
		if v := pick(o); !v.absent {
			views, starts = append(views, v), append(starts, o.start)
		}
	}
	if g.e.Query.Then != "" && len(views) > 0 {
		return levelFigures(views, starts, g.e.Query, g.edges)
	}
	cells, sources := make([]cell, len(g.edges)-1), make([]*cell, len(views))
	for i := range cells {
		for k, v := range views {
			sources[k] = &v.cells[i]
		}
		cells[i] = combine(sources, g.e.Query.Across)
	}
	return cells
}

func (j *judge) checkGroup(g *group) {
	least, greatest := g.figures((*outlook).least), g.figures((*outlook).greatest)
	steady := !slices.ContainsFunc(g.members, func(o *outlook) bool { return !o.steady() })
	// The true value is promised only if the sources keep the limits that the answer relies on.
	var truth []cell
	if steady && !slices.ContainsFunc(g.members, func(o *outlook) bool { return !o.keeps(o.least().limits) }) {
		truth = g.figures(func(o *outlook) *view { return o.trueView(g.e.Query, g.edges) })
		j.count(Honest, "cells against the true value", len(truth))
		if g.e.Query.Then != "" {
			j.count(Honest, "cells against the true level", len(truth))
		}
	}
	magnitudes := make([]float64, len(least))
	for i := range least {
		got, where := g.cell(i), fmt.Sprintf("group %q, bucket %d", g.key, i)
		m := max(least[i].magnitude, greatest[i].magnitude)
		magnitudes[i] = m
		switch {
		case !j.bracket(g.e, where, g.members, got.Counts, func(v *view) *client.Counts { return &v.cells[i].Counts }):
		case !g.coherent(got, m):
			j.fail(Honest, g.e, "%s: %v contradicts itself", where, got)
		case truth != nil && !within(truth[i], got, max(m, truth[i].magnitude)):
			j.fail(Honest, g.e, "%s: the true value %v is outside %v", where, truth[i].observed, got)
		case steady && !within(got, least[i], m):
			j.fail(Narrowing, g.e, "%s: %v is wider than %v, which the acknowledged facts give", where, got, least[i])
		default:
			continue
		}
		return
	}
	j.checkExactly(g)
	j.show(g.e, g.key, g.members, showing{series: g.got, magnitudes: magnitudes})
}

// within reports whether the bounds of inner lie within those of outer. A cell without bounds lies within any.
func within(inner, outer cell, magnitude float64) bool {
	return math.IsNaN(inner.lower) || atMost(outer.lower, inner.lower, magnitude) && atMost(inner.upper, outer.upper, magnitude)
}

// coherent checks the rules for NaN, and that a complete cell has no width.
func (g *group) coherent(c cell, magnitude float64) bool {
	if g.e.Kind == record.PromQL {
		// An exact point stands only in a complete window, and bounds in every other.
		if c.Missing > 0 {
			return math.IsNaN(c.observed) && !math.IsNaN(c.lower) && !math.IsNaN(c.upper)
		}
	} else if g.e.Query.Then != "" {
		if math.IsNaN(c.lower) != math.IsNaN(c.upper) || c.Missing == 0 && c.coverage != 1 {
			return false
		}
	} else if empty := c.Stored+c.Missing == 0; math.IsNaN(c.observed) != (c.Stored == 0) || math.IsNaN(c.lower) != empty || math.IsNaN(c.upper) != empty {
		return false
	}
	return c.Missing > 0 || same(c.lower, c.observed, magnitude) && same(c.upper, c.observed, magnitude)
}

// checkExactly looks for one state of each source that gives all of the series.
func (j *judge) checkExactly(g *group) {
	combinations := 1
	for _, o := range g.members {
		if combinations *= len(o.views); !o.exhaustive || combinations > maxCombinations {
			j.count(Narrowing, "cells only bracketed", len(g.edges)-1)
			return
		}
	}
	j.count(Narrowing, "cells matched exactly", len(g.edges)-1)
	if combinations > 1 {
		j.count(Honest, "series with facts in flight", 1)
	}
	var evidence string
	for n := range combinations {
		want := g.figures(func(o *outlook) *view {
			v := o.views[n%len(o.views)]
			n /= len(o.views)
			return v
		})
		wrong := g.firstDifference(want)
		if wrong < 0 {
			return
		}
		if evidence == "" {
			evidence = fmt.Sprintf("bucket %d is %v, and the least state gives %v", wrong, g.cell(wrong), want[wrong])
		}
	}
	j.fail(Honest, g.e, "group %q fits none of %d possible states: %s", g.key, combinations, evidence)
}

// firstDifference returns the first bucket in which the series is not as wanted, or -1.
func (g *group) firstDifference(wanted []cell) int {
	for i, want := range wanted {
		got, m := g.cell(i), want.magnitude
		if g.e.Kind == record.PromQL {
			if want.Stored, want.InTail = 0, 0; want.Missing > 0 {
				want.observed = math.NaN()
			}
		}
		tightest := cell{lower: want.tightLower, upper: want.tightUpper}
		if got.Counts != want.Counts || !same(got.observed, want.observed, m) ||
			!within(got, want, m) || !within(tightest, got, m) ||
			math.IsNaN(got.lower) != math.IsNaN(want.lower) || !same(got.coverage, want.coverage, 1) {
			return i
		}
	}
	return -1
}
