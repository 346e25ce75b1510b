package vector

import (
	"math/rand/v2"
	"testing"
)

func TestLatestKeepsLaterReadings(t *testing.T) {
	eitherWay(t, func(t *testing.T, r *rand.Rand) {
		for range 1000 {
			l, s := Latest{Begins: 1 << 40, Lanes: r.Uint64()}, Scaling{Factor: 3, Power: 100}
			var times [Lanes + 3]int64
			var values [Lanes + 3]float64
			for lane := range Lanes {
				l.Heights[lane], l.Phases[lane], s.Bases[lane] = r.Int32N(1000), r.Int32N(4), float64(r.IntN(100)-50)
				times[lane], values[lane] = l.Begins+r.Int64N(4), r.Float64()
			}
			first, wantTimes, wantValues := r.IntN(Lanes), times, values
			n := 1 + r.IntN(Lanes-first)
			for i := range n {
				if lane := first + i; l.Lanes>>lane&1 != 0 && times[i]-l.Begins <= int64(l.Phases[lane]) {
					wantTimes[i], wantValues[i] = l.Begins+int64(l.Phases[lane]), (s.Bases[lane]+float64(l.Heights[lane]))*3/100
				}
			}
			if l.Pour(times[:n], values[:], first, &s); times != wantTimes || values != wantValues {
				t.Fatalf("got %v at %v, for %v at %v", values, times, wantValues, wantTimes)
			}
		}
	})
}
