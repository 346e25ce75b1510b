package expr

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

// This file has the filters and top-k that go by one bound. They hide a doubt from the series that come out, so
// each notes the instants at which a late reading could change its ruling.

// judge is a variant by which a filter or a top-k sees its operand. Plain sees both bounds.
type judge Variant

// judgeOf returns the one bound, or the missing count, that an operand's selector names. If it names none, the
// operand whose series come out is seen by the request's bound.
func (c *compiler) judgeOf(operand parser.Expr, s scope, comesOut bool) judge {
	named := c.namedJudge(operand)
	c.judges = c.judges || named != judge(Plain)
	if s.inner {
		return judge(Plain)
	}
	c.counted[operand] = named == judge(Missing)
	if named != judge(Plain) || !comesOut {
		return named
	}
	return judge(c.Bound)
}

// variantsOf is [Variants] with the selectors that are compiled already.
func (c *compiler) variantsOf(part parser.Expr) []Variant {
	return variantsOf(part, func(matchers []*labels.Matcher) Selector { return c.selector(matchers).Selector })
}

func (c *compiler) namedJudge(operand parser.Expr) judge {
	named := c.variantsOf(operand)
	if len(named) == 1 && slices.Contains([]Variant{Lower, Upper, Missing}, named[0]) {
		return judge(named[0])
	}
	return judge(Plain)
}

// see returns a point with the figure that the judge goes by.
func (j judge) see(p bounds.Point) bounds.Point {
	switch Variant(j) {
	case Lower:
		return p.At(p.Lower)
	case Upper:
		return p.At(p.Upper)
	case Missing:
		return p.At(float64(p.Missing))
	}
	return p
}

// foresee returns a point with every figure that the judge may go by once late readings have come.
func (j judge) foresee(p bounds.Point) bounds.Point {
	if Variant(j) == Missing {
		p = j.see(p)
		p.Lower = 0
	}
	return p
}

// mood says whether an expression asks for what certainly holds, for what possibly does, for both in
// different parts, or for neither.
type mood uint8

const (
	certainly mood = 1 << iota
	possibly
)

// negated returns the mood of the opposite condition.
func (m mood) negated() mood { return m&certainly<<1 | m&possibly>>1 }

// moodAbove returns the mood of asking whether what a judge sees is above something.
func (j judge) moodAbove() mood {
	return map[Variant]mood{Lower: certainly, Upper: possibly}[Variant(j)]
}

// filter is a comparison without bool, with the series on its left.
type filter struct {
	bounds.Comparison
	left, right judge
}

// sides returns the operands of an operator with the series first, and whether they changed places for that.
func sides(e *parser.BinaryExpr) (series, other parser.Expr, flipped bool) {
	if isScalar(e.LHS) && !isScalar(e.RHS) {
		return e.RHS, e.LHS, true
	}
	return e.LHS, e.RHS, false
}

func comparisonOf(e *parser.BinaryExpr) (bounds.Comparison, bool) {
	comparison, compares := bounds.Comparisons[e.Op.String()]
	if _, _, flipped := sides(e); flipped {
		comparison = comparison.Flipped()
	}
	return comparison, compares
}

func (f filter) judged() bool { return f.left != judge(Plain) || f.right != judge(Plain) }

func (f filter) mood() mood {
	above := f.left.moodAbove() | f.right.moodAbove().negated()
	switch {
	case f.left == judge(Missing) || f.right == judge(Missing):
	case f.AsksAbove():
		return above
	case f.Flipped().AsksAbove():
		return above.negated()
	}
	return 0
}

// filterOperator returns what a filter does to a point. One that judges by a bound leaves both as they are, since the
// other need not pass.
func (e *evaluation) filterOperator(f filter) stepOperator {
	if !f.judged() {
		return atAnyStep(f.Filter)
	}
	strict := f.mood() == certainly
	return func(a, b bounds.Point, step int) bounds.Point {
		if f.left != judge(Missing) && f.right != judge(Missing) {
			a, b = f.InDoubt(a, b)
		}
		r := a.Needing(b)
		truly := min(r.Presence, f.Passes(f.left.foresee(a), f.right.foresee(b)))
		if truly == bounds.Possible {
			e.noteRuling(step)
		}
		if r.Presence = min(r.Presence, f.Passes(f.left.see(a), f.right.see(b))); strict && truly != bounds.Certain {
			r.Presence = bounds.Absent
		}
		return r
	}
}

// rank lowers the presence of a group's points at one instant to that of being in a top-k. It overwrites their values.
func (e *evaluation) rank(j judge, descending bool, k bounds.Point, at *across, step int, group vector) {
	column, most := at.points, []float64(nil)
	if at.hasUnseen(group) {
		most = make([]float64, len(column))
		for place, i := range at.series {
			most[place] = group[i].most(step)
		}
	}
	tie := func(a, b int) int { return group.tie(at.series[a], at.series[b]) }
	top := func(points []bounds.Point, see func(bounds.Point) bounds.Point) {
		for i := range points {
			if points[i].Presence == bounds.Absent || descending && j == judge(Plain) {
				continue
			}
			points[i] = see(points[i])
			if !descending {
				points[i] = bounds.Neg(points[i])
			}
		}
		bounds.TopAmong(k, points, most, tie)
	}
	for i := range column {
		if column[i].HasLost() {
			column[i] = column[i].Outer()
		}
	}
	var truly []bounds.Point
	if j != judge(Plain) && slices.ContainsFunc(column, func(p bounds.Point) bool { return p.Missing > 0 || !p.Settled() }) {
		truly = slices.Clone(column)
		top(truly, j.foresee)
	}
	top(column, j.see)
	for i, p := range truly {
		if p.Presence == bounds.Possible {
			column[i].Missing = p.Missing
			e.noteRuling(step)
		}
	}
}

// moodOf returns what the bounds that an expression names, and its comparisons, ask for together. The outermost
// filter that judges has the last word.
func (c *compiler) moodOf(e parser.Expr, s scope) (m mood) {
	if e = Unwrap(e); isScalar(e) {
		return 0
	}
	switch e := e.(type) {
	case *parser.BinaryExpr:
		series, other, _ := sides(e)
		if comparison, compares := comparisonOf(e); compares && !e.ReturnBool {
			f := filter{comparison, c.namedJudge(series), c.namedJudge(other)}
			if !s.inner {
				f.left = c.judgeOf(series, s, true)
			}
			if f.judged() {
				return f.mood()
			}
		}
		if e.Op == parser.LUNLESS {
			return c.moodOf(e.LHS, s) | c.moodOf(e.RHS, s).negated()
		}
	case *parser.AggregateExpr:
		s.inner = s.inner || e.Op != parser.TOPK && e.Op != parser.BOTTOMK
	case *parser.SubqueryExpr:
		s.inner = true
	case *parser.Call:
		s.inner = s.inner || e.Func.Name == "histogram_quantile"
		if e.Func.Name == "absent" || e.Func.Name == "absent_over_time" {
			if m := c.moodOf(e.Args[0], s.reduced()); m != 0 {
				return m.negated()
			}
			return c.namedJudge(e.Args[0]).moodAbove()
		}
	}
	for child := range parser.ChildrenIter(e) {
		if operand, ok := child.(parser.Expr); ok {
			m |= c.moodOf(operand, s)
		}
	}
	return m
}

// certainOnly drops the points that are only possibly in a result.
func (e *evaluation) certainOnly(v vector) (vector, error) {
	if len(v) == 0 {
		return v, nil
	}
	err := e.update(v, len(v[0].Points), nil, nil, func(p bounds.Point, step int) bounds.Point {
		if p.Presence == bounds.Certain {
			return p
		}
		e.noteRuling(step)
		return bounds.Point{}
	})
	return v.withoutAbsent(), err
}

// noteRuling notes that a late reading could change what was judged at a step of the present stretch.
func (e *evaluation) noteRuling(step int) { e.ruled.Add(e.stretch+step, e.stretch+step+1) }
