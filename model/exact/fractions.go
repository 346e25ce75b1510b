package exact

import (
	"cmp"
	"math"
	"math/big"
	"slices"
)

// Fraction is a sum divided by a whole number above 0, such as a mean that is not rounded yet.
type Fraction struct {
	Sum Sum
	Per int64
}

// Round is [Sum.Over].
func (f Fraction) Round() (float64, Side) { return f.Sum.Over(f.Per) }

// Less tells whether f < o.
func (f Fraction) Less(o Fraction) bool { return f.Sum.Times(o.Per).Less(o.Sum.Times(f.Per)) }

// Fractions adds fractions without rounding. It keeps a sum for each denominator. Its zero value is 0.
type Fractions struct{ terms []Fraction }

// Reset makes the total 0, and keeps its memory.
func (t *Fractions) Reset() { t.terms = t.terms[:0] }

// Add adds a fraction n times.
func (t *Fractions) Add(f Fraction, n int64) {
	i, found := 0, len(t.terms) > 0 && t.terms[0].Per == f.Per
	if !found {
		i, found = slices.BinarySearchFunc(t.terms, f.Per, func(term Fraction, per int64) int { return cmp.Compare(term.Per, per) })
	}
	if !found {
		t.terms = slices.Insert(t.terms, i, Fraction{Per: f.Per})
	}
	t.terms[i].Sum = t.terms[i].Sum.Add(f.Sum.Times(n))
}

// Over is [Sum.Over] for the total.
func (t *Fractions) Over(n int64) (float64, Side) {
	if i := slices.IndexFunc(t.terms, func(f Fraction) bool { return f.Sum.IsInf() }); i >= 0 {
		return t.terms[i].Round()
	}
	if total, ok := t.joined(math.MaxInt64 / n); ok {
		return total.Sum.Over(total.Per * n)
	}
	precision := wideBits + 64*uint(len(t.terms))
	units, divisor, term := new(big.Float).SetPrec(precision), big.NewFloat(1).SetPrec(precision), new(big.Float).SetPrec(precision)
	for _, f := range t.terms {
		per := new(big.Float).SetInt64(f.Per)
		units.Add(units.Mul(units, per), term.Mul(f.Sum.units(), divisor))
		divisor.Mul(divisor, per)
	}
	return quotient(units, divisor.Mul(divisor, new(big.Float).SetInt64(n)))
}

// joined returns the total as one fraction, if the product of the denominators is within a limit.
func (t *Fractions) joined(limit int64) (total Fraction, ok bool) {
	total.Per = 1
	for _, f := range t.terms {
		if f.Per > limit/total.Per {
			return total, false
		}
		total = Fraction{total.Sum.Times(f.Per).Add(f.Sum.Times(total.Per)), total.Per * f.Per}
	}
	return total, true
}
