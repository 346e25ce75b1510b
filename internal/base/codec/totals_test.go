package codec

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model/exact"
)

func TestTotalsAreThoseOfTheSamples(t *testing.T) {
	const trials = 5000
	rng, served := rand.New(rand.NewPCG(1, 1)), 0
	for range trials {
		values, before := make([]float64, 1+rng.IntN(1<<rng.IntN(10))), make([]int, 1+rng.IntN(4))
		digits, power, factor := rng.Int64N(1<<rng.IntN(53)), exact.Power(rng.IntN(4)), []int64{1, 1, 3, 4096}[rng.IntN(4)]
		rises, reach, oneIn := rng.Int64N(2), 1+rng.Int64N(1<<rng.IntN(30)), 1<<rng.IntN(6)
		for i := range values {
			if rng.IntN(oneIn) == 0 {
				digits += rng.Int64N(2*reach) - reach*(1-rises)
			}
			values[i] = float64(digits*factor) / power
		}
		const first = 7
		for i := range before {
			before[i] = first + rng.IntN(len(values)+1)
		}
		slices.Sort(before)
		r, got := Reader{B: AppendSamples(nil, values)}, make([]int64, len(before))
		places, ok := r.Totals(got, before, first, len(values))
		if !ok {
			continue
		}
		served++
		for i, k := range before {
			if r.Err() != nil || exact.Total(values[:k-first]).Add(exact.Decimal(-got[i], places)).Sign() != 0 {
				t.Fatalf("the first %d of %v add up to %d in %d places (%v)", k-first, values, got[i], places, r.Err())
			}
		}
	}
	if served < trials*3/4 {
		t.Errorf("only %d of %d were served", served, trials)
	}
}
