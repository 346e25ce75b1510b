package expr

import (
	"fmt"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

// timestamp gives the time of the reading that a selector's series stands at. Any other series has the time of its instant.
func (c *compiler) timestamp(operand parser.Expr, clock node, s scope) node {
	selector, isSelector := Unwrap(operand).(*parser.VectorSelector)
	if !isSelector {
		return c.pointwise(c.node(operand, s), []node{clock}, pointFunction{single: func(p, now, _ bounds.Point) bounds.Point { return p.At(now.Lower) }})
	}
	if c.Inventory.Current().Features < placement.DatedFeatures {
		return c.fail(unsupported("during an upgrade, the function timestamp of a selector", "ask again once every node is upgraded"))
	}
	window := c.Lookback
	if window == 0 { // a reading may lie anywhere in its slot, and count until its hold has passed
		c.fail(c.eachSource(c.selector(selector.LabelMatchers).Selector, func(source *catalog.Source) {
			window = max(window, source.Period+Interval(source))
		}))
		c.assumed = append(c.assumed, fmt.Sprint(window))
	}
	latest := &parser.Call{Func: parser.Functions[bounds.LastTime], Args: parser.Expressions{
		&parser.MatrixSelector{VectorSelector: selector, Range: time.Duration(max(window, 1)) * time.Millisecond},
	}}
	return c.node(&parser.BinaryExpr{Op: parser.LAND, LHS: latest, RHS: selector, VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany}}, s)
}
