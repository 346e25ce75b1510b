package model_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestRestoringIsAddingEachFact(t *testing.T) {
	const period, start = 10, 1000
	var restorer model.Restorer
	for seed := range uint64(4000) {
		rng := rand.New(rand.NewPCG(seed, 2))
		history := facttest.History(rng, 1, period, start, []int{4, 12, 40, 400}[rng.IntN(4)], 1+rng.IntN(6))
		earlier, later := facttest.Scatter(rng, history), facttest.Scatter(rng, history)
		var saved, newer keptRuns
		for _, f := range earlier[:rng.IntN(len(earlier)+1)] {
			saved.add(f)
		}
		want := saved
		var known []model.Known
		for _, f := range later[:rng.IntN(len(later)+1)] {
			want.add(f)
			newer.Add(&f, func(part model.Fact, _ model.Span) { known = append(known, part.Known()) })
		}
		got, err := restorer.Restore(period, model.Ending{}, saved.Stretch(nil, -1, model.Forever), known)
		g, w := got.Stretch(nil, -1, model.Forever), want.Stretch(nil, -1, model.Forever)
		if err != nil || !slices.Equal(g, w) {
			t.Fatalf("seed %d: %v, holes\n%v, want\n%v", seed, err, g, w)
		}
	}
}

func TestRestoringRefusesAReadingThatComesTwice(t *testing.T) {
	k := model.Known{Epoch: 100, From: 100, To: 120, Count: 2}
	saved := []model.Hole{{Epoch: model.NoEpoch, To: model.Forever}}
	if _, err := new(model.Restorer).Restore(10, model.Ending{}, saved, []model.Known{k, k}); err == nil {
		t.Error("it was accepted")
	}
}
