package expr

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

func (c *compiler) aggregation(e *parser.AggregateExpr, s scope) node {
	name, by := e.Op.String(), newGrouping(e.Grouping, e.Without)
	aggregate, plain := bounds.Aggregations[name]
	reduce := func(points, _ []bounds.Point) bounds.Point { return aggregate(points) }
	var parameters []parser.Expr
	switch {
	case e.Without && slices.Contains(e.Grouping, VariantLabel):
		return c.fail(unsupported("aggregating without "+VariantLabel,
			"it would mix bounds with values; select a variant with a matcher"))
	case e.Op == parser.TOPK || e.Op == parser.BOTTOMK:
		return c.top(e, by, s)
	case e.Op == parser.QUANTILE:
		parameters = append(parameters, e.Param)
		reduce = func(points, share []bounds.Point) bounds.Point { return bounds.Quantile(share[0], points) }
	case !plain:
		return c.fail(unsupported("the aggregation "+name,
			"a missing reading could bring any label; count a filter instead"))
	}
	if n := c.tallied(e, s); n != nil {
		return n
	}
	c.prune(e.Expr, by)
	operand, scalars := c.node(e.Expr, s.reduced()), c.scalars(parameters, s)
	return func(at Instants) (vector, error) {
		scalarsAt, err := evaluateScalars(scalars, at)
		if err != nil {
			return nil, err
		}
		v, err := operand(at)
		if err != nil {
			return nil, err
		}
		g, err := c.gather(v, by)
		if err != nil {
			return nil, err
		}
		if v, err = c.newVector(len(g.heads), at.Count); err != nil {
			return nil, err
		}
		for i, head := range g.heads {
			v[i].Labels, v[i].unseen = head.Labels, head.unseen
		}
		return v, c.eachColumn(g.groups, at.Count, func(group, step int, column []bounds.Point) {
			if g.hasOwn(group, column) {
				atStep := bounds.Aggregation(func(points []bounds.Point) bounds.Point { return reduce(points, scalarsAt(step)) })
				points, crowds := g.groups[group].present(step, column)
				v[group].Points[step] = atStep.Among(name, points, crowds)
			}
		})
	}
}

// top is topk or bottomk. Equal values rank by their labels, so that no answer depends on the order of a scan.
func (c *compiler) top(e *parser.AggregateExpr, by grouping, s scope) node {
	judge, descending := c.judgeOf(e.Expr, s, true), e.Op == parser.TOPK
	c.ordered = c.ordered || !s.inner
	return both(c.node(e.Expr, s), c.node(e.Param, s.reduced()), func(v, k vector, steps int) (vector, error) {
		if slices.ContainsFunc(k[0].Points, func(p bounds.Point) bool { return math.IsNaN(p.Lower) }) {
			return nil, unanswerable("the k of %s is NaN: give a whole number", e.Op)
		}
		all, err := c.gather(v, by)
		if err != nil {
			return nil, err
		}
		groups := all.groups
		err = c.eachColumn(groups, steps, func(g, step int, column []bounds.Point) {
			c.rank(judge, descending, k[0].Points[step], column, step, groups[g])
			for i := range all.own[g] {
				p := &groups[g][i].Points[step]
				p.Presence, p.Missing = column[i].Presence, column[i].Missing
			}
		})
		for i := range groups {
			groups[i] = groups[i][:all.own[i]].withoutAbsent().sorted(descending, judge)
		}
		return slices.Concat(groups...), err
	})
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
	if len(v) == 0 || len(v[0].Points) != 1 {
		return v
	}
	seen := func(s Series) bounds.Point {
		if descending {
			return j.see(s.Points[0])
		}
		return bounds.Neg(j.see(s.Points[0]))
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
