package importer

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"
)

// No list has every name for a total. So each machine's figures are compared with those of the others at the same times.
// Figures may only stop an import: they never drop a row, and never overrule a name.

const (
	// timesCompared is how many times are compared, spread over the files.
	timesCompared = 64
	// valuesNeeded is how many different values must agree with a subtotal or a mean. Fewer often do by chance.
	valuesNeeded = 3
	// valuesNeededApart is that count for a subtotal that does not stand next to its group. There are far more such groups to try.
	valuesNeededApart = 5
	// groupReach bounds the work. Among more machines than this, a subtotal is looked for only next to its group.
	groupReach = 256
)

// figures has the values of all machines at some times, in the order in which the files first name them.
type figures struct {
	// values are NaN where a machine has none. sums[i] adds up those of the machines before i.
	values, sums [][timesCompared]float64
	// shapes are the machines' names without their numbers.
	shapes []string
	fit    *fit
	// needsPursuit says that the fit may miss a group, and that few enough machines are suspects to pursue each.
	needsPursuit bool
}

// confirmMachines stops at a machine whose rows may be a total or a mean of others.
func (in *input) confirmMachines(o *Options, rows *sorter) error {
	if len(rows.series) < 3 {
		return nil
	}
	f, err := sampleFigures(rows)
	if err != nil {
		return err
	}
	alike := map[string]int{}
	for _, shape := range f.shapes {
		alike[shape]++
	}
	usual := slices.MaxFunc(f.shapes, func(a, b string) int { return cmp.Compare(alike[a], alike[b]) })
	var suspects []int
	for i, shape := range f.shapes {
		if alike[shape] == 1 || shape != usual {
			suspects = append(suspects, i)
		}
	}
	f.fit, err = fitMachines(rows, suspects)
	if err != nil {
		return err
	}
	if f.fit == nil || f.fit.lacksTimes {
		f.needsPursuit = len(suspects)*len(f.shapes) <= groupReach*groupReach
		for _, i := range f.outsized(suspects) {
			in.outsized = append(in.outsized, rows.series[i].machine)
		}
	}
	for i, one := range rows.series {
		given := in.names.given[one.machine]
		if _, isStated := o.Naming.Name(given); !isStated && f.isDerived(i, alike, usual) {
			told := given + "=" + one.machine
			return ask("%.60q may be a machine or a total, since its values are the sums, means or extremes of other machines': "+
				"take its rows out, or if it is a machine give --machine-name %q", given, told).
				answer(strconv.Quote(given)+" is a machine", "--machine-name", told)
		}
	}
	return nil
}

// sampleFigures reads the figures at timesCompared times.
func sampleFigures(rows *sorter) (*figures, error) {
	f := &figures{sums: make([][timesCompared]float64, 1, len(rows.series)+1)}
	err := sample(rows, timesCompared, func(one *series, sampled []float64) {
		values, sums := [timesCompared]float64(slices.Repeat([]float64{math.NaN()}, timesCompared)), f.sums[len(f.values)]
		for k, v := range sampled {
			if !math.IsNaN(v) {
				values[k], sums[k] = v, sums[k]+v
			}
		}
		f.values, f.sums = append(f.values, values), append(f.sums, sums)
		f.shapes = append(f.shapes, digits.ReplaceAllString(one.machine, "0"))
	})
	return f, err
}

// sample visits each machine with its values at up to count times, which are NaN where it has none. The times are those of
// the machine with the most rows, since a total has a row whenever a machine has.
func sample(rows *sorter, count int, visit func(one *series, values []float64)) error {
	longest := slices.MaxFunc(rows.series, func(a, b *series) int { return cmp.Compare(a.rowCount(), b.rowCount()) })
	var times []int64
	var seen int64
	err := rows.each(longest, func(r row) error {
		if seen*int64(count) >= int64(len(times))*longest.rowCount() && len(times) < count && !slices.Contains(times, r.time) {
			times = append(times, r.time)
		}
		seen++
		return nil
	})
	for i := 0; i < len(rows.series) && err == nil; i++ {
		values, k := slices.Repeat([]float64{math.NaN()}, len(times)), 0
		err = rows.each(rows.series[i], func(r row) error {
			for k < len(times) && times[k] < r.time {
				k++
			}
			if k < len(times) && times[k] == r.time && !r.empty() {
				values[k], k = r.value, k+1
			}
			return nil
		})
		visit(rows.series[i], values)
	}
	return err
}

// isDerived tells whether machine i has figures that follow from those of others. alike counts the machines of each shape,
// and usual is the commonest shape. A machine that is named like the rest needs the most evidence.
func (f *figures) isDerived(i int, alike map[string]int, usual string) bool {
	count, ofItsShape := len(f.shapes), alike[f.shapes[i]]
	asTotal := f.sumsAgreeing(i, f.unitOf(i), 0, count)
	switch {
	case count > 3 && asTotal >= valuesNeededApart:
		return true
	case ofItsShape > count-2:
		return false
	case ofItsShape == 1 && (asTotal > 0 || f.isMean(i)) || f.isSubtotal(i):
		return true
	case ofItsShape > 1 && f.shapes[i] == usual:
		return false
	case f.isOfScattered(i):
		return true
	case alike[usual] == 1 && count > groupReach:
		return false
	}
	var members []int // the machines of the usual shape or, if no two are named alike, all others
	for m, shape := range f.shapes {
		if m != i && (shape == usual || alike[usual] == 1) {
			members = append(members, m)
		}
	}
	return ofItsShape == 1 && f.agreesWith(i, members, sumOf, math.Inf(1)) > 0 || f.isExtreme(i, members)
}

// isSubtotal tells whether machine i has the sums of some machines in a row, none of which is named like it.
func (f *figures) isSubtotal(i int) bool {
	count, unit := len(f.values), f.unitOf(i)
	sumsUp := func(from, to, needed int) bool {
		return from >= 0 && to <= count && f.sumsAgreeing(i, unit, from, to) >= needed && !slices.Contains(f.shapes[from:to], f.shapes[i])
	}
	for size := 2; size < min(count, groupReach); size++ {
		if sumsUp(i-size, i, valuesNeeded) || sumsUp(i+1, i+1+size, valuesNeeded) {
			return true
		}
		for from := 0; count <= groupReach && from < count; from++ {
			if sumsUp(from, from+size, valuesNeededApart) {
				return true
			}
		}
	}
	return false
}

// sumsAgreeing compares machine i with the sum of the other machines in a range, each of which may have been rounded to a unit.
func (f *figures) sumsAgreeing(i int, unit float64, from, to int) int {
	return f.agreeing(i, func(k int, v float64) bool {
		sum := f.sums[to][k] - f.sums[from][k]
		if from <= i && i < to {
			sum -= v
		}
		return math.Abs(v-sum) <= min(unit*float64(to-from+1)/2, math.Abs(v)/50)+math.Abs(v)*1e-6
	}, func(k int) bool { // a sum of one value is only its twin
		return len(slices.DeleteFunc(f.others(i, k, from, to), func(v float64) bool { return v == 0 })) > 1
	})
}

// isMean tells whether machine i comes first or last, and has the means of all others.
func (f *figures) isMean(i int) bool {
	count, unit := len(f.values), f.unitOf(i)
	spread := func(others []float64) float64 { return slices.Max(others) - slices.Min(others) }
	return (i == 0 || i == count-1) && valuesNeeded <= f.agreeing(i, func(k int, v float64) bool {
		others := f.others(i, k, 0, count)
		return len(others) > 0 && math.Abs(v-(f.sums[count][k]-v)/float64(len(others))) <= min(unit, spread(others)/20)+math.Abs(v)*1e-9
	}, func(k int) bool { return spread(f.others(i, k, 0, count)) > 0 })
}

// agreeing counts the different values of machine i that fit at a time which tells something. It returns zero unless
// nearly all its values fit: another machine may lack a row.
func (f *figures) agreeing(i int, fits func(k int, v float64) bool, tells func(k int) bool) int {
	var fitted [timesCompared]bool
	compared, misses := 0, 0
	for k, v := range &f.values[i] {
		if math.IsNaN(v) {
			continue
		}
		compared, fitted[k] = compared+1, fits(k, v)
		if !fitted[k] {
			misses++
		}
		if misses > timesCompared/8 {
			return 0
		}
	}
	var values []float64
	for k, v := range &f.values[i] {
		if misses <= compared/8 && fitted[k] && !slices.Contains(values, v) && tells(k) {
			values = append(values, v)
		}
	}
	return len(values)
}

// others returns the values at time k of the machines in a range, without that of machine i.
func (f *figures) others(i, k, from, to int) (values []float64) {
	for m := from; m < to; m++ {
		if m != i && !math.IsNaN(f.values[m][k]) {
			values = append(values, f.values[m][k])
		}
	}
	return values
}

// unitOf returns what the last decimal of machine i's values counts.
func (f *figures) unitOf(i int) float64 {
	places := 0
	for _, v := range &f.values[i] {
		_, decimals, _ := strings.Cut(strconv.FormatFloat(v, 'f', -1, 64), ".")
		places = max(places, len(decimals))
	}
	return math.Pow10(-places)
}
