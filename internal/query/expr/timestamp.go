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
		return c.pointwise(c.columns(operand, s), []node{clock}, pointFunction{single: func(p, now, _ bounds.Point) bounds.Point { return p.At(now.Lower) }})
	}
	own := c.selector(selector.LabelMatchers)
	if c.team == nil {
		own.stands = c.longestStand(own.Selector)
	}
	latest := &parser.Call{Func: parser.Functions[bounds.LastTime], Args: parser.Expressions{
		&parser.MatrixSelector{VectorSelector: selector, Range: time.Duration(max(own.stands, 1)) * time.Millisecond},
	}}
	return c.columns(&parser.BinaryExpr{Op: parser.LAND, LHS: latest, RHS: selector, VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany}}, s)
}

// longestStand returns how long after its time a reading may still be the one that a selector stands at.
func (c *compiler) longestStand(s Selector) (longest int64) {
	if c.Inventory.Current().Features < placement.DatedFeatures {
		c.fail(unsupported("during an upgrade, the function timestamp of a selector", "ask again once every node is upgraded"))
	}
	if c.Lookback != 0 {
		return c.Lookback
	}
	// A reading may lie anywhere in its slot, and count until its hold has passed.
	c.fail(c.eachSource(s, func(source *catalog.Source) { longest = max(longest, source.Period+Interval(source)) }))
	c.assumed = append(c.assumed, fmt.Sprint(longest))
	return longest
}
