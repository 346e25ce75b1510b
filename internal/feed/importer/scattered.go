package importer

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
)

// This file compares a machine's figures with those of a group that the files need not list in a row.

var sumOf = floats.Sum

func meanOf(values []float64) float64 { return sumOf(values) / float64(len(values)) }

// valuesAt returns the values that some machines have at time k.
func (f *figures) valuesAt(k int, machines []int) (values []float64) {
	for _, m := range machines {
		if !math.IsNaN(f.values[m][k]) {
			values = append(values, f.values[m][k])
		}
	}
	return values
}

// agreesWith counts the different values of machine i that a reduction of some machines gives, as agreeing does.
// Rounding excuses no difference beyond a limit.
func (f *figures) agreesWith(i int, members []int, reduce func([]float64) float64, limit float64) int {
	unit := f.unitOf(i)
	return f.agreeing(i, func(k int, v float64) bool {
		values := f.valuesAt(k, members)
		return len(values) > 0 && math.Abs(v-reduce(values)) <= min(unit*float64(len(values)+1)/2, math.Abs(v)/200, limit)+math.Abs(v)*1e-6
	}, func(k int) bool { // a value that one member has too may be that of a twin
		return !slices.Contains(f.valuesAt(k, members), f.values[i][k])
	})
}

// isExtreme tells whether machine i always has the greatest or always the least value of some machines, and is the twin of none.
func (f *figures) isExtreme(i int, members []int) bool {
	always := func(int) bool { return true }
	isTwin := func(m int) bool {
		return f.agreeing(i, func(k int, v float64) bool { return v == f.values[m][k] }, always) > 0
	}
	return slices.ContainsFunc([]func([]float64) float64{floats.Max, floats.Min}, func(extreme func([]float64) float64) bool {
		return valuesNeededApart <= f.agreeing(i, func(k int, v float64) bool {
			values := f.valuesAt(k, members)
			return len(values) > 0 && v == extreme(values)
		}, always)
	}) && !slices.ContainsFunc(members, isTwin)
}

// isOfScattered tells whether machine i has the sums or the means of some others. A fit only proposes which.
func (f *figures) isOfScattered(i int) bool {
	return f.isOfGroup(i, f.fit.weightsFor(i)) || f.needsPursuit && f.isOfGroup(i, f.pursue(i))
}

// isOfGroup tells whether machine i has the sums or the means of the machines that have weight.
func (f *figures) isOfGroup(i int, weights []float64) bool {
	if weights == nil {
		return false
	}
	var summed, averaged []int
	greatest := floats.Max(weights)
	for m, weight := range weights {
		if weight > 0.5 && weight < float64(len(weights)) { // a machine's weight has those of its twins
			summed = append(summed, slices.Repeat([]int{m}, int(math.Round(weight)))...)
		}
		if weight > greatest/2 {
			averaged = append(averaged, m)
		}
	}
	own := slices.DeleteFunc(slices.Clone(f.values[i][:]), math.IsNaN)
	agrees := func(members []int, reduce func([]float64) float64, limit float64) bool {
		return len(own) > 0 && len(members) > 1 && members[0] != members[len(members)-1] &&
			f.agreesWith(i, members, reduce, min(limit, (floats.Max(own)-floats.Min(own))/20)) >= valuesNeededApart
	}
	rest := f.values[i][0] - sumOf(f.valuesAt(0, summed)) // that of members which never vary, and so have no weight
	spread := 0.0                                         // the mean of machines that hardly differ fits any other of their kind
	for k := range f.values[i] {
		values := f.valuesAt(k, averaged)
		if len(values) > 0 {
			spread = max(spread, floats.Max(values)-floats.Min(values))
		}
	}
	return agrees(summed, sumOf, math.Inf(1)) || agrees(averaged, meanOf, min(f.unitOf(i), spread/20)) ||
		f.fit != nil && f.fit.hasConstant && agrees(summed, func(values []float64) float64 { return sumOf(values) + rest }, math.Inf(1))
}
