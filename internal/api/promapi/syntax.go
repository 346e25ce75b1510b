package promapi

import (
	"net/http"
	"strconv"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/wire"
)

// Laying a query out takes time in proportion to its length and to the square of its depth.
const (
	maxShownBytes = 64 << 10
	maxShownDepth = 100
)

// showing returns an endpoint that parses a query, and gives it back in another form.
func showing(show func(parser.Expr) any) endpoint {
	return taking(func(r *http.Request) (reply, error) {
		const copies = 16 // of the text, with its escapes
		text := r.Form.Get("query")
		if len(text) > maxShownBytes {
			return reply{}, wire.TooLargef("the query is over %d bytes: send its parts one by one", maxShownBytes)
		}
		tree, err := expr.Parse(r.Context(), text)
		if err != nil {
			return reply{}, err
		}
		if depth(tree) > maxShownDepth {
			return reply{}, wire.Invalidf("the query is nested over %d deep: send its parts one by one", maxShownDepth)
		}
		err = memory.Grow(r.Context(), copies*int64(len(text)))
		if err != nil {
			return reply{}, err
		}
		return reply{data: plain{show(tree)}}, nil
	}, "query")
}

func depth(node parser.Node) (levels int) {
	for child := range parser.ChildrenIter(node) {
		levels = max(levels, depth(child))
	}
	return levels + 1
}

func formatted(tree parser.Expr) any { return tree.Pretty(0) }

type object = map[string]any

// syntaxTree gives an expression in the form that Prometheus's query editor reads.
func syntaxTree(tree parser.Expr) any {
	switch e := tree.(type) {
	case *parser.NumberLiteral:
		return object{"type": "numberLiteral", "val": strconv.FormatFloat(e.Val, 'f', -1, 64)}
	case *parser.StringLiteral:
		return object{"type": "stringLiteral", "val": e.Val}
	case *parser.ParenExpr:
		return object{"type": "parenExpr", "expr": syntaxTree(e.Expr)}
	case *parser.UnaryExpr:
		return object{"type": "unaryExpr", "op": e.Op.String(), "expr": syntaxTree(e.Expr)}
	case *parser.VectorSelector:
		return selectorTree("vectorSelector", e)
	case *parser.MatrixSelector:
		selector, _ := e.VectorSelector.(*parser.VectorSelector)
		all := selectorTree("matrixSelector", selector)
		all["range"] = e.Range.Milliseconds()
		return all
	case *parser.SubqueryExpr:
		return object{
			"type": "subquery", "expr": syntaxTree(e.Expr), "range": e.Range.Milliseconds(), "step": e.Step.Milliseconds(),
			"offset": e.OriginalOffset.Milliseconds(), "timestamp": e.Timestamp, "startOrEnd": rangeEnds[e.StartOrEnd],
		}
	case *parser.Call:
		function := object{"name": e.Func.Name, "argTypes": e.Func.ArgTypes, "variadic": e.Func.Variadic, "returnType": e.Func.ReturnType}
		arguments := make([]any, len(e.Args))
		for i, argument := range e.Args {
			arguments[i] = syntaxTree(argument)
		}
		return object{"type": "call", "func": function, "args": arguments}
	case *parser.AggregateExpr:
		return object{
			"type": "aggregation", "op": e.Op.String(), "expr": syntaxTree(e.Expr), "param": syntaxTree(e.Param),
			"grouping": neverNull(e.Grouping), "without": e.Without,
		}
	case *parser.BinaryExpr:
		all := object{"type": "binaryExpr", "op": e.Op.String(), "lhs": syntaxTree(e.LHS), "rhs": syntaxTree(e.RHS), "bool": e.ReturnBool, "matching": nil}
		m := e.VectorMatching
		if m != nil {
			all["matching"] = object{"card": m.Card.String(), "on": m.On, "labels": neverNull(m.MatchingLabels), "include": neverNull(m.Include)}
		}
		return all
	}
	return nil
}

var rangeEnds = map[parser.ItemType]any{parser.START: "start", parser.END: "end"}

func selectorTree(kind string, s *parser.VectorSelector) object {
	matchers := make([]object, len(s.LabelMatchers))
	for i, m := range s.LabelMatchers {
		matchers[i] = object{"type": m.Type.String(), "name": m.Name, "value": m.Value}
	}
	return object{
		"type": kind, "name": s.Name, "matchers": matchers,
		"offset": s.OriginalOffset.Milliseconds(), "timestamp": s.Timestamp, "startOrEnd": rangeEnds[s.StartOrEnd],
	}
}

func neverNull(names []string) []string { return append([]string{}, names...) }
