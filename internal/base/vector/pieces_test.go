package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestPiecesAndCountsAddUpAlikeWithAndWithoutKernels(t *testing.T) {
	defer func(was bool) { accelerated = was }(accelerated)
	kernels, rng := accelerated, rand.New(rand.NewPCG(1, 2))
	for range 2000 {
		var flags [16]byte
		for i := range flags {
			flags[i] = byte(rng.IntN(64))
		}
		room, weights, counts := make([]uint32, 200), make([]int32, 256*rng.IntN(2)), make([]uint16, rng.IntN(40))
		for i := range room {
			from := rng.IntN(720)
			room[i] = uint32(from|(from+1+rng.IntN(720-from))<<10) | rng.Uint32()<<20
		}
		for i := range weights {
			weights[i] = rng.Int32N(math.MaxInt32)
		}
		for i := range counts {
			counts[i] = uint16(rng.Uint32())
		}
		pieces, slot := room[:rng.IntN(len(room))], rng.IntN(720)
		var sums [2]PieceSums
		var covering [2][]uint32
		var added [2][]int32
		for way, with := range []bool{false, kernels} {
			accelerated, sums[way], added[way] = with, PieceSums{Flagged: [8]int32{1, 2}, Weighed: 3}, slices.Repeat([]int32{-5}, len(counts))
			covering[way] = SumPieces(&sums[way], nil, pieces, slot, &flags, weights)
			AddCounts(added[way], counts)
		}
		if sums[0] != sums[1] || !slices.Equal(covering[0], covering[1]) || !slices.Equal(added[0], added[1]) {
			t.Fatalf("%d pieces before slot %d: the loops give %v, %v and %v", len(pieces), slot, sums, covering, added)
		}
	}
}
