package model_test

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/model"
)

func TestAListHasEveryHoleAndCountsTheReadings(t *testing.T) {
	const period, start = 10, 1000
	var counted, all, full int64
	for seed := range uint64(120) {
		rng, slots := rand.New(rand.NewPCG(seed, 3)), []int{12, 200, 6000}[min(seed%40/20+seed%40/36, 2)]
		life := model.Span{From: start + period*rng.Int64N(2)*rng.Int64N(9), To: []int64{model.Forever, start + int64(slots+1)*period}[rng.IntN(2)]}
		facts := facttest.History(rng, 1, period, start, slots, 4+int(seed%3)*4)
		if seed%2 == 0 {
			facts = facttest.MostlyRegular(rng, 1, period, start, slots)
		}
		var kept keptRuns
		for _, f := range facttest.Scatter(rng, facts) {
			kept.add(f)
		}
		for i := range 100 {
			w := model.Span{From: start + (rng.Int64N(int64(slots)+10)-5)*period + rng.Int64N(2)*rng.Int64N(period)}
			w.To = model.Ceil(w.From+1+rng.Int64N(1+int64(slots)*period>>(i%8)), []int64{1, period}[i%2])
			var list model.HoleList
			var c model.Census
			kept.List(&list, &c, period, life, w)
			before, _ := kept.Count(c.Uncounted[0])
			after, _ := kept.Count(c.Uncounted[1])
			stored, _ := kept.Count(w.Intersect(life))
			if before+c.Stored+after != stored || c.Counts != kept.Counts(period, life, w) {
				t.Fatalf("seed %d: the census of %v is %+v, with %d and %d uncounted; want %d stored", seed, w, c, before, after, stored)
			}
			got := list.Others
			for _, train := range list.Trains {
				for _, g := range train.Gaps {
					got = append(got, model.Hole{From: (train.Slot + g.From()) * period, To: (train.Slot + g.To()) * period, Count: g.Length()})
				}
			}
			counted, all, full = counted+c.Stored, all+stored, full+int64(len(got)-len(list.Others))
			slices.SortFunc(got, func(a, b model.Hole) int { return cmp.Compare(a.From, b.From) })
			want := kept.Holes(nil, life, w)
			if !slices.EqualFunc(got, want, func(a, b model.Hole) bool { return a.Span() == b.Span() && a.Count == b.Count }) {
				t.Fatalf("seed %d: %v has %v, want %v", seed, w, got, want)
			}
		}
	}
	if counted < all*9/10 || full < 10_000 {
		t.Errorf("the numbers told of only %d of %d readings, among %d full gaps", counted, all, full)
	}
}
