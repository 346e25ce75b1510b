package facttest

import (
	"math"
	"math/rand/v2"

	"github.com/lacuna-archive/lacuna/model"
)

// OddPeriod returns a period from a millisecond to days, which may or may not divide a day.
func OddPeriod(rng *rand.Rand) int64 {
	round := []int64{1, 2, 10, 100, 1000, 5000, 15_000, 28_125, 30_000, 60_000, 300_000, 675_000, model.Hour, model.Day, 3 * model.Day}
	if rng.IntN(4) > 0 {
		return round[rng.IntN(len(round))]
	}
	return 1 + rng.Int64N(2<<rng.IntN(28))
}

// Walk sets the values of a history to decimals that change by up to some number of bits, at a
// random rate and around a random level, so that every form and width of a chunk comes up.
func Walk(rng *rand.Rand, history []model.Fact, maxBits int) {
	size := int64(1) << rng.IntN(1+[]int{8, maxBits}[rng.IntN(2)])
	level := (rng.Int64N(3) - 1) << rng.IntN(maxBits+1)
	rate, drift := 1<<rng.IntN(10), rng.Int64N(3)-1
	factor, power := int64(1+rng.IntN(2)*rng.IntN(7)), math.Pow10(rng.IntN(2)*rng.IntN(6))
	for _, f := range history {
		for i := range f.Values {
			if rng.IntN(rate) == 0 {
				level += rng.Int64N(2*size+1) - size + drift*size/4
			}
			f.Values[i] = float64(level*factor) / power
		}
	}
}
