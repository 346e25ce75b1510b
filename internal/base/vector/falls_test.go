package vector

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestFallsAreTheValuesThatALowerOneFollows(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for range 2000 {
			values, want, wantWhole := make([]float64, r.IntN(40)), 0.0, true
			for i := range values {
				values[i] = float64(r.IntN(9)-2) + float64(r.IntN(30)/29)/2
				if i > 0 && values[i] < values[i-1] {
					want, wantWhole = want+values[i-1], wantWhole && values[i-1] == math.Trunc(values[i-1])
				}
			}
			if sum, whole := Falls(values); sum != want || whole != wantWhole {
				t.Fatalf("%v gives %v and %t, want %v and %t", values, sum, whole, want, wantWhole)
			}
		}
	})
}
