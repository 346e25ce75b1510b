package vector

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNarrowLevelsAddUpAlikeWithAndWithoutKernels(t *testing.T) {
	defer func(was bool) { accelerated = was }(accelerated)
	kernels := accelerated
	for seed := range uint64(500) {
		results := func() string {
			rng := rand.New(rand.NewPCG(seed, 1))
			bases, width := make([]int32, 1+rng.IntN(4)), []int{0, 1, 2, 4}[rng.IntN(4)]
			n := len(bases) * 4 * (1 + rng.IntN(8))
			levels, steps, codes := make([]int32, n), make([]int32, n+1), make([]byte, n*width)
			for i := range bases {
				bases[i] = rng.Int32N(2000) - 1000
			}
			for i := range codes {
				codes[i] = byte(rng.IntN(128))
			}
			for range rng.IntN(6) {
				by := rng.Int32N(100) - 50
				steps[rng.IntN(n+1)] += by
				steps[rng.IntN(n+1)] -= by
			}
			AddRuns(levels, codes, width, bases, 1, nil)
			AddRuns(levels, codes, width, bases, 10, codes)
			stepping := Stepping{Ends: []uint32{1}, Slots: n / len(bases), Kinds: uint16(rng.Uint32()), Weights: bases}
			pieces, stepped := []uint32{0}, make([]int32, n+1024)
			for range bases {
				for range rng.IntN(5) {
					from := rng.IntN(stepping.Slots)
					pieces = append(pieces, uint32(from|(from+1+rng.IntN(stepping.Slots-from))<<10|rng.IntN(16)<<20|rng.IntN(len(bases))<<24))
				}
				stepping.Ends = append(stepping.Ends, uint32(len(pieces)))
			}
			StepPieces(stepped, pieces, &stepping)
			climbed := make([]int32, n)
			Climb(climbed, levels, stepped, int32(rng.IntN(2))*math.MinInt32)
			some := climbed[rng.IntN(n):]
			sure, bound := make([]float64, n), make([]float64, n)
			Drain(sure, nil, slices.Clone(levels), 4)
			Drain(sure, sure, levels, 1)
			DrainSteps(bound, sure, steps, []float64{1, 8, math.Inf(-1)}[rng.IntN(3)])
			if slices.ContainsFunc(slices.Concat(levels, steps, stepped), func(v int32) bool { return v != 0 }) {
				t.Fatalf("seed %d: %v and %v are left", seed, levels, steps)
			}
			return fmt.Sprint(sure, bound, climbed, Peak(some, true), Peak(some, false))
		}
		accelerated = kernels
		fast := results()
		accelerated = false
		slow := results()
		if fast != slow {
			t.Fatalf("seed %d: the kernels give\n%s, the loops\n%s", seed, fast, slow)
		}
	}
}
