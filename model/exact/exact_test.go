package exact_test

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/goldentest"
	"github.com/lacuna-archive/lacuna/model/exact"
	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
)

// mustEqual takes one nearest float after another from both, until nothing is left.
func mustEqual(t *testing.T, got exact.Sum, want *big.Rat, n int64) {
	t.Helper()
	f, side := got.Over(n)
	if nearest := exacttest.Over(want, n); math.Float64bits(f) != math.Float64bits(nearest) {
		t.Fatalf("over %d: got %v, want %v", n, f, nearest)
	}
	if got.Sign() != want.Sign() {
		t.Fatalf("sign %d, want %d", got.Sign(), want.Sign())
	}
	if math.IsInf(f, 0) {
		return
	}
	back := new(big.Rat).SetFloat64(f)
	left := new(big.Rat).Sub(want, back.Mul(back, big.NewRat(n, 1)))
	if wanted := [...]exact.Side{exact.Below, 0, exact.Above}[left.Sign()+1]; side != wanted {
		t.Fatalf("%v over %d: side %d, want %d", f, n, side, wanted)
	}
	if f != 0 {
		mustEqual(t, got.Add(exact.Binary(f).Times(n).Neg()), left, 1)
	}
}

func eachKind(t *testing.T, check func(t *testing.T, r *rand.Rand, values []float64)) {
	for i, kind := range exacttest.Kinds {
		t.Run(kind.Name, func(t *testing.T) {
			r, kernels := rand.New(rand.NewPCG(1, uint64(i))), *exact.Accelerated
			defer func() { *exact.Accelerated = kernels }()
			for round := range 200 {
				*exact.Accelerated = kernels && round%4 > 0
				check(t, r, kind.Some(r, 1+r.IntN(1<<r.IntN(8))))
			}
			check(t, r, kind.Some(r, 2*exact.MostTerms+1))
		})
	}
}

func TestSumsEqualTheirTwin(t *testing.T) {
	eachKind(t, func(t *testing.T, r *rand.Rand, values []float64) {
		cut, times, over := r.IntN(len(values)), r.Int64N(1<<r.IntN(63)), 1+r.Int64N(1<<r.IntN(63))
		got, want := exact.Total(values[cut:]), exacttest.Total(values...)
		for _, v := range values[:cut] {
			got = exact.Of(v).Add(got)
		}
		mustEqual(t, got, want, 1)
		mustEqual(t, got.Times(times), new(big.Rat).Mul(want, big.NewRat(times, 1)), over)
		grown := got
		grown.GrowTimes(&got, times)
		mustEqual(t, grown, new(big.Rat).Add(want, new(big.Rat).Mul(want, big.NewRat(times, 1))), over)
		if less := exacttest.Rat(values[0]).Cmp(want) < 0; exact.Of(values[0]).Less(got) != less {
			t.Fatalf("%v < %v is not %v", values[0], got.Float(), less)
		}
	})
}

// A short decimal has a place less from each of these sizes on.
func TestTotalsAgreeWithTheirTwinWhereDigitsRunOut(t *testing.T) {
	for places := range exact.MaxPlaces + 2 {
		for _, v := range []float64{1 << 51 / math.Pow10(places), math.Ldexp(1, 4*places-10), math.Ldexp(1, 45)} {
			for v, step := v*(1-0x1p-48), 0; step < 70; v, step = math.Nextafter(v, math.Inf(1)), step+1 {
				values := slices.Repeat([]float64{v * float64(1-step%2*2)}, 128)
				mustEqual(t, exact.Total(values), new(big.Rat).Mul(exacttest.Rat(values[0]), big.NewRat(128, 1)), 1)
				mustEqual(t, exact.Of(v), exacttest.Rat(v), 1)
			}
		}
	}
}

func TestBinarySumsEqualTheirTwin(t *testing.T) {
	eachKind(t, func(t *testing.T, _ *rand.Rand, values []float64) {
		got, want := exact.Sum{}, new(big.Rat)
		for _, v := range values {
			got = got.Add(exact.Binary(v))
			want.Add(want, new(big.Rat).SetFloat64(v))
		}
		mustEqual(t, got, want, 1)
	})
}

func TestUsualFiguresAddUpAsIntegers(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	for n := range 1000 {
		figures, want := []float64{0, math.Copysign(0, -1)}, new(big.Rat)
		for range n {
			f := math.Ldexp(1+r.Float64(), []int{-12, r.IntN(64) - 12, 51}[r.IntN(3)]) * [...]float64{1, -1}[r.IntN(2)*(n%2)]
			figures = append(figures, f)
			want.Add(want, new(big.Rat).SetFloat64(f))
		}
		got, ok := exact.TotalUsual(figures)
		if mustEqual(t, got, want, 1); !ok {
			t.Fatalf("%v were refused", figures)
		}
	}
	for _, f := range []float64{0x1p52, -0x1.fp-13, 5e-324, math.Inf(1), math.NaN()} {
		if _, ok := exact.TotalUsual([]float64{1, f}); ok {
			t.Errorf("%v was taken", f)
		}
	}
}

func TestFractionsEqualTheirTwin(t *testing.T) {
	eachKind(t, func(t *testing.T, r *rand.Rand, values []float64) {
		var total exact.Fractions
		want, denominators := new(big.Rat), 1+r.Int64N(40)
		for _, v := range values {
			per, times := 1+r.Int64N(denominators), r.Int64N(1000)
			total.Add(exact.Fraction{Sum: exact.Of(v), Per: per}, times)
			want.Add(want, new(big.Rat).Mul(exacttest.Rat(v), big.NewRat(times, per)))
		}
		if got, _ := total.Over(7); got != exacttest.Over(want, 7) {
			t.Fatalf("got %v, want %v", got, exacttest.Over(want, 7))
		}
	})
}

func TestAReadingComesBackAsItWas(t *testing.T) {
	eachKind(t, func(t *testing.T, _ *rand.Rand, values []float64) {
		for _, v := range values {
			s := exact.Of(v)
			if s.Float() != v {
				t.Fatalf("%v came back as %v", v, s.Float())
			}
			digits, places, ok := s.Decimal()
			if fewest, short := exact.Places(v); ok && digits/exact.Power(places) != v || ok && short && places != fewest ||
				short && !ok && math.Abs(v) < 1<<51 {
				t.Fatalf("%v is %v with %d places (%v), and has %d (%v)", v, digits, places, ok, fewest, short)
			}
		}
	})
}

func TestEncodingKeepsEveryDigit(t *testing.T) {
	eachKind(t, func(t *testing.T, r *rand.Rand, values []float64) {
		times := r.Int64N(1 << r.IntN(63))
		b := exact.Total(values).Times(times).Append(nil)
		got, n := exact.Read(append(b, 0xff))
		if _, cut := exact.Read(b[:len(b)-1]); n != len(b) || cut != 0 {
			t.Fatalf("read %d of %d bytes, and %d without the last", n, len(b), cut)
		}
		want := exacttest.Total(values...)
		mustEqual(t, got, want.Mul(want, big.NewRat(times, 1)), 1)
	})
}

func TestEncodingStays(t *testing.T) {
	var b []byte
	for _, values := range [][]float64{{}, {1000}, {-0.25}, {0.1, math.Pi}, {1e23, 1e-7 / 3}, {1e300, 1}, {-1e-300}, {math.Inf(1)}, {math.Inf(-1)}} {
		b = exact.Total(values).Append(b)
	}
	goldentest.Compare(t, "sum", "1", b)
}

func TestInfinities(t *testing.T) {
	inf := exact.Of(math.Inf(-1))
	if got := inf.Add(exact.Of(1e308).Times(9)).Add(inf).Times(3); !got.IsInf() || got.Float() != math.Inf(-1) || !got.Less(exact.Sum{}) {
		t.Errorf("got %v", got.Float())
	}
	if got := inf.Times(0).Float(); got != 0 {
		t.Errorf("0 × ∞ is %v", got)
	}
}

func FuzzRead(f *testing.F) {
	f.Add(exact.Total([]float64{1e300, 0.1}).Append(nil))
	f.Add(exact.Of(0.1).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		s, _ := exact.Read(b)
		if again, _ := exact.Read(s.Append(nil)); again.Less(s) || s.Less(again) {
			t.Fatalf("%v became %v", s.Float(), again.Float())
		}
	})
}

func BenchmarkTotal(b *testing.B) {
	ways := map[string]func([]float64) float64{
		"readings": func(values []float64) float64 { return exact.Total(values).Float() },

		"rounding": func(values []float64) (sum float64) {
			for ; len(values) > 0; values = values[4:] {
				sum += (values[0] + values[1]) + (values[2] + values[3])
			}
			return sum
		},
	}
	for _, kind := range exacttest.Kinds {
		values := kind.Some(rand.New(rand.NewPCG(1, 2)), 720)
		for name, add := range ways {
			b.Run(kind.Name+"/"+name, func(b *testing.B) {
				for b.Loop() {
					add(values)
				}
				b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(values)), "ns/term")
			})
		}
	}
}
