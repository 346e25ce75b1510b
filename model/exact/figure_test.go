package exact

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestArithmeticGivesTheNearestFloatAndTheSide(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func() float64 {
		v := float64(1+random.Int64N(1<<random.IntN(56))) * float64(1-2*random.IntN(2))
		return []float64{v, v, v / tens[random.IntN(MaxPlaces+1)], math.Ldexp(v, -random.IntN(60)), v / math.Pi, math.Ldexp(v, -560)}[random.IntN(6)]
	}
	countsAs := func(v float64) *big.Rat {
		digits, power := Ratio(v)
		return new(big.Rat).Quo(new(big.Rat).SetFloat64(digits), new(big.Rat).SetFloat64(power))
	}
	for name, op := range map[string]struct {
		float func(a, b float64) (float64, Side)
		truth func(z, a, b *big.Rat) *big.Rat
	}{
		"×": {Product, (*big.Rat).Mul},
		"/": {Quotient, (*big.Rat).Quo},
		"+": {Plus, (*big.Rat).Add},
	} {
		for range 100_000 {
			a, b := draw(), draw()
			got, side := op.float(a, b)
			truth := op.truth(new(big.Rat), countsAs(a), countsAs(b))
			want, _ := truth.Float64()
			// Halfway between two floats, either will do.
			off := func(v float64) *big.Rat { d := new(big.Rat).SetFloat64(v); return d.Abs(d.Sub(d, truth)) }
			if side != sideOf(float64(truth.Cmp(countsAs(got)))) || got != want && off(got).Cmp(off(want)) != 0 {
				t.Fatalf("%v %s %v is %v, with the side %v; want %v", a, name, b, got, side, want)
			}
		}
	}
}

// BenchmarkArithmetic takes operands like rates, some of which happen to be short decimals.
func BenchmarkArithmetic(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	const n = 1 << 14
	rates := make([]float64, n+1)
	for i := range rates {
		rates[i] = float64(1+random.IntN(100_000)) / 2857
	}
	for name, op := range map[string]func(a, b float64) (float64, Side){
		"plus": Plus, "product": Product, "quotient": Quotient,
		"whole": func(a, _ float64) (float64, Side) { return WholeQuotient(int64(a*2857), 2857) },
	} {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i++ {
				op(rates[i%n], rates[i%n+1])
			}
		})
	}
}
