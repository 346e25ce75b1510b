package expr

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
)

// pruning says that a leaf's series get only the labels that an aggregation above groups by. Making all of a
// machine's takes longer than its point at one instant. Such series may have the same labels, so no operator that
// looks at labels may lie between the two.
type pruning struct {
	pruned bool
	needed []string // in order
	// repeats tells that series may have the same labels, even if they keep all. Equal series of two targets then both count.
	repeats bool
}

// prune notes the labels that an aggregation needs of its operand, as far down as operators take each point by itself.
func (c *compiler) prune(operand parser.Expr, by grouping) {
	how := pruning{true, by.names, true}
	if by.without || c.holes == guessHoles || slices.Contains(by.names, NameLabel) {
		how = pruning{repeats: true}
	}
	c.pruneTo(operand, how)
}

func (c *compiler) pruneTo(operand parser.Expr, how pruning) {
	for sampled := false; operand != nil; operand = soleOperand(operand) {
		operand = Unwrap(operand)
		if sub, is := operand.(*parser.SubqueryExpr); is {
			// Where its resolution changes, only labels tell which pieces are one series in the windows above.
			if sampled && sub.Step == 0 && sub.StepExpr == nil {
				return
			}
			sampled = true
		}
		c.prunings[operand] = how
	}
}

// soleOperand returns the one operand with series of an operator that is blind to their labels, or else nil.
func soleOperand(e parser.Expr) parser.Expr {
	var operands []parser.Expr
	switch e := e.(type) {
	case *parser.UnaryExpr:
		return e.Expr
	case *parser.SubqueryExpr:
		return e.Expr
	case *parser.BinaryExpr:
		operands = []parser.Expr{e.LHS, e.RHS}
	case *parser.Call:
		_, windowed := bounds.WindowFunctionNamed(e.Func.Name)
		if name := e.Func.Name; windowed || bounds.Functions[name] != nil || withScalars[name] != nil {
			operands = slices.Clone(e.Args)
		}
	}
	if operands = slices.DeleteFunc(operands, isScalar); len(operands) != 1 {
		return nil
	}
	return operands[0]
}
