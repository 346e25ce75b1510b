package model_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

func TestUnitsAddToACellAsTheirSumsDo(t *testing.T) {
	rng, sums := rand.New(rand.NewPCG(1, 1)), 0
	sizes := []float64{0, 0.5, 1.0 / 3, 100, 1e9, 1e15, math.Inf(1)}
	for range 20_000 {
		r := model.Reduction{Over: model.OverAvg, Across: []model.Across{model.AcrossSum, model.AcrossAvg}[rng.IntN(2)]}
		limits, places := model.Limits{Min: -sizes[rng.IntN(len(sizes))], Max: sizes[rng.IntN(len(sizes))]}, rng.IntN(1+rng.IntN(1+exact.MaxPlaces))
		hidden := r.Hidden(float64(rng.IntN(3)), 1, model.Limits{Min: -0.5, Max: sizes[3+rng.IntN(4)]})
		hidden.Missing = int64(hidden.Optional)
		got, want, adder := hidden, hidden, model.NewMeanAdder(places, limits, true)
		var means [2]model.MeanCell
		for range 1 + rng.IntN(5) {
			units, samples, missing := int64(rng.Uint64())>>(3+rng.IntN(61)), 1+rng.Int64N(1<<rng.IntN(12)), rng.Int64N(2)*rng.Int64N(200)
			if adder.Add(&means[rng.IntN(2)], units, samples, missing) {
				r.AddSeries(&want, &model.SeriesBucket{Known: samples, Value: exact.Decimal(units, places), Missing: missing}, limits)
			}
		}
		if !means[0].Join(&means[1]) || means[0].IsEmpty() {
			continue
		}
		means[0].AddTo(&got)
		a, b := r.Figures(&got), r.Figures(&want)
		if a != b || got.Means != want.Means {
			t.Fatalf("%v within %v gives %+v and %v, want %+v and %v", r, limits, got, a, want, b)
		}
		if sum, ok := means[0].Sum(hidden.Least.Float(), hidden.Greatest.Float()); ok && r.Across == model.AcrossSum {
			if sums, sum.Rounding = sums+1, b.Rounding; sum != b {
				t.Fatalf("the sum of %+v is %v, want %v", want, sum, b)
			}
		}
	}
	if sums < 5000 {
		t.Errorf("floats gave only %d sums", sums)
	}
}
