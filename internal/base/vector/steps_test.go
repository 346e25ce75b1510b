package vector

import (
	"math"
	"slices"
	"testing"
)

func TestStepsPassOverWhatIsNoNumber(t *testing.T) {
	nan := math.NaN()
	for range eachWay {
		for n := 1; n < 20; n++ {
			of := func(three ...float64) []float64 { return slices.Repeat(three, 7)[:n] }
			greater, less, counts := of(2, 2, 2), of(2, 2, 2), make([]int32, n)
			Keep(greater, of(1, 3, 9), of(0, 0, nan), false)
			Keep(less, of(1, 3, 0), of(0, 0, nan), true)
			CountNumbers(counts, of(1, nan, 0))
			if !slices.Equal(greater, of(2, 3, 2)) || !slices.Equal(less, of(1, 2, 2)) || !slices.Equal(counts, slices.Repeat([]int32{1, 0, 1}, 7)[:n]) {
				t.Fatalf("the steps have %v, %v and %v", greater, less, counts)
			}
			for _, last := range []float64{nan, math.Inf(1), math.Inf(-1), math.Copysign(0, -1)} {
				usual := of(0, -1e300, 5e-324)
				if FirstUnusual(usual) != n || FirstUnusual(append(usual, last, nan)) != n {
					t.Fatalf("%v is not found after %v", last, usual)
				}
			}
		}
	}
}
