package vector

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestUnpackGivesEachNumbersBitsAndWritesNoMore(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		n, at, width, least := rng.IntN(40), rng.UintN(30), rng.UintN(widestUnpacked+2), rng.Int64()
		b := make([]byte, 400)
		for i := range b {
			b[i] = byte(rng.Uint32())
		}
		b = b[:rng.IntN(8+n*int(width)/7)]
		got, want := make([]int64, n+9), make([]int64, n+9)
		done := Unpack(got[:n], b, at, width, least)
		for i := 0; i < n && done; i++ {
			for k := range width {
				if bit := at + uint(i)*width + k; bit/8 < uint(len(b)) {
					want[i] |= int64(b[bit/8]>>(bit%8)&1) << k
				}
			}
			want[i] += least
		}
		if !slices.Equal(got, want) {
			t.Fatalf("%d numbers of %d bits from bit %d of %x are %v, want %v", n, width, at, b, got, want)
		}
	}
}

func TestTheKernelsForSamplesAgreeWithThePortableLoops(t *testing.T) {
	defer func(was bool) { accelerated = was }(accelerated)
	kernels := accelerated
	for seed := range uint64(2000) {
		results := func() string {
			rng := rand.New(rand.NewPCG(seed, 2))
			n, shift := rng.IntN(40), rng.IntN(64)
			v, values := make([]int64, n+9), make([]float64, n+9)
			for i := range v {
				v[i] = int64(rng.Uint64()) >> shift
			}
			Accumulate(v[:n], rng.Int64N(1000), seed%2 == 0)
			Unscale(values, v[:n], float64(1+rng.IntN(3)), math.Pow10(rng.IntN(4)))
			return fmt.Sprint(v, values)
		}
		accelerated = kernels
		fast := results()
		accelerated = false
		if results() != fast {
			t.Fatalf("seed %d: the kernels give\n%s, the loops\n%s", seed, fast, results())
		}
	}
}
