package expr

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

// This file gives each series as one line, for rules and panels that know nothing of bounds.

// Line says what stands for an uncertain point.
type Line string

// The lines.
const (
	// CertainLine keeps the points that are certainly in the result, and PossibleLine those that may be.
	CertainLine  Line = "certain"
	PossibleLine Line = "possible"
	// ObservedLine has what the stored readings alone give.
	ObservedLine Line = "observed"
)

// Lines lists them all.
var Lines = []Line{CertainLine, PossibleLine, ObservedLine}

// drawLines replaces each uncertain point of a result by one figure, or drops it, and warns of that.
func (e *evaluation) drawLines(result *Result) error {
	where := uncertaintyOf(result)
	if where.uncertain == 0 {
		return nil
	}
	var meaning string
	if e.Line == ObservedLine {
		meaning = "they show what the stored readings alone give, which may be too low or too high"
		if err := e.observe(result); err != nil {
			return err
		}
	} else {
		meaning = e.keepPassing(result.Series)
	}
	result.Series = vector(result.Series).withoutAbsent()
	when := func(step int) string { return time.UnixMilli(result.At.At(step)).UTC().Format(time.RFC3339) }
	e.Warn("%d of %d points are incomplete, in %d series, from %s to %s: %s",
		where.uncertain, where.points, where.series, when(where.first), when(where.last), meaning)
	return nil
}

// uncertainty counts the points of a result, and says where the uncertain ones lie.
type uncertainty struct{ points, uncertain, series, first, last int }

func uncertaintyOf(result *Result) uncertainty {
	u := uncertainty{first: result.At.Count}
	for _, s := range result.Series {
		before := u.uncertain
		for step, p := range s.Points {
			if p.Presence != bounds.Absent {
				u.points++
			}
			if !p.Settled() {
				u.uncertain, u.first, u.last = u.uncertain+1, min(u.first, step), max(u.last, step)
			}
		}
		if u.uncertain > before {
			u.series++
		}
	}
	return u
}

// keepPassing draws a certain or a possible line, and returns what has become of the uncertain points.
func (e *evaluation) keepPassing(v vector) (meaning string) {
	least, shown := bounds.Possible, passingBound(e.Expr, e.Line)
	meaning = "all that may be in the result are kept"
	if e.Line == CertainLine {
		least, meaning = bounds.Certain, "only those that are certainly in the result are kept"
	}
	for _, s := range v {
		for i, p := range s.Points {
			switch {
			case p.Settled():
			case p.Presence < least:
				s.Points[i] = bounds.Point{}
			case shown == Lower || p.Known():
				s.Points[i] = bounds.Exactly(p.Outer().Lower)
			case shown == Upper:
				s.Points[i] = bounds.Exactly(p.Outer().Upper)
			default:
				s.Points[i] = bounds.Exactly(math.NaN())
			}
		}
	}
	if shown == Plain {
		return meaning + ", and an unknown value is NaN"
	}
	return meaning + ", at their " + string(shown) + " bound"
}

// passingBound returns the bound by which a point passes the outermost threshold of an expression, or Plain if
// there is none.
func passingBound(e parser.Expr, line Line) (bound Variant) {
	parser.Inspect(e, func(node parser.Node, _ []parser.Node) error {
		binary, ok := node.(*parser.BinaryExpr)
		if !ok || binary.ReturnBool || bound != Plain {
			return nil
		}
		if c, compares := comparisonOf(binary); compares && c.AsksAbove() != c.Flipped().AsksAbove() {
			bound = Upper
			if c.AsksAbove() == (line == CertainLine) {
				bound = Lower
			}
		}
		return nil
	})
	return bound
}

// observe evaluates the expression again as if no reading were missing, and takes the uncertain points from that.
func (e *evaluation) observe(result *Result) error {
	p, err := e.compile(ignoreHoles)
	if err != nil {
		return err
	}
	stored, err := e.runAt(p, result.At)
	if err != nil {
		return err
	}
	if err := e.listAlso(result, stored); err != nil {
		return err
	}
	groups, index := everyLabel.split(stored)
	for _, s := range slices.DeleteFunc(slices.Clone(result.Series), Series.Exact) {
		group, found := index[string(everyLabel.key(nil, s.Labels))]
		for i, p := range s.Points {
			if p.Settled() {
				continue
			}
			s.Points[i] = bounds.Point{}
			if found && groups[group][0].Points[i].Presence != bounds.Absent {
				s.Points[i] = bounds.Exactly(groups[group][0].Points[i].Value())
			}
		}
	}
	return nil
}
