package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// One bucket serves all rounds, so that it meets figures for which it was not cut.
func TestBucketsAddUpTheirLanesExactly(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		h, fitted := &Bucket{Values: new([Lanes]float64), Counts: new([Lanes]float64), Slots: 12}, 0
		for range 3000 {
			by, size, places := Bounding(r.IntN(3)), int64(1)<<r.IntN(48), r.IntN(9)
			h.Begin(by, places)
			draw := func() float64 {
				if by == OfPick {
					return float64(r.Int64N(2*size)-size) / (h.power + float64(r.IntN(500)/499*2))
				}
				return float64(r.Int64N(2*size) - size)
			}
			counted := [...]func(float64) exact.Sum{
				OfMean: exact.Binary, OfPick: exact.Of, OfSum: func(units float64) exact.Sum { return SumOfUnits(units, places) },
			}[by]
			for side := range 2 {
				h.Outside[side], h.Doubtful[side], h.AtLimit[side] = r.Uint64(), r.Uint64(), r.Uint64()
			}
			for lane := range Lanes {
				h.Values[lane], h.Counts[lane], h.Limits[lane] = draw(), float64(1+r.IntN(9)), quad{Lower: draw(), Upper: draw()}
			}
			h.Limits[r.IntN(Lanes)][Lower], h.Limits[r.IntN(Lanes)][Upper] = math.Inf(-1), math.Inf(1)
			for range 3 {
				holed := (r.Uint64()&r.Uint64()>>r.IntN(Lanes))&^1 | 2<<r.IntN(Lanes-1)
				complete := r.Uint64()>>r.IntN(Lanes)&^holed | 1
				hasComplete := h.Take(complete, holed)
				twin, d := *h, new(Digest)
				twin.Readings = quad{}
				var terms [4][]float64
				for lane := range Lanes {
					if holed>>lane&1 != 0 {
						for which, term := range twin.figures(lane, by) {
							terms[which] = append(terms[which], term)
						}
					}
				}
				d.Take(h.Values, h.Counts, complete, map[Bounding]float64{OfMean: h.power}[by])
				terms[Complete], twin.Readings[Complete] = d.room[d.from:d.to], d.Count
				for which, own := range terms {
					if which == Complete && !hasComplete {
						h.Suit(d)
						break
					}
					got, want := exact.Of(7), exact.Of(7)
					for _, term := range own {
						want = want.Add(counted(term))
					}
					h.AddTo(&got, which)
					right := h.Least[which] == slices.Min(own) && h.Greatest[which] == slices.Max(own)
					if which == Complete {
						fitted, right = fitted+1, by != OfMean || min(h.Least[which], 0) == min(d.Least, 0) && max(h.Greatest[which], 0) == max(d.Greatest, 0) && h.Rounded == d.Inexact
					}
					if !right || got.Less(want) || want.Less(got) || h.Readings[which] != twin.Readings[which] {
						t.Fatalf("bounding %d, figure %d: got %v for %v, from %v", by, which, got, want, own)
					}
				}
			}
		}
		if accelerated && fitted < 6000 {
			t.Errorf("the kernel added only %d of 9000 sets of complete lanes", fitted)
		}
	})
}
