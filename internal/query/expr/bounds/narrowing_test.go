package bounds

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
)

// Readings arrive one by one, often at a corner of what was allowed. The last bounds are the true value.
func TestTheBoundsOfAWindowOnlyNarrow(t *testing.T) {
	for name := range windowFunctions {
		f, _ := WindowFunctionNamed(name)
		random, caller := rand.New(rand.NewPCG(5, 6)), NewCaller()
		t.Run(name, func(t *testing.T) {
			for range 2000 {
				w := Window{From: -1, To: 1000*(3+random.Int64N(12)) - 1}
				for at := int64(0); at < w.To; at += 1000 {
					w.Doubts = append(w.Doubts, Doubt{Point{Upper: 9, Flags: Flags{Presence: Possible}}, at, at + 999, 1, 0})
				}
				for before := caller.Call(f, &w, Exactly(0.75)); len(w.Doubts) > 0; {
					w.resolveOne(random)
					got := caller.Call(f, &w, Exactly(0.75))
					if got.Presence != Absent && (got.Lower < before.Lower-1e-7 || got.Upper > before.Upper+1e-7) {
						t.Fatalf("%v gives %v, and with one more doubt it gave %v", w, got, before)
					}
					before = got
				}
			}
		})
	}
}

// resolveOne replaces a doubt by a sample, or now and then by none.
func (w *Window) resolveOne(random *rand.Rand) {
	i := random.IntN(len(w.Doubts))
	upTo := func(most int64) int64 { return [...]int64{0, most, random.Int64N(most)}[random.IntN(3)] }
	if random.IntN(6) > 0 {
		w.Samples = append(w.Samples, promql.FPoint{T: w.Doubts[i].First + upTo(999), F: float64(upTo(9))})
		slices.SortFunc(w.Samples, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
	}
	w.Doubts = slices.Delete(w.Doubts, i, i+1)
}
