package exact

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
)

// drawFigure returns a figure of some kind. Many lie at the edges of what a short decimal is.
func drawFigure(random *rand.Rand, kind int) float64 {
	v := float64(random.Int64N(1<<random.IntN(54)+1)) / tens[random.IntN(len(tens))]
	switch kind {
	case 0:
		v = float64(random.IntN(50)) / []float64{1, 2, 10, 100}[random.IntN(4)]
	case 1:
		v = math.Ldexp(1+random.Float64(), random.IntN(120)-60)
	case 2:
		v = float64(maxDigits-2+random.IntN(4)) / tens[random.IntN(len(tens))]
	case 3:
		v = math.Nextafter(v+1, float64(random.IntN(2))*math.MaxFloat64)
	case 4:
		v = math.Ldexp(float64(1+random.IntN(9)), random.IntN(120)-60)
	}
	return v*float64(1-2*random.IntN(2)) + 0
}

func TestOperationsOnColumnsGiveWhatTheyDoOnEachFigure(t *testing.T) {
	random, steps := rand.New(rand.NewPCG(1, 2)), 61
	singles := []func(a, b float64) (float64, Side){Plus, func(a, b float64) (float64, Side) { return Plus(a, -b) }, Product, Quotient, Quotient}
	had := hasWideVectors
	defer func() { hasWideVectors = had }()
	for op, single := range singles {
		taken := 0
		for round := range 3600 {
			hasWideVectors = had && (Operation(op) != DividingWholes || round < 1800)
			a, b, left := make([]float64, steps), make([]float64, steps), make([]byte, 8)
			for i := range a {
				a[i], b[i] = drawFigure(random, round%6), drawFigure(random, round/6%6)
				if Operation(op) == DividingWholes {
					a[i], b[i] = float64(random.Int64N(1<<random.IntN(52))*int64(1-round%2*2)), float64(1+random.Int64N(1<<random.IntN(30)))*tens[random.IntN(7)]
				}
			}
			r := Figures{make([]float64, steps), make([]float64, steps), make([]float64, steps)}
			Operation(op).Each(r, Figures{a, a, a}, Figures{b, b, b}, left)
			for i := range a {
				if left[i/8]>>(i%8)&1 != 0 {
					continue
				}
				taken++
				want, side := single(a[i], b[i])
				if r.Values[i] != want || (r.Least[i] < want) != (side == Below) || (r.Most[i] > want) != (side == Above) {
					t.Fatalf("operation %d of %b and %b gives %b to %b, want %b with side %d", op, a[i], b[i], r.Least[i], r.Most[i], want, side)
				}
			}
		}
		if (had || Operation(op) == DividingWholes) && taken < 3600*steps*9/10 {
			t.Errorf("operation %d took only %d figures", op, taken)
		}
	}
}

func TestAColumnOfSumsHasTheSumOfEachStep(t *testing.T) {
	had := hasWideVectors
	defer func() { hasWideVectors = had }()
	random, steps := rand.New(rand.NewPCG(3, 4)), 11
	for round := range 24 {
		hasWideVectors = had && round < 18
		var shares [3]Sums
		for i := range shares {
			shares[i].Reset(steps)
		}
		want, readings := make([]Sum, steps), make([]float64, steps)
		for range []int{3, 100, 3 * mostInPlanes}[round/6%3] {
			for i := range readings {
				readings[i] = []float64{drawFigure(random, round%6), math.NaN(), 0x1p50 - 1}[min(random.IntN(40)/38+2*(i/10), 2)]
				if !math.IsNaN(readings[i]) {
					want[i] = want[i].Add(Of(readings[i]))
				}
			}
			shares[random.IntN(3)].Add(readings)
		}
		shares[0].Join(&shares[1])
		bytes := shares[0].Append(nil)
		if shares[2].Receive(bytes) != len(bytes) {
			t.Fatal("the sums are not read whole")
		}
		for i := range want {
			got, side := shares[2].Figure(i, 3)
			figure, wanted := want[i].Figure(3)
			if shares[2].At(i).Add(want[i].Neg()).Sign() != 0 || got != figure || side != wanted {
				t.Fatalf("sum %d of round %d is %v, want %v", i, round, shares[2].At(i).Float(), want[i].Float())
			}
		}
	}
}

func TestOrdersAreTheSameWithAndWithoutVectors(t *testing.T) {
	had := hasWideVectors
	defer func() { hasWideVectors = had }()
	random := rand.New(rand.NewPCG(5, 6))
	draw := func(steps int) (f Figures) {
		for range steps {
			v, off := []float64{1, 2, 3, math.NaN()}[random.IntN(4)], []float64{0, 0, 0.01, 0.4}[random.IntN(4)]
			f = Figures{append(f.Values, v), append(f.Least, v-off), append(f.Most, v+off)}
		}
		return f
	}
	for round := range 320 {
		steps, orders := 1+round/16, Orders{round&1 != 0, round&2 != 0, round&4 != 0}
		a, b, seen := draw(steps), draw(steps), map[string]bool{}
		for _, hasWideVectors = range []bool{false, had} {
			r, left := Figures{slices.Clone(a.Values), slices.Clone(a.Least), slices.Clone(a.Most)}, make([]byte, 3)
			orders.Each(r, r, b, left, round&8 != 0, -1)
			seen[fmt.Sprintf("%v %x", r, left)] = true
		}
		if len(seen) != 1 {
			t.Fatalf("%v of %v and %v gives %v", orders, a, b, seen)
		}
	}
}
