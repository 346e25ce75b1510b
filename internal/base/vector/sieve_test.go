package vector

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestASieveKeepsThePiecesOfSomeRanks(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	var s Sieve
	for range 1000 {
		room, ranks := make([]uint32, 100), [4]uint64{rng.Uint64(), rng.Uint64(), 0, rng.Uint64() | rng.Uint64()}
		for i := range room {
			room[i] = rng.Uint32()
		}
		pieces := room[:rng.IntN(len(room)+1)]
		want, before := []uint32{7}, []int{0}
		for _, p := range pieces {
			if ranks[p>>24/64]>>(p>>24%64)&1 != 0 {
				want = append(want, p)
			}
			before = append(before, len(want)-1)
		}
		for way := range eachWay {
			got := Sift(&s, []uint32{7}, pieces, &ranks)
			if !slices.Equal(got, want) {
				t.Fatalf("way %d keeps %v, and not %v", way, got, want)
			}
			for i, n := range before {
				if s.Before(i) != n {
					t.Fatalf("way %d keeps %d before piece %d, and not %d", way, s.Before(i), i, n)
				}
			}
		}
	}
}
