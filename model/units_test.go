package model_test

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

func TestUnitsAddToACellAsTheirSumsDo(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	sizes := []float64{0, 0.5, 1.0 / 3, 100, 1e9, 1e15, math.Inf(1)}
	for range 20_000 {
		r := model.Reduction{
			Over:   []model.Over{model.OverAvg, model.OverAvg, model.OverSum}[rng.IntN(3)],
			Across: []model.Across{model.AcrossSum, model.AcrossAvg, model.AcrossMin, model.AcrossMax}[rng.IntN(4)],
		}
		limits, places := model.Limits{Min: -sizes[rng.IntN(len(sizes))], Max: sizes[rng.IntN(len(sizes))]}, rng.IntN(1+rng.IntN(1+exact.MaxPlaces))
		var got, want model.Cell
		adder := r.UnitAdder(places, limits)
		for range 1 + rng.IntN(5) {
			units, samples, missing := int64(rng.Uint64())>>(3+rng.IntN(61)), 1+rng.Int64N(1<<rng.IntN(12)), rng.Int64N(2)*rng.Int64N(200)
			adder.Add(&got, units, samples, missing)
			r.AddSeries(&want, &model.SeriesBucket{Known: samples, Value: exact.Decimal(units, places), Missing: missing}, limits)
		}
		if a, b := r.Figures(&got), r.Figures(&want); a != b || got.Means != want.Means || got.Stored != want.Stored || got.Missing != want.Missing {
			t.Fatalf("%v within %v gives %+v and %v, want %+v and %v", r, limits, got, a, want, b)
		}
	}
}
