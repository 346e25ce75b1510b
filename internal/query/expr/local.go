package expr

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/internal/query/points"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file finds the parts of an expression that stay within a machine: their result is the same whether they are evaluated for
// all machines at once, or for some at a time. That holds while every operator keeps apart the series that differ in a label which
// tells machines apart. An unseen series has that label too.

// marks is a set of the labels that can tell machines apart.
type marks uint8

const (
	machineMark marks = 1 << iota
	instanceMark
	siteMark
)

// within returns the marks that are among some labels.
func (m marks) within(names points.Names) marks {
	for i, name := range [...]string{catalog.MachineLabel, catalog.InstanceLabel, catalog.SiteLabel} {
		if !names.Has(name) {
			m &^= 1 << i
		}
	}
	return m
}

func (m marks) without(names ...string) marks { return m.within(points.Only(names...).Others()) }

func (m marks) tellMachinesApart() bool { return m&(machineMark|instanceMark) != 0 }

// apart returns the labels that the inventory must show to tell machines apart. A machine's name always does.
func (m marks) apart() []string {
	switch {
	case m&machineMark != 0:
		return nil
	case m&siteMark != 0:
		return []string{catalog.SiteLabel, catalog.InstanceLabel}
	}
	return []string{catalog.InstanceLabel}
}

// marksOf returns the labels that every operator of a part goes by, and leaves as they are. There are none if a replica cannot
// evaluate the part for another reason.
func (c *compiler) marksOf(e parser.Expr, s scope) marks {
	e = Unwrap(e)
	m, known := c.marks[e]
	if !known {
		m = c.findMarks(e, s)
		c.marks[e] = m
	}
	return m
}

func (c *compiler) findMarks(e parser.Expr, s scope) marks {
	if isScalar(e) {
		return 0
	}
	p := c.pushDown(e)
	if p != nil {
		return c.marksOfLeaf(p, s)
	}
	switch e := e.(type) {
	case *parser.MatrixSelector:
		return c.marksOfSeries(c.planRange(e))
	case *parser.SubqueryExpr:
		if namesResolution(e) {
			return c.marksOf(e.Expr, s)
		}
	case *parser.UnaryExpr:
		return c.marksOf(e.Expr, s)
	case *parser.BinaryExpr:
		return c.marksOfBinary(e, s)
	case *parser.AggregateExpr:
		if bounds.Aggregator(e.Op.String()).Exists() && (e.Param == nil || isConstant(e.Param)) && !c.hasIdleTargets(e, s) {
			return c.marksOf(e.Expr, s).within(newGrouping(e.Grouping, e.Without).set())
		}
	case *parser.Call:
		return c.marksOfCall(e, s)
	}
	return 0
}

// marksOfLeaf leaves to a native question whatever that does better than to give each source's points.
func (c *compiler) marksOfLeaf(p *plan, s scope) marks {
	switch {
	case p.across == "" && (!p.isNative() || p.function() != "" && c.hasFewReadings(p, s)):
		return c.marksOfSeries(p)
	case p.isNative() || p.over != "" && len(c.changingLabels(p, anyTime)) > 0:
		return 0
	}
	return c.marksOfSeries(p).within(newGrouping(p.grouping, p.without).set())
}

func (c *compiler) marksOfSeries(p *plan) marks {
	if c.instancesRepeat || len(p.targets) == 0 {
		return machineMark | siteMark
	}
	return machineMark | instanceMark | siteMark
}

// longestDecoded is the most time for each point of a stream whose readings the replicas decode. Beyond that a native question
// is quicker, though all its cells travel.
const longestDecoded = int64(10 * wire.Minute)

// hasFewReadings tells whether the streams of a plan have few for each point. It does not go by their periods: the replicas'
// bounds can be narrower than a native question's, and a new machine must not widen an answer.
func (c *compiler) hasFewReadings(p *plan, s scope) bool {
	at, _ := s.when(c.At)
	from, to := p.span(p.of(at))
	return from >= 0 && to-from <= longestDecoded*int64(at.Count)
}

// hasIdleTargets tells whether an aggregation is a mean of streams beside targets that begin later. Only the asked node knows that;
// see [compiler.readsOnlyStreams].
func (c *compiler) hasIdleTargets(e *parser.AggregateExpr, s scope) bool {
	selector := windowedSelector(e.Expr)
	if e.Op != parser.AVG || selector == nil {
		return false
	}
	p := c.planRange(selector)
	return p.hasSeries() && c.readsOnlyStreams(p, s)
}

func (c *compiler) marksOfBinary(e *parser.BinaryExpr, s scope) marks {
	series, other, _ := sides(e)
	_, compares := comparisonOf(e)
	switch {
	case compares && !e.ReturnBool && (c.isJudged(series) || c.isJudged(other)):
		return 0
	case !isScalar(other):
		both := c.marksOf(series, s) & c.marksOf(other, s)
		return both.within(joiningBy(e.VectorMatching).set()).without(e.VectorMatching.Include...)
	case isConstant(other):
		return c.marksOf(series, s)
	}
	return 0
}

// isJudged tells whether a filter or a top-k may go by one variant of an operand. The asked node notes such rulings.
func (c *compiler) isJudged(operand parser.Expr) bool {
	return c.Bound != Plain || c.namedJudge(operand) != judge(Plain)
}

func (c *compiler) marksOfCall(e *parser.Call, s scope) (m marks) {
	name := e.Func.Name
	_, windowed := bounds.WindowFunctionNamed(name)
	takesEachSeries := windowed && name != bounds.LastTime || bounds.Functions[name] != nil || withScalars[name] != nil
	if !takesEachSeries && name != "histogram_quantile" && name != "timestamp" && labelSet(e) == "" || e.Func == labelByValue {
		return 0
	}
	for _, argument := range e.Args {
		switch {
		case argument.Type() == parser.ValueTypeString:
		case !isScalar(argument):
			m = c.marksOf(argument, s)
		case !isConstant(argument):
			return 0
		}
	}
	return m.without(labelSet(e))
}

// isConstant tells whether a scalar depends on its instant alone.
func isConstant(e parser.Expr) bool {
	switch e := Unwrap(e).(type) {
	case *parser.NumberLiteral:
		return true
	case *parser.UnaryExpr:
		return isConstant(e.Expr)
	case *parser.BinaryExpr:
		return (!e.Op.IsComparisonOperator() || e.ReturnBool) && isConstant(e.LHS) && isConstant(e.RHS)
	case *parser.Call:
		return e.Func.Name == "time" || e.Func.Name == "pi"
	}
	return false
}

// windowedSelector returns the range selector of which an expression is a function, or nil.
func windowedSelector(e parser.Expr) *parser.MatrixSelector {
	call, isCall := Unwrap(e).(*parser.Call)
	if !isCall {
		return nil
	}
	_, windowed := bounds.WindowFunctionNamed(call.Func.Name)
	i := slices.IndexFunc(call.Args, func(e parser.Expr) bool { return !isScalar(e) })
	if !windowed || i < 0 {
		return nil
	}
	selector, _ := Unwrap(call.Args[i]).(*parser.MatrixSelector)
	return selector
}
