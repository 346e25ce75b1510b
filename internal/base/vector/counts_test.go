package vector

import (
	"math/rand/v2"
	"testing"
)

func TestShortfallsAreThoseOfEachLane(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for range 2000 {
			var s Shortfall
			var counts [BucketPages * Lanes]float64
			var before, after BucketLanes
			n, slots := 1+r.IntN(len(counts)), r.Int64N(1<<r.IntN(40))
			for lane := range counts {
				counts[lane], s.Totals[lane] = float64(max(slots-r.Int64N(1<<r.IntN(12)), 0)), float64(lane)
				before[lane/Lanes], after[lane/Lanes] = r.Uint64(), r.Uint64()
			}
			s.Take(counts[:], n, float64(slots), &before, &after)
			for lane, count := range counts[:n] {
				has := func(set *BucketLanes) int64 { return int64(set[lane/Lanes] >> (lane % Lanes) & 1) }
				isShort := int64(count) < slots-has(&before)-has(&after)
				if (has(&s.Short) != 0) != isShort || (has(&s.Seen) != 0) != (count > 0) || s.Totals[lane] != count+float64(lane) {
					t.Fatalf("lane %d of %d has %v of %d slots, and gets %x, %x and %v", lane, n, count, slots, s.Short, s.Seen, s.Totals[lane])
				}
			}
		}
	})
}
