package vector

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model/exact"
)

func TestHoledLanesAddUpEitherWay(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for range 5000 {
		by, lanes, size := Bounding(r.IntN(3)), r.Uint64()&r.Uint64()>>r.IntN(Lanes)|1<<r.IntN(Lanes), int64(1)<<r.IntN(48)
		h := &Holed{Values: new([Lanes]float64), Counts: new([Lanes]float64), Power: exact.Power(r.IntN(9)), Slots: 12}
		draw := func() float64 {
			if by == OfPick {
				return float64(r.Int64N(2*size)-size) / h.Power
			}
			return float64(r.Int64N(2*size) - size)
		}
		for side := range 2 {
			h.Outside[side], h.Doubtful[side], h.AtLimit[side] = r.Uint64(), r.Uint64(), r.Uint64()
		}
		for lane := range Lanes {
			h.Values[lane], h.Counts[lane], h.Limits[lane] = draw(), float64(1+r.IntN(9)), triple{Lower: draw(), Upper: draw()}
		}
		h.Limits[r.IntN(Lanes)][Lower], h.Limits[r.IntN(Lanes)][Upper] = math.Inf(-1), math.Inf(1)
		var want []exact.Sum
		for way := range eachWay {
			h.Take(lanes, by)
			got := []exact.Sum{exact.Binary(h.Stored), exact.Binary(h.All)}
			total := [...]func(int) exact.Sum{OfMean: h.Binary, OfPick: h.Readings, OfSum: func(i int) exact.Sum { return h.Units(i, 2) }}[by]
			for which := range Upper + 1 {
				got = append(got, exact.Binary(h.Least[which]), exact.Binary(h.Greatest[which]), total(which))
			}
			if way == 0 {
				want = got
			}
			if !slices.EqualFunc(got, want, func(a, b exact.Sum) bool { return !a.Less(b) && !b.Less(a) }) {
				t.Fatalf("bounding %d gives %v for %v", by, got, want)
			}
		}
	}
}
