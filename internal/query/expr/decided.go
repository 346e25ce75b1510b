package expr

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
)

// Decided reports whether no missing reading can change which points there are.
func (r *Result) Decided() bool {
	return !r.ruled && !slices.ContainsFunc(r.Series, func(s Series) bool { return s.hasPossible() })
}

// hasCondition reports whether any part of an expression compares values, or asks which series there are.
func hasCondition(e parser.Expr) (has bool) {
	parser.Inspect(e, func(node parser.Node, _ []parser.Node) error {
		switch node := node.(type) {
		case *parser.BinaryExpr:
			has = has || node.Op.IsComparisonOperator() || node.Op == parser.LAND || node.Op == parser.LUNLESS
		case *parser.Call:
			has = has || node.Func.Name == "absent" || node.Func.Name == "absent_over_time"
		}
		return nil
	})
	return has
}

// Chooses reports whether an expression asks which series pass, and not only what their values are.
func Chooses(e parser.Expr) bool {
	switch e := Unwrap(e).(type) {
	case *parser.BinaryExpr:
		if e.Op == parser.LOR {
			return Chooses(e.LHS) && Chooses(e.RHS)
		}
		return e.Op.IsSetOperator() || e.Op.IsComparisonOperator() && !e.ReturnBool
	case *parser.AggregateExpr:
		return e.Op == parser.TOPK || e.Op == parser.BOTTOMK
	case *parser.Call:
		switch e.Func.Name {
		case "absent", "absent_over_time":
			return true
		case "sort", "sort_desc", "label_replace", "label_join":
			return Chooses(e.Args[0])
		}
	}
	return false
}
