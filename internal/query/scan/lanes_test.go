package scan

import (
	"math"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/facttest"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
)

// Lanes that are added together, with kernels or without, make the cell that they make one by one.
func TestLanesAddUpAsSourcesDo(t *testing.T) {
	const period = 10
	defer func(was bool) { accelerated = was }(accelerated)
	rng, kernels := rand.New(rand.NewPCG(1, 2)), accelerated
	for range 2000 {
		r := model.Reduction{Over: facttest.Overs[rng.IntN(len(facttest.Overs))],
			Across: facttest.Acrosses[rng.IntN(len(facttest.Acrosses))]}
		sources := make([]source, tile.Lanes)
		from := tile.CutSlot{Slot: 5, Offset: rng.Int32N(2)}
		to := tile.CutSlot{Slot: 6 + rng.Int64N(5), Offset: rng.Int32N(2)}
		b := bucketLanes{counts: new([tile.Lanes]float64), values: new([tile.Lanes]float64),
			times: new([tile.Lanes]int64)}
		for lane := range sources {
			sources[lane].limits = []model.Limits{{Min: 0, Max: 9}, {Min: -9, Max: -1},
				{Min: math.Inf(-1), Max: math.Inf(1)}}[rng.IntN(41)/20]
			for slot, absent := from.Slot, rng.IntN(4); slot < to.Slot+int64(to.Offset); slot++ {
				switch outside := rng.IntN(2) == 0; {
				case rng.IntN(3) < absent:
				case slot == from.Slot && from.Offset > 0 && outside:
					from.Early.Flip(lane)
				case slot == to.Slot && outside:
					to.Late.Flip(lane)
				default:
					b.counts[lane], b.values[lane], b.times[lane] = b.counts[lane]+1,
						float64(rng.IntN(60)*60), slot*period
					if slot == to.Slot {
						to.Early.Flip(lane)
					} else if slot == from.Slot && from.Offset > 0 {
						from.Late.Flip(lane)
					}
				}
			}
		}
		if r.Over == model.OverCount {
			b.values = b.counts
		}
		b.begin(sources, r.Over, period)
		b.cut(&from, &to, 0, math.MaxUint64)
		lanes := rng.Uint64() | rng.Uint64()>>rng.IntN(70)
		var want model.Cell
		b.addEach(&want, r, lanes)
		for _, accelerated = range []bool{false, kernels} {
			var got model.Cell
			b.addTo(&got, r, lanes)
			if !nearlyEqual(r.Across, got, want) {
				t.Fatalf("%v, with kernels %v:\ngot  %+v\nwant %+v", r, accelerated, got, want)
			}
		}
	}
}

func nearlyEqual(a model.Across, got, want model.Cell) bool {
	figures := func(c *model.Cell) []float64 {
		observed, lower, upper := a.Figures(c)
		return []float64{observed, lower, upper, float64(c.Stored), float64(c.Missing),
			float64(c.Certain), float64(c.Optional)}
	}
	for i, w := range figures(&want) {
		if g := figures(&got)[i]; g != w && !(math.Abs(g-w) < 1e-9) && !(math.IsNaN(g) && math.IsNaN(w)) {
			return false
		}
	}
	return true
}
