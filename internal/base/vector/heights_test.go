package vector

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestHeightsAreDescribedAndAdded(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for n := 1; n < 200; n++ {
			v, got, want := make([]int32, n), make([]int64, n+1), make([]int64, n+1)
			base, total := r.Int64N(1<<40)-1<<39, int32(0)
			for i := range v {
				v[i], got[i] = int32(r.Uint32()), r.Int64N(1<<50)
				want[i], total = got[i]+int64(v[i])+base, total+v[i]
			}
			AddWidened(got, v, base)
			least, greatest, sum := Describe(v)
			if least != slices.Min(v) || greatest != slices.Max(v) || sum != total || !slices.Equal(got, want) {
				t.Fatalf("%v gives %d, %d, %d and %v", v, least, greatest, sum, got)
			}
		}
	})
}
