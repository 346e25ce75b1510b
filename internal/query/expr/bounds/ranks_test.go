package bounds

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAQuantileOfManyIsThatOfAWholeSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		points, kinds, doubts := make([]Point, 1+random.IntN(600)), 1+random.IntN(1<<random.IntN(12)), random.IntN(3)
		var certain, possible []float64
		for i := range points {
			v := float64(random.IntN(kinds))
			if points[i] = Exactly(v); random.IntN(50) < doubts {
				points[i].Presence, possible = Possible, append(possible, v)
			} else {
				certain = append(certain, v)
			}
		}
		slices.Sort(possible)
		share, want := min(max(1.2*random.Float64()-0.1, 0), 1), inf
		for j := max(0, 1-len(certain)); j <= len(possible); j++ {
			all := slices.Sorted(slices.Values(slices.Concat(certain, possible[:j])))
			want = min(want, quantileOf(share, len(all), func(i int) float64 { return all[i] }))
		}
		if got := leastQuantile(share, points, func(p Point) float64 { return p.Lower }, quantileOf); got != want {
			t.Fatalf("the least quantile %v of %v and possibly %v is %v, not %v", share, certain, possible, want, got)
		}
	}
}
