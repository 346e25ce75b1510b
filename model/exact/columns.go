package exact

import "math"

// This file has arithmetic on many figures at once. The processor's vectors take the usual figures, and leave the others to
// the functions that take one at a time.

// Figures is a column of values. Each stands for a number that lies from its least to its most.
// Where nothing was rounded, the three lists may be the same memory.
type Figures struct{ Values, Least, Most []float64 }

// Operation is an operation of arithmetic.
type Operation int

// The operations.
const (
	Adding Operation = iota
	Subtracting
	Multiplying
	Dividing
	// DividingWholes is for the operands that [WholeQuotient] takes.
	DividingWholes
)

// Each sets the results of two columns, as [Plus], [Product] and [Quotient] give them. The least and the most of a result are
// those of the operands combined, and rounded outwards. The result may have the memory of an operand, but needs three lists.
//
// It leaves a result as it was, and sets its bit in left, unless the result is sure, is not −0, and differs from its least and
// its most by under half of itself. Operands must be as close to theirs. It tells whether any result that it has set is rounded.
func (op Operation) Each(result, a, b Figures, left []byte) (rounded bool) {
	n := len(result.Values)
	left = left[:(n+7)/8]
	if !hasWideVectors && op == DividingWholes {
		return divideWholes(result, a.Values, b.Values, left)
	}
	if !hasWideVectors || n == 0 {
		for i := range left {
			left[i] = byte(1<<min(n-8*i, 8) - 1)
		}
		return false
	}
	call := operands{operation: op}
	if op == Subtracting {
		b.Least, b.Most, call.negation = b.Most, b.Least, math.Copysign(0, -1)
	}
	call.set(result, a, b, left)
	return operationKernel(&call)
}

// divideWholes is [Operation.Each] for [DividingWholes], without vectors.
func divideWholes(result Figures, numerators, divisors []float64, left []byte) (rounded bool) {
	clear(left)
	var sides Side
	for i, n := range numerators[:len(result.Values)] {
		d := divisors[i]
		if n+d != n+d {
			left[i/8] |= 1 << (i % 8)
			continue
		}
		v, side := WholeQuotient(int64(n), int64(d))
		word := math.Float64bits(v)
		up := 1 - word>>63<<1 // the step to the next float
		result.Values[i], sides = v, sides|side
		result.Least[i], result.Most[i] = math.Float64frombits(word-up*uint64(side&Below)), math.Float64frombits(word+up*uint64(side/Above))
	}
	return sides != 0
}

// Orders says whether a figure passes if it is less than another, equal to it, or greater.
type Orders struct{ Less, Equal, Greater bool }

// Each compares the figures of two columns. A result is that of the first column if it passes, and otherwise failed. Or else, with
// asBool, it is 1 or 0. The result may have the memory of an operand, but needs three lists.
//
// It leaves a result as it was, and sets its bit in left, if an operand is NaN or rounding could have a say.
func (o Orders) Each(result, a, b Figures, left []byte, asBool bool, failed float64) {
	left = left[:(len(result.Values)+7)/8]
	if hasWideVectors && len(left) > 0 {
		call := operands{orders: [...]byte{-byte(oneIf(o.Less)), -byte(oneIf(o.Equal)), -byte(oneIf(o.Greater))}, asBool: asBool, failed: failed}
		call.set(result, a, b, left)
		orderKernel(&call)
		return
	}
	clear(left)
	for i, x := range a.Values {
		y, room := b.Values[i], 2*((a.Most[i]-a.Least[i])+(b.Most[i]-b.Least[i]))
		isLess, isEqual, isGreater := y-x > room, x == y && room == 0, x-y > room
		switch passes := isLess && o.Less || isEqual && o.Equal || isGreater && o.Greater; {
		case !isLess && !isEqual && !isGreater:
			left[i/8] |= 1 << (i % 8)
		case asBool:
			v := float64(oneIf(passes))
			result.Values[i], result.Least[i], result.Most[i] = v, v, v
		case passes:
			result.Values[i], result.Least[i], result.Most[i] = x, a.Least[i], a.Most[i]
		default:
			result.Values[i] = failed
		}
	}
}

// operands is a call of [Operation.Each] or [Orders.Each], as its kernel reads it.
type operands struct {
	lists     [9]*float64
	left      *byte
	count     int
	operation Operation
	// negation is the sign bit if the second operand is to be negated.
	negation float64
	hasEnds  bool
	// orders has a mask for each of the three.
	orders [3]byte
	asBool bool
	failed float64
}

func (call *operands) set(result, a, b Figures, left []byte) {
	call.count, call.left = len(result.Values), &left[0]
	for i, list := range [...][]float64{result.Values, result.Least, result.Most, a.Values, a.Least, a.Most, b.Values, b.Least, b.Most} {
		call.lists[i] = &list[:call.count][0]
	}
	call.hasEnds = call.lists[3] != call.lists[4] || call.lists[6] != call.lists[7]
}
