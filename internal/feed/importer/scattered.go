package importer

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
)

// This file compares a machine's figures with those of a group that the files need not list in a row.

// spareTimes is by how many the times must outnumber the machines, for a fit not to be chance.
const spareTimes = 8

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
func (f *figures) agreesWith(i int, members []int, reduce func([]float64) float64) int {
	unit := f.unitOf(i)
	return f.agreeing(i, func(k int, v float64) bool {
		values := f.valuesAt(k, members)
		return len(values) > 0 && math.Abs(v-reduce(values)) <= min(unit*float64(len(values)+1)/2, math.Abs(v)/200)+math.Abs(v)*1e-6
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

// isOfScattered tells whether machine i has the sums or the means of some among the candidates. A least-squares fit says which.
func (f *figures) isOfScattered(i int, candidates []int) bool {
	if len(candidates)+spareTimes > timesCompared {
		return false
	}
	candidates = slices.DeleteFunc(slices.Clone(candidates), func(m int) bool { // the fit cannot tell constants apart
		return !slices.ContainsFunc(f.values[m][:], func(v float64) bool { return !math.IsNaN(v) && v != f.values[m][0] })
	})
	var rows, wanted []float64
	for k, v := range &f.values[i] {
		if values := f.valuesAt(k, candidates); !math.IsNaN(v) && len(values) == len(candidates) {
			rows, wanted = append(append(rows, values...), 1), append(wanted, v)
		}
	}
	var weights mat.VecDense
	if len(wanted) < len(candidates)+spareTimes ||
		weights.SolveVec(mat.NewDense(len(wanted), len(candidates)+1, rows), mat.NewVecDense(len(wanted), wanted)) != nil {
		return false // the candidates move together, so their figures cannot show a group
	}
	var members []int
	for j, m := range candidates {
		if weights.AtVec(j) > floats.Max(weights.RawVector().Data[:len(candidates)])/2 {
			members = append(members, m)
		}
	}
	return len(members) > 1 && max(f.agreesWith(i, members, sumOf), f.agreesWith(i, members, meanOf)) >= valuesNeededApart
}
