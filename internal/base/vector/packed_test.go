package vector

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAddPackedAddsEachNumber(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		width, n := rng.IntN(WidestPacked+1), Block*rng.IntN(20)
		least, factor := -rng.Int32N(1<<width), []int64{1, -1, 100, -1 << 31, 1 << 31, 1 << 40}[rng.IntN(6)]
		packed, before, want := make([]byte, n*width/8, n*width/8+rng.IntN(2)*Overrun), make([]int64, n+1), make([]int64, n+1)
		for i := range n {
			number := rng.Int64N(1 << width)
			for bit := range width {
				packed[(i*width+bit)/8] |= byte(number>>bit&1) << ((i*width + bit) % 8)
			}
			before[i] = rng.Int64()
			want[i] = before[i] + (number+int64(least))*factor
		}
		for way := range eachWay {
			got := slices.Clone(before)
			AddPacked(got[:n], packed, width, least, factor)
			if !slices.Equal(got, want) {
				t.Fatalf("way %d, %d bits from %d, times %d: got %v, want %v", way, width, least, factor, got, want)
			}
		}
	}
}
