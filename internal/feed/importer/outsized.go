package importer

import (
	"context"
	"math"
	"slices"
	"strconv"

	"gonum.org/v1/gonum/floats"
)

// Where the fit cannot decide, a pursuit finds only the small groups. The total of a large group shows by its size.
// See journal/two-truths/imported-subtotal.md.

// outsizedBy is how many times as large as the ordinary machines a row must be, to be asked about.
const outsizedBy = 3

// outsized returns the suspects whose figures vary, and are far larger than those of nine in ten machines that have any but zero.
func (f *figures) outsized(suspects []int) (found []int) {
	sizes, varies := make([]float64, len(f.values)), make([]bool, len(f.values))
	for m := range f.values {
		values := slices.DeleteFunc(slices.Clone(f.values[m][:]), math.IsNaN)
		if len(values) > 0 {
			sizes[m], varies[m] = floats.Norm(values, 1)/float64(len(values)), floats.Min(values) < floats.Max(values)
		}
	}
	inUse := slices.DeleteFunc(slices.Sorted(slices.Values(sizes)), func(size float64) bool { return size == 0 })
	for _, m := range suspects {
		if varies[m] && sizes[m] > outsizedBy*inUse[(len(inUse)-1)*9/10] {
			found = append(found, m)
		}
	}
	return found
}

// confirmSizes stops at an outsized machine that the archive does not know yet.
func (j *job) confirmSizes(context.Context) error {
	for _, machine := range j.input.outsized {
		given := j.input.names.given[machine]
		_, isStated := j.Naming.Name(given)
		if isStated || len(j.terms[machine]) > 0 {
			continue
		}
		told := given + "=" + machine
		return j.input.open.add(ask("%.60q may be a machine or a total, since its values are far larger than other machines', and the files cannot show "+
			"whether they add up to it: take its rows out, or if it is a machine give --machine-name %q this once", given, told).
			answer(strconv.Quote(given)+" is a machine", "--machine-name", told))
	}
	return nil
}
