package bounds

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/lacuna-archive/lacuna/model/exact"
)

func countsAs(v float64) *big.Rat {
	digits, power := exact.Ratio(v)
	return new(big.Rat).Quo(new(big.Rat).SetFloat64(digits), new(big.Rat).SetFloat64(power))
}

// A reading arrives at one of its limits, beside one or between them, and goes through a few operations.
func TestChainsOfArithmeticHoldTheTruthAndOnlyNarrow(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() float64 {
		return float64(1+random.IntN(200)) * float64(1-2*random.IntN(2)) / []float64{1, 10, 100, math.Pi}[random.IntN(4)]
	}
	truths := map[string]func(z, a, b *big.Rat) *big.Rat{"+": (*big.Rat).Add, "-": (*big.Rat).Sub, "*": (*big.Rat).Mul, "/": (*big.Rat).Quo}
	for range 50_000 {
		x, y, z := draw(), draw(), draw()
		before := Exactly(x).within(min(x, y, z), max(x, y, z), false)
		for range random.IntN(3) {
			x = math.Nextafter(x, y)
		}
		after, truth := Exactly(x), countsAs(x)
		for range 4 {
			name, by := []string{"+", "-", "*", "/"}[random.IntN(4)], draw()
			before, after = Operators[name](before, Exactly(by)), Operators[name](after, Exactly(by))
			truths[name](truth, truth, countsAs(by))
			if wide := after.widest(); countsAs(wide.Lower).Cmp(truth) > 0 || countsAs(wide.Upper).Cmp(truth) < 0 {
				t.Fatalf("after %s %v, %+v does not hold %v", name, by, after, truth.FloatString(22))
			}
			if was, is := before.Outer(), after.Outer(); is.Lower < was.Lower || is.Upper > was.Upper {
				t.Fatalf("after %s %v, %+v has become %+v", name, by, was, is)
			}
			for op, bound := range map[string]float64{">=": before.Lower, "<=": before.Upper} {
				if c := Comparisons[op]; c.Passes(before, Exactly(bound)) > c.Passes(after, Exactly(bound)) {
					t.Fatalf("after %s %v, %+v is no longer certainly %s %v", name, by, after, op, bound)
				}
			}
		}
	}
}
