package vector

import (
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"
)

func TestFlipsAreAddedUpToARowOrPicked(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for n := range 2000 {
			all, row := make([]uint16, n%100+flipsAtOnce), r.IntN(128)
			for i := range all {
				all[i] = uint16(r.Uint32())
			}
			slices.Sort(all[:n%100])
			var lanes [4]uint64
			for range 1 << r.IntN(9) {
				lanes[r.IntN(4)] |= 1 << r.IntN(Lanes)
			}
			var want Flipped
			var picked []uint16
			for _, f := range all[:n%100] {
				chosen, sign := int32(lanes[f%256/Lanes]>>(f%Lanes)&1), int32(f/256%2)*2-1
				if int(f/512) <= row {
					want = Flipped{want.All + sign, want.Rows + sign*int32(f/512), want.Chosen + sign*chosen}
				}
				picked = append(picked, []uint16{f}[:chosen]...)
			}
			flips, _ := binary.Append(nil, binary.LittleEndian, all)
			flips = flips[:n%100*2]
			if got := AddFlips(flips, row, &lanes); got != want || !slices.Equal(AppendOfLanes(nil, flips, &lanes), picked) {
				t.Fatalf("got %+v, want %+v, or else other flips than %v", got, want, picked)
			}
		}
	})
}
