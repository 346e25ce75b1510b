package expr

import (
	"math"
	"slices"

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
	// AlertLine is PossibleLine with NaN for every uncertain value, since the asker may be recording the values.
	AlertLine Line = "alert"
)

// Lines lists the lines that an address can choose.
var Lines = []Line{CertainLine, PossibleLine, ObservedLine}

// drawsLines tells whether the request has a line that applies to its expression.
func (e *evaluation) drawsLines() bool {
	return e.Line != "" && !slices.ContainsFunc(parser.ExtractSelectors(e.Expr), choosesVariants)
}

// drawLines replaces each uncertain point of a result by one figure, or drops it, and warns of that.
func (e *evaluation) drawLines(result *Result) {
	if e.Line == ObservedLine {
		e.drawObserved(result)
		return
	}
	where := uncertaintyOf(result)
	if where.uncertain == 0 {
		return
	}
	meaning := e.keepPassing(result.Series)
	result.Series = vector(result.Series).withoutAbsent()
	e.Warn("%d of %d points are incomplete, in %d series, from %s to %s: %s",
		where.uncertain, where.points, where.series, result.At.text(where.first), result.At.text(where.last), meaning)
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
	least, shown := bounds.Possible, map[Variant]bool{}
	e.markPassing(v, e.Expr)
	meaning = "all that may be in the result are kept"
	if e.Line == CertainLine {
		least, meaning = bounds.Certain, "only those that are certainly in the result are kept"
	}
	for _, s := range v {
		shown[s.passing] = shown[s.passing] || !s.Exact()
		for i, p := range s.Points {
			switch {
			case p.Settled():
			case p.Presence < least:
				s.Points[i] = bounds.Point{}
			case s.passing == Lower || p.Known():
				s.Points[i] = bounds.Exactly(p.Outer().Lower)
			case s.passing == Upper:
				s.Points[i] = bounds.Exactly(p.Outer().Upper)
			default:
				s.Points[i] = bounds.Exactly(math.NaN())
			}
		}
	}
	switch {
	case shown[Lower] && shown[Upper]:
		meaning += ", each at the bound by which it passes"
	case shown[Lower]:
		meaning += ", at their lower bound"
	case shown[Upper]:
		meaning += ", at their upper bound"
	}
	if shown[Plain] {
		meaning += ", and an unknown value is NaN"
	}
	return meaning
}

// markPassing gives the series of an expression the bound by which they have passed its last threshold, or Plain if their
// values are not those that passed one.
func (e *evaluation) markPassing(v vector, of parser.Expr) {
	bound := Plain
	if binary, is := valuesOf(of).(*parser.BinaryExpr); is {
		c, compares := comparisonOf(binary)
		switch {
		case binary.Op == parser.LOR: // which has marked both its sides
			return
		case e.Line == AlertLine || !compares || binary.ReturnBool || c.AsksAbove() == c.Flipped().AsksAbove():
		case c.AsksAbove() == (e.Line == CertainLine):
			bound = Lower
		default:
			bound = Upper
		}
	}
	for i := range v {
		v[i].passing = bound
	}
}

// passAlso is for a series that takes on the points of another.
func (s *Series) passAlso(other Series) {
	if other.passing != s.passing {
		s.passing = Plain
	}
}

// valuesOf returns the innermost part of an expression whose values come out of it unchanged, or a threshold on the way.
func valuesOf(e parser.Expr) parser.Expr {
	switch e := Unwrap(e).(type) {
	case *parser.BinaryExpr:
		if series, _, _ := sides(e); e.Op == parser.LAND || e.Op == parser.LUNLESS || e.Op == parser.NEQ && !e.ReturnBool {
			return valuesOf(series)
		}
	case *parser.AggregateExpr:
		if slices.Contains([]parser.ItemType{parser.TOPK, parser.BOTTOMK, parser.MIN, parser.MAX}, e.Op) {
			return valuesOf(e.Expr)
		}
	case *parser.Call:
		if slices.Contains([]string{"sort", "sort_desc", "label_replace", "label_join"}, e.Func.Name) {
			return valuesOf(e.Args[0])
		}
	}
	return Unwrap(e)
}
