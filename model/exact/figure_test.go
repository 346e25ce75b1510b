package exact

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestArithmeticTellsWhetherItIsExact(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() float64 {
		v := float64(1+random.Int64N(1<<random.IntN(56))) * float64(1-2*random.IntN(2))
		return []float64{v, v, v / tens[random.IntN(MaxPlaces+1)], math.Ldexp(v, -random.IntN(60)), v / math.Pi}[random.IntN(5)]
	}
	countsAs := func(v float64) *big.Rat {
		digits, power := Ratio(v)
		return new(big.Rat).Quo(new(big.Rat).SetFloat64(digits), new(big.Rat).SetFloat64(power))
	}
	for name, op := range map[string]struct {
		float func(a, b float64) (float64, bool)
		truth func(z, a, b *big.Rat) *big.Rat
	}{
		"×": {Product, (*big.Rat).Mul},
		"/": {Quotient, (*big.Rat).Quo},
		"+": {func(a, b float64) (float64, bool) { v, side := Plus(a, b); return v, side == 0 }, (*big.Rat).Add},
	} {
		for range 100_000 {
			a, b := draw(), draw()
			got, exact := op.float(a, b)
			truth := op.truth(new(big.Rat), countsAs(a), countsAs(b))
			want, _ := truth.Float64()
			equal, small := countsAs(got).Cmp(truth) == 0, isWhole(a) && isWhole(b) && math.Abs(a)+math.Abs(b) < 1<<25
			if exact && !equal || small && equal && !exact || math.Abs(got-want) > math.Abs(want)*0x1p-51 {
				t.Fatalf("%v %s %v is %v, and exact: %v; want %v", a, name, b, got, exact, truth)
			}
		}
	}
}
