package expr

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/wire"
)

// A sum or count of samples grows with their number. So its steps cannot be compared if a default resolution changes
// between them. In a quotient of two, the resolution cancels.

func countsSamples(function string) bool {
	return function == "sum_over_time" || function == "count_over_time"
}

// checkOneResolution refuses a subquery, whose samples a function counts, if its steps would have several resolutions.
func (c *compiler) checkOneResolution(function string, e *parser.SubqueryExpr, s scope) {
	if namesResolution(e) || !c.showsResolution(e) {
		return
	}
	asked, _ := s.when(c.At)
	if one, another := c.paces(e, s).firstChange(shift{offset: -s.shift.offset}.of(asked)); another != 0 {
		c.fail(unsupported(fmt.Sprintf("%s with a default resolution that changes from %v to %v in the range",
			function, wire.Duration(one), wire.Duration(another)),
			fmt.Sprintf("name the resolution, as in [1h:%v]", wire.Duration(min(one, another)))))
	}
}

// showsResolution tells whether the expression, as it was written, counts a subquery's samples outside a quotient of such counts.
func (c *compiler) showsResolution(e *parser.SubqueryExpr) (shows bool) {
	cancels := func(node parser.Node) bool {
		b, ok := node.(*parser.BinaryExpr)
		return ok && b.Op == parser.DIV && countsDefaultSamples(b.LHS) && countsDefaultSamples(b.RHS)
	}
	parser.Inspect(c.Expr, func(node parser.Node, path []parser.Node) error {
		shows = shows || countedSubquery(node) == e && !slices.ContainsFunc(path, cancels)
		return nil
	})
	return shows
}

// countedSubquery returns the subquery whose samples a call counts, or nil.
func countedSubquery(node parser.Node) (sub *parser.SubqueryExpr) {
	if call, ok := node.(*parser.Call); ok && countsSamples(call.Func.Name) {
		sub, _ = Unwrap(call.Args[0]).(*parser.SubqueryExpr)
	}
	return sub
}

func countsDefaultSamples(e parser.Expr) (counts bool) {
	parser.Inspect(e, func(node parser.Node, _ []parser.Node) error {
		sub := countedSubquery(node)
		counts = counts || sub != nil && !namesResolution(sub)
		return nil
	})
	return counts
}

// firstChange returns the first two resolutions of those of some windows that have sources. Any that is lacking is 0.
func (all paces) firstChange(ends Instants) (one, another int64) {
	for ends.Count > 0 {
		i, until := all.at(ends.First)
		if isIdle := i == len(all)-1; !isIdle && one == 0 {
			one = all[i].resolution
		} else if !isIdle && all[i].resolution != one {
			return one, all[i].resolution
		}
		ends = ends.after(ends.upTo(min(until-1, ends.last())))
	}
	return one, 0
}
