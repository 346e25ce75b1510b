package totals

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
)

func TestADayOfSilencesCountsAsEachWould(t *testing.T) {
	const period, lanes = 5000, 4
	r := rand.New(rand.NewPCG(1, 2))
	for range 3000 {
		var got, want Worker
		grid, p, reach := randomGrid(r), pace{period, period * [...]int64{1, 2, 6, 12}[r.IntN(4)]}, period*r.Int64N(20)
		for _, w := range [...]*Worker{&got, &want} {
			w.windows.reset(p, &grid, reach)
			w.hidden = make([]int64, grid.Buckets)
		}
		for lane := range lanes {
			got.silences[lane].buckets = int32(min(r.IntN(3*grid.Buckets), grid.Buckets))
		}
		want.silences = got.silences
		const daySlots = model.Day / period
		for origin := int32(0); origin < 3*daySlots; origin += daySlots {
			var day []silence
			for lane := range uint8(lanes) {
				for from := r.IntN(3); from < daySlots; from += 1 + r.IntN(1<<r.IntN(9)) {
					to := min(from+1+r.IntN(1<<r.IntN(7)), daySlots)
					day = append(day, silence{uint16(from), uint16(to), lane})
					want.countSilence(lane, slots{origin + int32(from), origin + int32(to)}, 0)
					from = to
				}
			}
			got.countDay(day, origin)
		}
		if got.silences != want.silences || !slices.Equal(got.hidden, want.hidden) || !slices.Equal(got.odd, want.odd) {
			t.Fatalf("%+v in %+v: got %v and %v, and not %v and %v", p, grid, got.silences[:lanes], got.hidden, want.silences[:lanes], want.hidden)
		}
	}
}
