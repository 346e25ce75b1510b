package exact

import "math"

// This file has arithmetic on many figures at once. The processor's vectors take the usual figures, and leave the others to
// the functions that take one at a time.

// Figures is a column of values. Each stands for a number that lies from its least to its most.
// Where nothing was rounded, the three lists may be the same memory.
type Figures struct{ Values, Least, Most []float64 }

// Operation is one of the four of arithmetic.
type Operation int

// The operations.
const (
	Adding Operation = iota
	Subtracting
	Multiplying
	Dividing
)

// Each sets the results of two columns, as [Plus], [Product] and [Quotient] give them. The least and the most of a result are
// those of the operands combined, and rounded outwards. The result may have the memory of an operand, but needs three lists.
//
// It leaves a result as it was, and sets its bit in left, unless the result is sure, is not −0, and differs from its least and
// its most by under half of itself. Operands must be as close to theirs. It tells whether any result that it has set is rounded.
func (op Operation) Each(result, a, b Figures, left []byte) (rounded bool) {
	n := len(result.Values)
	left = left[:(n+7)/8]
	if !hasWideVectors || n == 0 {
		for i := range left {
			left[i] = byte(1<<min(n-8*i, 8) - 1)
		}
		return false
	}
	call := operands{operation: op, count: n, left: &left[0]}
	if op == Subtracting {
		b.Least, b.Most, call.negation = b.Most, b.Least, math.Copysign(0, -1)
	}
	for i, list := range [...][]float64{result.Values, result.Least, result.Most, a.Values, a.Least, a.Most, b.Values, b.Least, b.Most} {
		call.lists[i] = &list[:n][0]
	}
	call.hasEnds = call.lists[3] != call.lists[4] || call.lists[6] != call.lists[7]
	return operationKernel(&call)
}

// operands is a call of [Operation.Each], as the kernel reads it.
type operands struct {
	lists     [9]*float64
	left      *byte
	count     int
	operation Operation
	// negation is the sign bit if the second operand is to be negated.
	negation float64
	hasEnds  bool
}
