package exact

import (
	"math"
	"math/big"
	"math/rand/v2"
	"testing"
)

func TestTheShortWaysAgreeWithFractions(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	whole := func() int64 { return 1 + random.Int64N(1<<random.IntN(51)) }
	for range 20_000 {
		n, d, places := whole()*(1-2*random.Int64N(2)), whole(), random.IntN(MaxPlaces+1)
		want, wantSide := nearest(big.NewRat(n, d))
		if got, side := WholeQuotient(n, d); got != want || side != wantSide {
			t.Fatalf("%d / %d is %v and %v, want %v and %v", n, d, got, side, want, wantSide)
		}
		a, b := float64(n)/tens[places], float64(d)/tens[random.IntN(places+1)]
		want, wantSide = nearest(new(big.Rat).Add(fraction(a), fraction(b)))
		if got, side := Plus(a, b); got != want || side != wantSide {
			t.Fatalf("%v + %v is %v and %v, want %v and %v", a, b, got, side, want, wantSide)
		}
		times := 1 + random.Int64N(1000*d)
		scaled, isAll := Scaled(n, places, times, d)
		rest := Decimal(n, places).Times(times).Add(scaled.Times(d).Neg()).Float()
		if isAll != (rest == 0) || max(rest, -rest) > Unit*float64(d) {
			t.Fatalf("%v × %d / %d leaves %v, and is whole: %v", a, times, d, rest, isAll)
		}
	}
}

func TestAValueIsShortJustIfSomeDecimalRoundsToIt(t *testing.T) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 300_000 {
		digits := []int64{random.Int64N(1 << random.IntN(54)), maxDigits - 3 + random.Int64N(6), 1 << random.IntN(53)}[random.IntN(3)]
		v := float64(digits) / []float64{tens[random.IntN(MaxPlaces+1)], math.Ldexp(1, random.IntN(1024)), -1e15}[random.IntN(3)]
		for range max(random.IntN(5)-2, 0) {
			v = math.Nextafter(v, 0)
		}
		want := math.Abs(v) < 2*maxDigits && v == math.Trunc(v)
		for _, power := range tens {
			_, has := Digits(v, power)
			want = want || has
		}
		got, places, ok := short(v)
		if ok != want || ok && float64(got)/tens[places] != v {
			t.Fatalf("%v is short: %t, but gives %d with %d places: %t", v, want, got, places, ok)
		}
	}
}

func TestAScalerAddsWhatScaledGives(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		over := 1 + random.Int64N(1<<random.IntN(51))
		places, times, digits := random.IntN(MaxPlaces+1), random.Int64N(min(over, 1<<40)<<16), random.Int64()>>random.IntN(64)*(1-2*random.Int64N(2))
		want, isWhole := Scaled(digits, places, times, over)
		var got Sum
		scaler := NewScaler(places, times, over)
		if scaler.AddTo(&got, digits) != isWhole || got != want {
			t.Fatalf("%d with %d places times %d over %d is %v, want %v", digits, places, times, over, got, want)
		}
	}
}
