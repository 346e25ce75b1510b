package vector

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestFallsAreTheValuesThatALowerOneFollows(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for range 2000 {
			values, want, wantWhole := make([]float64, r.IntN(40)), 0.0, true
			for i := range values {
				values[i] = float64(r.IntN(9)-2) + float64(r.IntN(30)/29)/2
				if i > 0 && values[i] < values[i-1] {
					want, wantWhole = want+values[i-1], wantWhole && values[i-1] == math.Trunc(values[i-1])
				}
			}
			if sum, whole := Falls(values); sum != want || whole != wantWhole {
				t.Fatalf("%v gives %v and %t, want %v and %t", values, sum, whole, want, wantWhole)
			}
		}
	})
}

func TestATrendFollowsEachLane(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for range 300 {
			var got, want Trend
			got.Reset()
			want.Reset()
			rows := make([]Row, 2+r.IntN(9))
			for i := range rows {
				for lane := range rows[i] {
					if rows[i][lane] = r.Int32N(2) * r.Int32N(5); rows[i][lane] > 0 {
						want.take(lane, int32(7+i), rows[i][lane])
					}
				}
			}
			cut := 1 + r.IntN(len(rows)-1)
			got.Follow(rows[:cut], 7)
			got.Follow(rows[cut:], 7+cut)
			for lane, n := range got.Count {
				got.FirstRow[lane] *= min(n, 1) // which means nothing without a reading
			}
			if got != want {
				t.Fatalf("%v gives %v, want %v", rows, got, want)
			}
		}
	})
}
