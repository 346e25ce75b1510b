package vector

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTotalsOfLanes(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for range 1000 {
			var tally Tally
			var bases [Lanes]int64
			var readings, sum int64
			lanes := r.Uint64() >> r.IntN(Lanes+1)
			for lane := range Lanes {
				tally.Count[lane], tally.Figure[lane], bases[lane] = r.Int32N(3000), int32(r.Uint32()), r.Int64N(1<<39)-1<<38
				if n := int64(tally.Count[lane]); lanes>>lane&1 != 0 {
					readings, sum = readings+n, sum+n*bases[lane]+int64(tally.Figure[lane])
				}
			}
			if n, got := tally.Total(lanes, &bases); n != readings || got != sum {
				t.Fatalf("%d readings add up to %d, for %d and %d", n, got, readings, sum)
			}
		}
	})
}

func TestStepsAddUp(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for n := range 100 {
			steps, got, want := make([]int64, n+Block), make([]float64, n+Block), make([]float64, n+Block)
			var level, most int64
			for i := range steps {
				steps[i], got[i], want[i] = r.Int64N(1<<40)-1<<39, float64(i), float64(i)
				if i < n {
					level += steps[i]
					want[i], most = want[i]+float64(10*level), max(most, level, -level)
				}
			}
			after := steps[n]
			size := AddUp(steps[:n])
			AddMultiples(got, steps[:n], 10)
			if size < most || size > 2*most+1 || steps[n] != after || !slices.Equal(got, want) {
				t.Fatalf("got %v of size %d, for %v of size %d", got, size, want, most)
			}
		}
	})
}
