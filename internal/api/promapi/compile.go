package promapi

import (
	"cmp"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/wire"
)

// overs maps PromQL's functions to the native reductions of a source's readings.
var overs = map[string]string{
	"avg_over_time": "avg", "sum_over_time": "sum", "count_over_time": "count",
	"min_over_time": "min", "max_over_time": "max", "last_over_time": "last",
}

// acrosses lists the aggregations that are native reductions of a group, under the same names.
var acrosses = []string{"sum", "avg", "count", "min", "max"}

// plan is an expression in the one shape that has bounds: arithmetic with constants, on an optional
// aggregation and a reduction over a window, in either order, of a selector.
type plan struct {
	selector
	offset int64
	window int64
	// over reduces each source's readings before the aggregation, and then reduces the level after it.
	// Both are empty for a range selector, which stands for the readings themselves.
	over, then string
	// across is empty if each source is a series of its own.
	across   string
	grouping []string
	without  bool
	// steps is the arithmetic, innermost first. Each step keeps or reverses the order of its inputs.
	steps []func(float64) float64
}

func unsupported(what, remedy string) error {
	return wire.Errorf(http.StatusUnprocessableEntity, wire.CodeInvalid, "%s is not supported: %s", what, remedy)
}

const shape = "Lacuna answers what it can give bounds for, such as sum by (site) (avg_over_time(load[1h])) / 100"

func unwrap(e parser.Expr) parser.Expr {
	for {
		paren, ok := e.(*parser.ParenExpr)
		if !ok {
			return e
		}
		e = paren.Expr
	}
}

// noLookback is the lookback of a request that names none.
const noLookback = 0

// compile plans an expression whose type is a vector or a matrix. A bare selector is each source's
// level or, with a lookback, its last reading in that.
func compile(e parser.Expr, lookback int64) (*plan, error) {
	switch e := unwrap(e).(type) {
	case *parser.VectorSelector:
		if lookback != noLookback {
			return compileSelector(e, "last", lookback)
		}
		p, err := compileSelector(e, "", 1)
		if err == nil {
			p.then = "last"
		}
		return p, err
	case *parser.MatrixSelector:
		if e.RangeExpr != nil {
			return nil, unsupported("arithmetic in a range", "write a plain duration, such as [90m]")
		}
		return compileSelector(e.VectorSelector.(*parser.VectorSelector), "", e.Range.Milliseconds())
	case *parser.Call:
		if len(e.Args) > 0 {
			if sub, ok := unwrap(e.Args[len(e.Args)-1]).(*parser.SubqueryExpr); ok {
				return compileSubquery(e, sub)
			}
		}
		over, ok := overs[e.Func.Name]
		if !ok {
			return nil, unsupported("the function "+e.Func.Name, "use avg_, sum_, count_, min_, max_ or last_over_time")
		}
		p, err := compile(e.Args[0], lookback)
		if err == nil {
			p.over = over
		}
		return p, err
	case *parser.AggregateExpr:
		return compileAggregation(e, lookback)
	case *parser.UnaryExpr:
		p, err := compile(e.Expr, lookback)
		if err == nil && e.Op == parser.SUB {
			p.steps = append(p.steps, func(v float64) float64 { return -v })
		}
		return p, err
	case *parser.BinaryExpr:
		return compileArithmetic(e, lookback)
	case *parser.SubqueryExpr:
		return nil, unsupported("a subquery by itself", levelShape)
	default:
		return nil, unsupported("a "+parser.DocumentedType(e.Type())+" expression", shape)
	}
}

func compileSelector(e *parser.VectorSelector, over string, window int64) (*plan, error) {
	switch {
	case e.Timestamp != nil || e.StartOrEnd != 0:
		return nil, unsupported("the @ modifier", "use offset, or an instant query at that time")
	case e.Anchored || e.Smoothed:
		return nil, unsupported("an anchored or smoothed selector", "it would carry values across holes; leave the modifier out")
	case e.OriginalOffsetExpr != nil:
		return nil, unsupported("arithmetic in an offset", "write a plain duration, such as offset 90m")
	case window < 1:
		return nil, wire.Invalidf("the range is shorter than 1ms: widen it")
	}
	s := newSelector(e.LabelMatchers)
	if s.metric() == "" {
		return nil, unsupported("a selector that does not name exactly one metric", `write it as load{site="ayr"}`)
	}
	return &plan{selector: s, offset: e.OriginalOffset.Milliseconds(), over: over, window: window}, nil
}

func compileAggregation(e *parser.AggregateExpr, lookback int64) (*plan, error) {
	name := e.Op.String()
	if !slices.Contains(acrosses, name) {
		return nil, unsupported("the aggregation "+name, "use one of "+strings.Join(acrosses, ", "))
	}
	p, err := compile(e.Expr, lookback)
	switch {
	case err != nil:
		return nil, err
	case p.across != "":
		return nil, unsupported(fmt.Sprintf("a nested aggregation (%s of %s)", name, p.across), "aggregate once")
	case p.then != "" && !p.isBare():
		return nil, unsupported(name+" around a subquery", levelShape)
	case len(p.steps) > 0:
		return nil, unsupported("arithmetic inside "+name, "move it outside, as in sum(load) * 100")
	case e.Without && slices.Contains(e.Grouping, variantLabel):
		return nil, unsupported("aggregating without "+variantLabel,
			"it would mix bounds with values; select a part with a matcher")
	}
	p.across, p.without = name, e.Without
	p.grouping = slices.Compact(slices.Sorted(slices.Values(e.Grouping)))
	return p, nil
}

func compileArithmetic(e *parser.BinaryExpr, lookback int64) (*plan, error) {
	name := "the operator " + e.Op.String()
	series, number, flipped := e.LHS, e.RHS, e.LHS.Type() == parser.ValueTypeScalar
	if flipped {
		series, number = number, series
	}
	switch {
	case number.Type() != parser.ValueTypeScalar:
		return nil, unsupported(name+" between two series", "ask for each in a query of its own")
	case !slices.Contains([]parser.ItemType{parser.ADD, parser.SUB, parser.MUL, parser.DIV}, e.Op):
		return nil, unsupported(name+" on a series", "use +, -, * or / with a constant")
	case e.Op == parser.DIV && flipped:
		return nil, unsupported("dividing by a series", "divide the series by a constant")
	}
	c, err := constant(number)
	if err != nil {
		return nil, err
	}
	if math.IsNaN(c) || math.IsInf(c, 0) || c == 0 && (e.Op == parser.MUL || e.Op == parser.DIV) {
		return nil, unsupported(fmt.Sprintf("%s with %v", name, c), "it leaves no bounds; use another constant")
	}
	p, err := compile(series, lookback)
	if err != nil {
		return nil, err
	}
	op := operators[e.Op]
	step := func(v float64) float64 { return op(v, c) }
	if flipped {
		step = func(v float64) float64 { return op(c, v) }
	}
	p.steps = append(p.steps, step)
	return p, nil
}

var operators = map[parser.ItemType]func(a, b float64) float64{
	parser.ADD: func(a, b float64) float64 { return a + b },
	parser.SUB: func(a, b float64) float64 { return a - b },
	parser.MUL: func(a, b float64) float64 { return a * b },
	parser.DIV: func(a, b float64) float64 { return a / b },
	parser.MOD: math.Mod,
	parser.POW: math.Pow,
}

// constant evaluates an expression whose type is a scalar.
func constant(e parser.Expr) (float64, error) {
	switch e := unwrap(e).(type) {
	case *parser.NumberLiteral:
		return e.Val, nil
	case *parser.UnaryExpr:
		v, err := constant(e.Expr)
		if e.Op == parser.SUB {
			v = -v
		}
		return v, err
	case *parser.BinaryExpr:
		op, ok := operators[e.Op]
		if !ok {
			return 0, unsupported("the operator "+e.Op.String(), "use +, -, *, /, % or ^ between numbers")
		}
		a, errA := constant(e.LHS)
		b, errB := constant(e.RHS)
		return op(a, b), cmp.Or(errA, errB)
	case *parser.Call:
		return 0, unsupported("the function "+e.Func.Name, "write a number")
	default:
		return 0, unsupported("this scalar expression", "write a number")
	}
}

// value applies the plan's arithmetic.
func (p *plan) value(v float64) float64 {
	for _, step := range p.steps {
		v = step(v)
	}
	return v
}

func (p *plan) isRangeSelector() bool { return p.over == "" && p.then == "" }

// keepsName reports whether results carry the metric's name, as they would in Prometheus.
func (p *plan) keepsName() bool {
	named := p.across == "" || !p.without && slices.Contains(p.grouping, nameLabel)
	return named && len(p.steps) == 0 && (p.over == "last" || p.isBare() || p.isRangeSelector())
}
