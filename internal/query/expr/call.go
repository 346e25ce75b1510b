package expr

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

// withScalars holds the functions of a point and of some scalars.
var withScalars = map[string]func(p, a, b bounds.Point) bounds.Point{
	"clamp":     bounds.Clamp,
	"clamp_min": func(p, least, _ bounds.Point) bounds.Point { return bounds.ClampMin(p, least) },
	"clamp_max": func(p, most, _ bounds.Point) bounds.Point { return bounds.ClampMax(p, most) },
	"round":     func(p, multiple, _ bounds.Point) bounds.Point { return bounds.Round(p, multiple) },
}

// functionNamed returns the function of some name, given what it makes of bounds that have lost nothing.
func functionNamed(name string, f func(p, a, b bounds.Point) bounds.Point) pointFunction {
	return pointFunction{bounds.Carrying(name, f), bounds.QuickFunctions[name]}
}

// wholeIfTied takes a figure for the nearest whole number if rounding cannot tell them apart.
var wholeIfTied = pointFunction{
	func(p, _, _ bounds.Point) bounds.Point {
		if whole := math.Round(p.Lower); bounds.Ties(p, bounds.Exactly(whole)) {
			return p.At(whole)
		}
		return p
	},
	func(v, least, most, _, _ float64) (_, _, _ float64) {
		if least < most && math.Ceil(least) <= most {
			v = math.NaN()
		}
		return v, least, most
	},
}

var withoutLosses = pointFunction{
	func(p, _, _ bounds.Point) bounds.Point { return p.WithoutLosses() },
	func(v, _, _, _, _ float64) (_, _, _ float64) { return v, v, v },
}

func (c *compiler) call(e *parser.Call, s scope) node {
	name, clock := e.Func.Name, c.scalar(setTimes)
	if f, ok := bounds.Functions[name]; ok {
		operand := clock // of the calendar's functions, if they have no other
		if len(e.Args) > 0 {
			operand = c.columns(e.Args[0], s)
		}
		if c.Ties && (name == "floor" || name == "ceil" || name == "sgn") {
			operand = c.filtering(operand, nil, wholeIfTied)
		}
		if c.holes == ignoreHoles && bounds.Jumps(name) {
			operand = c.filtering(operand, nil, withoutLosses)
		}
		return c.pointwise(operand, nil, functionNamed(name, func(p, _, _ bounds.Point) bounds.Point { return f(p) }))
	}
	if f, ok := withScalars[name]; ok {
		return c.pointwise(c.columns(e.Args[0], s), c.scalars(e.Args[1:], s), functionNamed(name, f))
	}
	if _, ok := bounds.WindowFunctionNamed(name); ok {
		return c.windowed(name, e.Args, s, nil)
	}
	switch name {
	case "time":
		return clock
	case "pi":
		return c.constant(math.Pi)
	case "vector":
		return c.node(e.Args[0], s)
	case "scalar":
		return c.whole(c.node(e.Args[0], s.reduced()), labels.EmptyLabels(), bounds.Scalar)
	case "sort", "sort_desc":
		judge := c.judgeOf(e.Args[0], s, true)
		c.ordered = c.ordered || !s.inner
		return c.columns(e.Args[0], s).then(func(v vector) (vector, error) { return v.sorted(name != "sort", judge), nil })
	case "absent", "absent_over_time":
		return c.absent(Unwrap(e.Args[0]), s.reduced())
	case "label_replace", "label_join":
		return c.relabel(e, s)
	case labelByValue.Name:
		return c.labelledByValue(e, s)
	case "histogram_quantile":
		return c.histogramQuantile(e, s)
	case "timestamp":
		return c.timestamp(e.Args[0], clock, s)
	}
	return c.fail(unsupported("the function "+name, "it is for native histograms or other kinds of data that are not stored"))
}

// whole is the node of a function that makes one series of all its operand's, even if there are none.
func (c *compiler) whole(operand node, set labels.Labels, f bounds.Aggregation) node {
	return func(at Instants) (vector, error) {
		v, err := operand(at)
		if err != nil {
			return nil, err
		}
		v, err = c.reduce([]vector{v}, at.Count, func(_ int, points []bounds.Point, crowds []bounds.Crowd) bounds.Point {
			return f.Among("", points, crowds)
		})
		if err == nil {
			v[0].Labels = set
		}
		return v, err
	}
}

// absent is also absent_over_time. A selector's sources are counted by the scan.
func (c *compiler) absent(operand parser.Expr, s scope) node {
	set := absentLabels(operand)
	if operand.Type() == parser.ValueTypeMatrix {
		operand = &parser.Call{Func: parser.Functions["count_over_time"], Args: parser.Expressions{operand}}
	}
	counted := c.node(&parser.AggregateExpr{Op: parser.COUNT, Expr: operand}, s)
	return c.whole(counted, set, func(points []bounds.Point) bounds.Point {
		return bounds.Exactly(1).Unless(bounds.Any(points))
	})
}

// absentLabels returns the labels that a selector fixes, by having one matcher on each that is an equality.
func absentLabels(e parser.Expr) labels.Labels {
	if ranged, ok := e.(*parser.MatrixSelector); ok {
		e = ranged.VectorSelector
	}
	b, seen := labels.NewBuilder(labels.EmptyLabels()), map[string]bool{NameLabel: true, VariantLabel: true}
	if selector, ok := e.(*parser.VectorSelector); ok {
		for _, m := range selector.LabelMatchers {
			if b.Del(m.Name); m.Type == labels.MatchEqual && !seen[m.Name] {
				b.Set(m.Name, m.Value)
				seen[m.Name] = true
			}
		}
	}
	return b.Labels()
}
