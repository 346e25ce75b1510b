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
		codes, cuts := make([]byte, 2000, 2000+Overread), make([]Cut, 1+rng.IntN(3))
		for i := range codes {
			codes[i] = byte(rng.Uint32())
		}
		for i := range cuts {
			c := &cuts[i]
			c.From, c.Codes, c.Width, c.Slot = rng.Uint32N(100), rng.Uint32N(500), rng.Uint32N(3), rng.Uint32N(720)
			c.To, c.Marks = c.From+rng.Uint32N(100)>>rng.IntN(8), [...]uint64{rng.Uint64(), rng.Uint64(), rng.Uint64(), rng.Uint64()}
		}
		g := Cutting{Pieces: room, Codes: codes, Flags: &flags, Weights: weights, NextPieces: room[:rng.IntN(50)], NextCodes: codes[:rng.IntN(500)]}
		var summed [2][]Cut
		var added [2][]int32
		for way, with := range []bool{false, kernels} {
			accelerated, summed[way], added[way] = with, slices.Clone(cuts), slices.Repeat([]int32{-5}, len(counts))
			g.Sum(summed[way])
			g.Sum(summed[way])
			AddCounts(added[way], counts)
		}
		if !slices.Equal(summed[0], summed[1]) || !slices.Equal(added[0], added[1]) {
			t.Fatalf("the loops give %v and %v", summed, added)
		}
	}
}
