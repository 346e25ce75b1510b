package vector

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestIntegerKernelsAgreeWithThePortableLoops(t *testing.T) {
	defer func(was bool) { accelerated = was }(accelerated)
	kernels := accelerated
	odd := []float64{
		math.NaN(), math.Inf(-1), math.Copysign(0, -1), 1 << 51, -1 << 51, 1<<51 - 1, -1<<51 - 1, 1 << 52, -1 << 52,
		-3 << 52, 1e300, 0.5, 1.0 / 3, 5e-324,
	}
	for seed := range uint64(2000) {
		results := func() string {
			rng := rand.New(rand.NewPCG(seed, 2))
			n, power, reach := 1+rng.IntN(64), math.Pow10(rng.IntN(3)), int64(1)<<rng.IntN(50)
			v, ints := make([]float64, n), make([]int64, n)
			for i := range v {
				ints[i] = rng.Int64N(2*reach) - reach
				v[i] = float64(ints[i]) / power
			}
			if seed%2 == 0 {
				v[rng.IntN(n)] = odd[rng.IntN(len(odd))]
			}
			scaled, heights, packed := make([]int64, n), make([]int32, n), slices.Repeat([]byte{0xa5}, 4*n+9)
			scaled = scaled[:ScaleAll(scaled, v, power)]
			least, greatest := Bounds(ints)
			sum := Narrow(heights, ints, rng.Int64N(9), rng.Int64())
			Pack(packed, heights, rng.Int32(), 2<<rng.IntN(5)&^2)
			return fmt.Sprint(scaled, least, greatest, Changes(ints, rng.Int64N(2)), heights, sum, string(packed),
				Wider(heights, 4<<rng.IntN(3)))
		}
		accelerated = kernels
		fast := results()
		if accelerated = false; results() != fast {
			t.Fatalf("seed %d: the kernels give\n%s, the loops\n%s", seed, fast, results())
		}
	}
}

func TestRepeatUndoesChanges(t *testing.T) {
	defer func(was bool) { accelerated = was }(accelerated)
	rng := rand.New(rand.NewPCG(1, 3))
	for _, accelerated = range []bool{accelerated, false} {
		for range 500 {
			v, numbers := make([]int64, rng.IntN(65)), []int64{1}
			for i := range v {
				if v[i] = rng.Int64N(3); v[i] != numbers[len(numbers)-1] {
					numbers = append(numbers, v[i])
				}
			}
			got := make([]int64, len(v))
			if Repeat(got, append(numbers, make([]int64, RepeatRoom)...), Changes(v, 1)); !slices.Equal(got, v) {
				t.Fatalf("got %v, want %v", got, v)
			}
		}
	}
}
