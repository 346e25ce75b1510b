package expr

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

// This file has the line of the stored readings alone. The expression is evaluated once, as if nothing were missing, and
// its leaves note the steps at which something is.

// drawObserved gives each point one figure, and warns of the incomplete steps.
func (e *evaluation) drawObserved(result *Result) {
	for _, s := range result.Series {
		for step, p := range s.eachOdd {
			if !p.IsSure() && !p.Settled() {
				s.put(step, bounds.Exactly(p.Value()))
			}
		}
	}
	var steps []int
	for i := range result.At.Count {
		if e.incomplete.HasAny(i, i+1) {
			steps = append(steps, i)
		}
	}
	const meaning = "they show what the stored readings alone give, which may be too low or too high"
	switch {
	case len(steps) == 0:
	case e.holesUnreported:
		e.Warn("until every node is upgraded, it is not known which points are incomplete: %s", meaning)
	default:
		e.Warn("points are incomplete at %d of %d steps, from %s to %s: %s",
			len(steps), result.At.Count, result.At.text(steps[0]), result.At.text(steps[len(steps)-1]), meaning)
	}
}

// reportsHoles tells whether the replicas are to report the holes of a leaf. If they cannot, every step counts as incomplete.
func (e *evaluation) reportsHoles() bool {
	if e.lacking != nil && e.team == nil && e.Inventory.Current().Features < placement.DatedFeatures {
		e.holesUnreported = true
		e.lacking.Add(0, len(e.lacking))
	}
	return e.lacking != nil && !e.holesUnreported
}

// seesTies tells whether an operator needs to know what its operands have lost to rounding, given whether the operator
// above it does. Without holes, only [bounds.Ties] needs that. Every other ruling goes by the values that are shown.
func seesTies(e parser.Expr, above bool) bool {
	switch e := e.(type) {
	case *parser.BinaryExpr:
		return e.Op.IsComparisonOperator() || above && e.Op != parser.MOD
	case *parser.AggregateExpr:
		return above && e.Op != parser.TOPK && e.Op != parser.BOTTOMK
	case *parser.Call:
		return slices.Contains([]string{"floor", "ceil", "sgn", "changes", "resets"}, e.Func.Name) || above && !bounds.Jumps(e.Func.Name)
	}
	return above
}

// dropLosses lets the operators above go by the values that are shown.
func (e *evaluation) dropLosses(v vector, steps int) error {
	return e.each(len(v), steps/8+1, func(i int) {
		if v[i].column != nil {
			v[i].column.DropLosses()
		}
		bounds.DropLosses(v[i].Points)
	})
}

// byShownValues returns a comparison that allows for no rounding. A filter's result keeps its losses, for a comparison above.
func byShownValues(compare stepOperator, returnsBool bool) stepOperator {
	return func(a, b bounds.Point, step int) bounds.Point {
		if !a.HasLost() && !b.HasLost() {
			return compare(a, b, step)
		}
		ruled := compare(a.WithoutLosses(), b.WithoutLosses(), step)
		if returnsBool {
			return ruled
		}
		a.Presence = ruled.Presence
		return a
	}
}
