package importer

import (
	"math"
	"slices"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/mat"
)

// One inverse gives the least-squares fit of every machine's figures by those of all the others. See journal/two-truths/imported-subtotal.md.

const (
	// mostFitted bounds the work, which grows with the cube of the machines.
	mostFitted = 2048
	// spareTimes is by how many the times must outnumber the machines, for a fit to leave out those at which a machine has no value.
	spareTimes = 8
	// pursuitSteps is how often a pursuit fits.
	pursuitSteps = 20
	// A weight has a slight cost, so that the inverse exists. That of a suspect costs more, so that no total is fitted by other totals.
	weightCost, suspectCost = 1e-11, 1e-7
)

// fit has the inverse of the correlations between the machines' figures.
type fit struct {
	inverse mat.SymDense
	// spreads are zero for the machines that never vary, and for the twins of earlier ones.
	spreads []float64
	// hasConstant says that a machine always has one value, which is not zero.
	hasConstant bool
	// lacksTimes says that other weights may fit as well.
	lacksTimes bool
}

// fitMachines returns nil if there are too many machines, or no suspect among them.
func fitMachines(rows *sorter, suspects []int) (*fit, error) {
	count := len(rows.series)
	if count > mostFitted || len(suspects) == 0 {
		return nil, nil
	}
	var all [][]float64
	err := sample(rows, count+count/4+timesCompared, func(_ *series, values []float64) { all = append(all, values) })
	if err != nil || len(all[0]) < valuesNeededApart {
		return nil, err
	}
	all = withoutHoles(all)
	f, scaled := &fit{spreads: make([]float64, count), lacksTimes: len(all[0]) < count+spareTimes}, mat.NewDense(count, len(all[0]), nil)
	for m, values := range all {
		isConstant := floats.Min(values) == floats.Max(values)
		f.hasConstant = f.hasConstant || isConstant && values[0] != 0
		if isConstant || slices.ContainsFunc(all[:m], func(other []float64) bool { return slices.Equal(other, values) }) {
			continue
		}
		deviations := scaled.RawRowView(m)
		copy(deviations, values)
		floats.AddConst(-meanOf(values), deviations)
		f.spreads[m] = floats.Norm(deviations, 2)
		floats.Scale(1/f.spreads[m], deviations)
	}
	var correlations mat.SymDense
	correlations.SymOuterK(1, scaled)
	for m := range count {
		correlations.SetSym(m, m, 1+weightCost)
	}
	for _, m := range suspects {
		correlations.SetSym(m, m, 1+suspectCost)
	}
	var factors mat.Cholesky
	if !factors.Factorize(&correlations) { // some figures are too great to add up
		return nil, nil
	}
	_ = factors.InverseTo(&f.inverse) // it fails only to warn of inexact weights, and each group is checked
	return f, nil
}

// withoutHoles leaves out the times at which any machine has no value. If too few would be left, a hole counts as zero, as in a sum.
func withoutHoles(all [][]float64) [][]float64 {
	whole := make([][]float64, len(all))
	for k := range all[0] {
		isWhole := !slices.ContainsFunc(all, func(values []float64) bool { return math.IsNaN(values[k]) })
		for m, values := range all {
			if isWhole {
				whole[m] = append(whole[m], values[k])
			} else if math.IsNaN(values[k]) {
				values[k] = 0
			}
		}
	}
	if len(whole[0]) < len(all)+spareTimes {
		return all
	}
	return whole
}

// weightsFor returns how much of each other machine's figures best gives those of machine i, or nil.
func (f *fit) weightsFor(i int) []float64 {
	if f == nil || f.spreads[i] == 0 {
		return nil
	}
	weights := make([]float64, len(f.spreads))
	for m, spread := range f.spreads {
		if m != i && spread != 0 {
			weights[m] = -f.inverse.At(i, m) / f.inverse.At(i, i) * f.spreads[i] / spread
		}
	}
	return weights
}

// pursue returns weights for machine i, or nil, where the times are too few to fix them. No member of a group has a negative
// weight, so each step fits again and favours the machines that the last step gave most.
func (f *figures) pursue(i int) []float64 {
	var wanted, others []float64
	for k, v := range &f.values[i] {
		if math.IsNaN(v) {
			continue
		}
		wanted = append(wanted, v)
		for m := range f.values {
			others = append(others, f.sums[m+1][k]-f.sums[m][k]) // zero in a hole
		}
	}
	if len(wanted) < valuesNeededApart || floats.Min(wanted) == floats.Max(wanted) {
		return nil
	}
	all, favour := mat.NewDense(len(wanted), len(f.values), others), slices.Repeat([]float64{1}, len(f.values))
	favour[i] = 0
	var favoured mat.Dense
	var products mat.SymDense
	var factors mat.Cholesky
	var dual, weights mat.VecDense
	for range pursuitSteps {
		favoured.Apply(func(_, m int, v float64) float64 { return v * favour[m] }, all)
		products.SymOuterK(1, &favoured)
		cost := products.Trace() * weightCost
		for k := range wanted {
			products.SetSym(k, k, products.At(k, k)+cost)
		}
		if !factors.Factorize(&products) {
			return nil
		}
		_ = factors.SolveVecTo(&dual, mat.NewVecDense(len(wanted), wanted)) // as for the inverse
		weights.MulVec(favoured.T(), &dual)
		for m := range favour {
			weights.SetVec(m, weights.AtVec(m)*favour[m])
			favour[m] = math.Sqrt(max(weights.AtVec(m), favour[m]*favour[m]/8))
		}
	}
	return weights.RawVector().Data
}
