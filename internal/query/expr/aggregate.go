package expr

import (
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

func (c *compiler) aggregation(e *parser.AggregateExpr, s scope) node {
	how, by := bounds.Aggregator(e.Op.String()), newGrouping(e.Grouping, e.Without)
	switch {
	case e.Without && slices.Contains(e.Grouping, VariantLabel):
		return c.fail(unsupported("aggregating without "+VariantLabel,
			"it would mix bounds with values; select a variant with a matcher"))
	case e.Op == parser.TOPK || e.Op == parser.BOTTOMK:
		return c.top(e, by, s)
	case !how.Exists():
		return c.fail(unsupported("the aggregation "+string(how), "use one that the manual lists"))
	}
	if c.isTallied(e, s) {
		call := Unwrap(e.Expr).(*parser.Call)
		return c.windowed(call.Func.Name, call.Args, s, e)
	}
	c.prune(e.Expr, by)
	firstHalf := c.firstHalf(e.Expr, how, by, s.regrouping())
	parameter := c.columns(cmp.Or[parser.Expr](e.Param, &parser.NumberLiteral{}), s.reduced())
	return func(at Instants) (vector, error) {
		parameters, err := parameter(at)
		if err != nil {
			return nil, err
		}
		g, err := firstHalf(at)
		if err != nil {
			return nil, err
		}
		defer g.release()
		return g.heads, c.finish(g, how, &parameters[0])
	}
}

// halved is the groups of an aggregation, before its second half.
type halved struct {
	// heads have absent points.
	heads vector
	// points is about how many each group has at a step.
	points []int
	// addTo adds what a group has, from some step on, to the halves of those steps.
	addTo   func(halves *bounds.Halves, group, first int) error
	release func()
}

// firstHalf compiles the operand of an aggregation. Where they can, the replicas reduce it to halves.
func (c *compiler) firstHalf(operand parser.Expr, how bounds.Aggregator, by grouping, s scope) func(Instants) (halved, error) {
	remote := c.partOf(operand, s, ending{Aggregator: how, By: by.set()})
	if remote != nil {
		return func(at Instants) (halved, error) { return c.halvesOfPart(remote, at) }
	}
	n := c.columns(operand, s)
	return func(at Instants) (g halved, _ error) {
		v, err := n(at)
		if err != nil {
			return g, err
		}
		groups, _ := by.split(v)
		g.heads, err = c.newVector(len(groups), at.Count)
		for i := range g.heads {
			head := by.head(groups[i])
			g.heads[i].Labels, g.heads[i].unseen, g.points = head.Labels, head.unseen, append(g.points, len(groups[i]))
		}
		g.release, g.addTo = func() {}, func(halves *bounds.Halves, group, first int) error {
			for i := range groups[group] {
				groups[group][i].addTo(halves, first)
			}
			return nil
		}
		return g, err
	}
}

// addTo adds the points of a series, from some step on, to the halves of those steps.
func (s *Series) addTo(halves *bounds.Halves, first int) {
	switch {
	case s.isUnseen():
		for i := range halves.Steps() {
			if !s.isAbsent(first + i) {
				halves.AddCrowd(i, s.crowd(first+i))
			}
		}
	case s.column != nil:
		halves.Add(s.column, first)
	default:
		halves.AddPoints(s.Points[first:])
	}
}

// stepsInLine is how many values fill a line of the processor's cache.
const stepsInLine = 8

// finish gives the groups their points. A group has one only where it has a series of its own, and then the unseen series
// of other groups count too, if they may belong to it.
func (e *evaluation) finish(g halved, how bounds.Aggregator, parameter *Series) error {
	guests, err := e.guests(g.heads)
	steps, own, visiting := parameter.steps(), 0, 0
	for i := range guests {
		own += g.points[i]
		for _, j := range guests[i] {
			visiting += g.points[j]
		}
	}
	err = cmp.Or(err, checkGuests(int64(visiting)*int64(steps)))
	if err != nil || len(g.heads) == 0 {
		return err
	}
	each, length := (own+visiting)/len(g.heads)/4+1, steps
	if how.Spells() {
		each += spelledPoints
		length = min(steps, max(pointsInTask/each, stepsInLine))
	}
	blocks := (steps + length - 1) / length
	return e.inRuns(len(g.heads)*blocks, length*each, func(from, to int) (err error) {
		halves, hasOwn := takeHalves(), make([]bool, length)
		defer releaseHalves(halves)
		for task := from; task < to && err == nil; task++ {
			group, first := task/blocks, task%blocks*length
			head := &g.heads[group]
			halves.Reset(how, min(length, steps-first))
			err = g.addTo(halves, group, first)
			for i := range halves.Steps() {
				hasOwn[i] = !halves.IsEmpty(i)
				if head.isUnseen() {
					head.unseen.most[first+i] = halves.Most(i)
				}
			}
			for _, guest := range guests[group] {
				err = cmp.Or(err, g.addTo(halves, guest, first))
			}
			var share bounds.Point
			for i := 0; i < halves.Steps() && err == nil; i++ {
				if how == "quantile" {
					parameter.get(first+i, &share)
				}
				if hasOwn[i] {
					halves.Finish(&head.Points[first+i], i, &share)
				}
			}
		}
		return err
	})
}

// spelledPoints is how many points take an operator as long as a step of an aggregation that spells does, beside its points.
const spelledPoints = 100

var spareHalves = sync.Pool{New: func() any { return new(bounds.Halves) }}

func takeHalves() *bounds.Halves { return spareHalves.Get().(*bounds.Halves) }

func releaseHalves(h *bounds.Halves) {
	h.Reset("", 0)
	spareHalves.Put(h)
}

// top is topk or bottomk. Equal values rank by their labels, so that no answer depends on the order of a scan.
func (c *compiler) top(e *parser.AggregateExpr, by grouping, s scope) node {
	judge, descending := c.judgeOf(e.Expr, s, true), e.Op == parser.TOPK
	c.ordered = c.ordered || !s.inner
	var end ending
	k, isNumber := Unwrap(e.Param).(*parser.NumberLiteral)
	if isNumber && k.Val >= 1 && k.Val <= mostSifted && !c.isJudged(e.Expr) {
		end = ending{Top: int(k.Val), Least: !descending, By: by.set()}
	}
	return both(c.columnsEnding(e.Expr, s, end), c.node(e.Param, s.reduced()), func(v, k vector, steps int) (vector, error) {
		if slices.ContainsFunc(k[0].Points, func(p bounds.Point) bool { return math.IsNaN(p.Lower) }) {
			return nil, unanswerable("the k of %s is NaN: give a whole number", e.Op)
		}
		all, err := c.gather(v, by)
		if err != nil {
			return nil, err
		}
		groups := all.groups
		demoted := make([][]demotion, len(groups)*steps) // a column takes no writes from several cores
		err = c.eachColumn(groups, steps, func(g, step int, column *across) {
			if float64(len(column.series)) <= k[0].Points[step].Lower && Variant(judge) == Plain && !column.hasUnseen(groups[g]) {
				return
			}
			c.rank(judge, descending, k[0].Points[step], column, step, groups[g])
			demoted[g*steps+step] = column.demotions(groups[g][:all.own[g]], step)
		})
		if err == nil {
			err = c.each(len(groups), steps*(1+len(v)/max(len(groups), 1)), func(g int) { groups[g].demote(demoted[g*steps:][:steps]) })
		}
		for i := range groups {
			groups[i] = groups[i][:all.own[i]].withoutAbsent().sorted(descending, judge)
		}
		return slices.Concat(groups...), err
	})
}

// demotion is what ranking has changed in the point of a series.
type demotion struct {
	series   int32
	presence bounds.Presence
	missing  int64
}

func (a *across) hasUnseen(group vector) bool {
	return slices.ContainsFunc(a.series, func(i int) bool { return group[i].isUnseen() })
}

// demotions compares the ranked points of a step with those of some series, which come first in their group.
func (a *across) demotions(own vector, step int) (all []demotion) {
	var before bounds.Point
	for k := 0; k < len(a.series) && a.series[k] < len(own); k++ {
		own[a.series[k]].get(step, &before)
		if p := &a.points[k]; p.Presence != before.Presence || p.Missing != before.Missing {
			all = append(slices.Grow(all, len(a.series)-k), demotion{int32(a.series[k]), p.Presence, p.Missing})
		}
	}
	return all
}

// demote applies the demotions of each step.
func (v vector) demote(steps [][]demotion) {
	for step, all := range steps {
		for _, d := range all {
			p := v[d.series].at(step)
			p.Presence, p.Missing = d.presence, d.missing
			v[d.series].put(step, p)
		}
	}
}

// tie orders two series of equal value. An unseen one may have labels that come before any.
func (v vector) tie(i, j int) int {
	switch a, b := v[i].isUnseen(), v[j].isUnseen(); {
	case a && !b:
		return -1
	case b && !a:
		return 1
	}
	return cmp.Or(labels.Compare(v[i].Labels, v[j].Labels), i-j)
}

// sorted orders the series of one instant by the bound that is guaranteed, or else that of a judge. NaN comes last.
func (v vector) sorted(descending bool, j judge) vector {
	if len(v) == 0 || v[0].steps() != 1 {
		return v
	}
	seen := func(s Series) bounds.Point {
		if descending {
			return j.see(s.at(0))
		}
		return bounds.Neg(j.see(s.at(0)))
	}
	slices.SortFunc(v, func(a, b Series) int {
		p, q := seen(a), seen(b)
		if by := cmp.Or(cmp.Compare(q.Lower, p.Lower), cmp.Compare(q.Upper, p.Upper)); by != 0 {
			return by
		}
		return labels.Compare(a.Labels, b.Labels)
	})
	return v
}
