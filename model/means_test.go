package model_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
)

// Three sources with limits of their own each get three readings, at a limit or a few last digits inside it.
func TestTheWidestBoundsOfMeansHoldTheTruthAndOnlyNarrow(t *testing.T) {
	random, inf := rand.New(rand.NewPCG(1, 2)), math.Inf(1)
	ends := []float64{-1e17, -4, -1, math.Nextafter(-1, 0), -0.3, 0, 0.1, math.Nextafter(1, 0), 1, math.Pi, 1e12}
	for range 5000 {
		r := model.Reduction{Over: model.OverAvg, Across: []model.Across{model.AcrossSum, model.AcrossAvg}[random.IntN(2)]}
		var limits [3]model.Limits
		var buckets [3]model.Bucket
		var values [9]float64
		truth := new(big.Rat)
		for i := range limits {
			low := random.IntN(len(ends) - 1)
			own, side := [2]float64{ends[low], ends[min(low+1+random.IntN(3), len(ends)-1)]}, random.IntN(2)
			for j := range 3 {
				values[3*j+i] = own[side]
				for range random.IntN(5) - 2 {
					values[3*j+i] = min(max(math.Nextafter(values[3*j+i], own[1-side]), own[0]), own[1])
				}
				truth.Add(truth, exacttest.Rat(values[3*j+i]))
			}
			if random.IntN(4) == 0 {
				own[1-side] = [2]float64{inf, -inf}[side]
			}
			limits[i], buckets[i] = model.Limits{Min: own[0], Max: own[1]}, model.Bucket{Missing: 3, AtLeast: 3 * random.Int64N(2)}
		}
		truth.Quo(truth, big.NewRat(map[model.Across]int64{model.AcrossSum: 3, model.AcrossAvg: 9}[r.Across], 1))
		lowest, highest := -math.MaxFloat64, math.MaxFloat64
		for _, next := range random.Perm(9) {
			b := &buckets[next%3]
			b.Stored, b.Missing, b.AtLeast, b.Value = b.Stored+1, b.Missing-1, max(b.AtLeast-1, 0), b.Value.Add(exact.Of(values[next]))
			var c model.Cell
			for i := range buckets {
				r.Add(&c, &buckets[i], limits[i])
			}
			least, most := r.Figures(&c).Widest()
			least, most = max(least, -math.MaxFloat64), min(most, math.MaxFloat64)
			if least < lowest || most > highest || exacttest.Rat(least).Cmp(truth) > 0 || exacttest.Rat(most).Cmp(truth) < 0 {
				t.Fatalf("%v of %v within %v is from %v to %v, and was from %v to %v", r, values, limits, least, most, lowest, highest)
			}
			lowest, highest = least, most
		}
	}
}
