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
		const all = BucketPages * Lanes
		h, fitted := &Bucket{Values: make([]float64, all), Counts: make([]float64, all), Slots: 12}, 0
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
			for lane := range all {
				h.Values[lane], h.Counts[lane], h.Limits[lane] = draw(), float64(1+r.IntN(9)), quad{Lower: draw(), Upper: draw()}
			}
			h.Limits[r.IntN(all)][Lower], h.Limits[r.IntN(all)][Upper] = math.Inf(-1), math.Inf(1)
			for range 3 {
				first := r.IntN(BucketPages)
				end := first + 1 + r.IntN(BucketPages-first)
				for i := range h.Pages {
					p, two := &h.Pages[i], func() [2]uint64 { return [...]uint64{r.Uint64(), r.Uint64()} }
					p.Outside, p.Doubtful, p.AtLimit = two(), two(), two()
					p.Holed = (r.Uint64()&r.Uint64()>>r.IntN(Lanes))&^1 | 2<<r.IntN(Lanes-1)
					p.Complete = r.Uint64()>>r.IntN(Lanes)&^p.Holed | 1
				}
				hasComplete, _ := h.Take(first, end)
				twin, d, rounded := *h, new(Digest), false
				twin.Clear()
				var terms [4][]float64
				for page := first; page < end; page++ {
					p, at := &h.Pages[page], page*Lanes
					d.Take((*[Lanes]float64)(h.Values[at:]), (*[Lanes]float64)(h.Counts[at:]), p.Complete, map[Bounding]float64{OfMean: h.power}[by])
					twin.Readings[Complete], rounded = twin.Readings[Complete]+d.Count, rounded || d.Inexact
					for lane := range Lanes {
						if p.Holed>>lane&1 != 0 {
							twin.TakeLane(new(twin.absence(at + lane)))
							for which, term := range twin.room[twin.holed-1][:Complete] {
								terms[which] = append(terms[which], term)
							}
						} else if p.Complete>>lane&1 != 0 {
							terms[Complete] = append(terms[Complete], d.Figure(lane))
						}
					}
				}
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
						fitted, right = fitted+1, right && (by != OfMean || h.Rounded == rounded)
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
