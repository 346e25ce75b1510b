package vector

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestKernelsAgreeWithThePortableLoops(t *testing.T) {
	defer func(was bool) { accelerated = was }(accelerated)
	kernels := accelerated
	for seed := range uint64(500) {
		results := func() string {
			rng := rand.New(rand.NewPCG(seed, 1))
			v, codes := make([]float64, rng.IntN(70)), make([]byte, 4*70)
			for i := range v {
				v[i] = []float64{math.Inf(1), rng.NormFloat64(), float64(rng.IntN(9)), 1e300}[min(rng.IntN(20), 1+rng.IntN(3))]
			}
			for i := range codes {
				codes[i] = byte(rng.Uint32())
			}
			sum, raised, decoded := make([]float64, len(v)), slices.Clone(v), slices.Clone(v)
			Raise(raised, 0.1)
			Add(sum, v, raised)
			AddCodes(decoded, codes, 1<<rng.IntN(3), Scale{-7, 4096, math.Pow10(rng.IntN(3))})
			Divide(raised, raised, 100)
			least, greatest := Extremes(v)
			by, joined, below7 := Combiner(rng.IntN(3)), slices.Clone(v), make([]uint64, 2)
			by.Each(joined, decoded)
			by.All(joined[len(v)/2:], 3)
			whole, numbers := make([]float64, len(v)), make([]int32, len(v))
			for i := range whole {
				numbers[i] = rng.Int32N(1<<rng.IntN(20)) - 3
				whole[i] = float64(8*numbers[i])/100 + float64(rng.IntN(100)/99)/1000
			}
			Below(below7, numbers, 7)
			union, isWhole := Whole(whole, 100, -24, 0x1p-45)
			packed := AppendCodes([]byte{1}, whole, 100, -24, 3, 1<<rng.IntN(3))
			beyond := AppendBeyond([]float64{1}, v, float64(rng.IntN(9)), float64(2*rng.IntN(2)-1))
			count, below, above := Split(v, float64(rng.IntN(9)))
			return fmt.Sprint(sum, raised, decoded, least, greatest, count, below, above,
				joined, below7, union, isWhole, string(packed), beyond,
				SumCodes(codes[1:1+4*rng.IntN(50)], 1<<rng.IntN(3)))
		}
		accelerated = kernels
		fast := results()
		if accelerated = false; results() != fast {
			t.Fatalf("seed %d: the kernels give\n%s, the loops\n%s", seed, fast, results())
		}
	}
}

func TestSumCodes(t *testing.T) {
	for _, width := range []int{1, 2, 4} {
		for _, n := range []int{0, 1, 7, 9, 120, 4096} {
			codes := slices.Repeat([]byte{0xff}, n*width+Overread)[:n*width]
			if got, want := SumCodes(codes, width), uint64(n*min(1<<(8*width)-1, math.MaxInt32)); got != want {
				t.Errorf("%d codes of %d bytes: got %d, want %d", n, width, got, want)
			}
		}
	}
}
