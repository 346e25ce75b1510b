package bounds

import (
	"math/big"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/model"
)

func TestACompleteCellWithSlackKeepsItsValueAndItsBounds(t *testing.T) {
	p := Near(model.Figures{Observed: 1000, Lower: 999.999, Upper: 1000.001})
	if outer := p.Outer(); !p.Settled() || outer.Lower > 999.999 || outer.Lower < 999.998 || outer.Upper < 1000.001 {
		t.Errorf("got %+v within %+v", p, outer)
	}
}

// A bound of 0 owes nothing to the rounding of the other.
func TestEachBoundCarriesItsOwnLoss(t *testing.T) {
	total := Exactly(0).within(0, 1e17, false).Rounded(model.RoundedAbove)
	if got := Operators["*"](total, Exactly(2)).Outer(); got.Lower != 0 || got.Upper != 2e17 {
		t.Errorf("twice the total is %+v", got)
	}
	if got := Operators["-"](Exactly(1e17), total).Outer(); !(got.Lower <= -16) || got.Upper != 1e17 {
		t.Errorf("the rest is %+v", got)
	}
	points := []Point{Exactly(1.5), Exactly(2.5), total, total}
	for name, p := range map[string]Point{"stddev": Aggregations["stddev"](points), "quantile": quantileOfPoints(Exactly(0.5), points)} {
		if got := p.Outer(); got.Lower != p.Lower {
			t.Errorf("the lower bound of %s moved from %v to %v", name, p.Lower, got.Lower)
		}
	}
}

// Each point may be 0, as far as its operand can tell, and cannot have the other sign.
func TestALossThatReachesZeroIsNotRoundedInwards(t *testing.T) {
	call := func(name string, p Point) Point {
		return Carrying(name, func(a, _, _ Point) Point { return Functions[name](a) })(p, Point{}, Point{})
	}
	clampMax := Carrying("clamp_max", func(a, b, _ Point) Point { return ClampMax(a, b) })
	for v := 1e-3; v < 1e6; v *= 1.37 {
		d := Exactly(v).losing(3*v, 3*v)
		size := call("abs", d)
		scaled := Operators["*"](size, Exactly(0.7))
		for name, p := range map[string]Point{
			"abs": size, "scaled": scaled, "sqrt": call("sqrt", size), "sgn": call("sgn", scaled), "ceil": call("ceil", scaled),
			"negative": Neg(Operators["*"](size, Exactly(-0.7))), "clamp_max": Neg(clampMax(Neg(d), Exactly(0), Point{})),
			"max": Aggregations["max"]([]Point{size, scaled}), "stddev": Aggregations["stddev"]([]Point{d, Exactly(0)}),
		} {
			if got := p.Outer(); got.Lower > 0 || got.Lower < 0 && name != "max" {
				t.Fatalf("%s of %v has the lower bound %v", name, v, got.Lower)
			}
		}
		for name, p := range map[string]Point{
			"+": Operators["+"](size, scaled), "-": Neg(Operators["-"](Neg(size), scaled)),
			"sum": Aggregations["sum"]([]Point{size, scaled}), "avg": Aggregations["avg"]([]Point{size, scaled}),
			"quantile": quantileOfPoints(Exactly(0.3), []Point{size, scaled}),
		} {
			if got := p.Outer(); got.Lower > 1e-9*v {
				t.Fatalf("%s of %v has the lower bound %v", name, v, got.Lower)
			}
		}
	}
}

func TestABoundThatAFilterCutsHasTheLossOfTheThreshold(t *testing.T) {
	wide := Exactly(0).within(-1000, 1000, false).losing(64, 32)
	for _, c := range []struct {
		comparison   string
		threshold    Point
		lower, upper float64
	}{
		{">=", Exactly(5), 5, 1032},
		{"<=", Exactly(5), -1064, 5},
		{">=", Exactly(5).losing(1, 2), 4, 1032},
		{"<=", Exactly(5).losing(1, 2), -1064, 7},
		{"==", Exactly(5).losing(128, 256), -123, 261},
	} {
		if got := Comparisons[c.comparison].Filter(wide, c.threshold).Outer(); got.Lower != c.lower || got.Upper != c.upper {
			t.Errorf("%s %+v is from %v to %v, want %v to %v", c.comparison, c.threshold, got.Lower, got.Upper, c.lower, c.upper)
		}
	}
}

func TestALargeLossDoesNotSwallowASmallOne(t *testing.T) {
	clampMin := Carrying("clamp_min", func(a, b, _ Point) Point { return ClampMin(a, b) })
	for _, v := range []float64{0x1p70, 1.37e21} {
		d := Exactly(v).losing(3*v, 3*v)
		for name, p := range map[string]Point{
			"clamp_min": clampMin(d, Exactly(-5), Point{}), "-": Operators["-"](clampMin(d, Exactly(0), Point{}), Exactly(5)),
		} {
			if got := p.Outer(); got.Lower > -5 {
				t.Errorf("%s of %v has the lower bound %v, and may be -5", name, v, got.Lower)
			}
		}
	}
}

func TestALossOfAllOfABoundMattersBesideAnyOther(t *testing.T) {
	p := Exactly(0).within(2.4e-10, 100, false).losing(2.4e-10, 0)
	if got := p.Outer(); got.Lower != 0 {
		t.Errorf("the lower bound is %v", got.Lower)
	}
	if got := Neg(p).Outer(); got.Upper != 0 {
		t.Errorf("the upper bound is %v", got.Upper)
	}
}

func TestAStrictFilterAllowsForWhatLiesJustBeyondItsThreshold(t *testing.T) {
	passed := Comparisons[">"].Filter(Exactly(0).within(0, 9, false), Exactly(5))
	if rest := minus(passed, Exactly(5)).Outer(); passed.Outer().Lower <= 5 || rest.Lower != 0 {
		t.Errorf("%+v passes, and is %+v more than 5", passed, rest)
	}
}

// The operands are those on which floats do worst: high powers, long sums, and times that are far from even.
func TestTheWidestBoundsContainTheRationalResult(t *testing.T) {
	check := func(what any, p Point, truth *big.Rat) {
		t.Helper()
		if p = p.widest(); rational(p.Lower).Cmp(truth) > 0 || rational(p.Upper).Cmp(truth) < 0 {
			t.Errorf("%v is from %v to %v, and truly %s", what, p.Lower, p.Upper, truth.FloatString(25))
		}
	}
	for _, n := range []int64{3, 40, 700, 5000} {
		raised := func(base int64) *big.Int { return new(big.Int).Exp(big.NewInt(base), big.NewInt(n), nil) }
		check(n, Operators["^"](Exactly(1027.0/1024), Exactly(float64(n))), new(big.Rat).SetFrac(raised(1027), raised(1024)))
	}
	check("a tiny deviation", Aggregations["stddev"]([]Point{Exactly(0), Exactly(0x1p-999)}), rational(0x1p-1000))
	for _, n := range []int64{3, 300, 30_000} {
		w, points := &Window{To: 1 << 40, Samples: []promql.FPoint{{T: 1}}}, []Point{Exactly(0)}
		var x, y, xx, xy, yy big.Rat
		for i := range n - 1 {
			s := promql.FPoint{T: 1<<33 + 7*i, F: 0.1 + float64(i%2)*1e-9}
			w.Samples, points = append(w.Samples, s), append(points, Exactly(s.F))
			at, v := big.NewRat(s.T-1, 1000), rational(s.F)
			for sum, term := range map[*big.Rat]*big.Rat{
				&x: at, &y: v, &xx: new(big.Rat).Mul(at, at), &xy: new(big.Rat).Mul(at, v), &yy: new(big.Rat).Mul(v, v),
			} {
				sum.Add(sum, term)
			}
		}
		covariance := func(ab, a, b *big.Rat) *big.Rat {
			c, count := new(big.Rat).Mul(a, b), big.NewRat(n, 1)
			return c.Quo(c.Sub(ab, c.Quo(c, count)), count)
		}
		deriv, _ := WindowFunctionNamed("deriv")
		check("a variance", Aggregations["stdvar"](points), covariance(&yy, &y, &y))
		check("a slope", NewCaller().Call(deriv, w, Point{}), new(big.Rat).Quo(covariance(&xy, &x, &y), covariance(&xx, &x, &x)))
	}
}

func TestALateSampleLeavesAChangeWithinTheBoundsThatWereShown(t *testing.T) {
	delta, _ := WindowFunctionNamed("delta")
	for i := range int64(500) {
		first, last := promql.FPoint{T: 30_000, F: 0.07}, promql.FPoint{T: 150_000, F: float64(37*i-9000) / 100}
		w := &Window{From: 13 * i, To: 180_000 + 13*i, Samples: []promql.FPoint{first, last}, Missing: 1}
		w.Doubts = []Doubt{{Exactly(0).within(-99, 99, false), 90_000, 90_000, 1, 0}}
		before := NewCaller().Call(delta, w, Point{}).Outer()
		w.Samples, w.Doubts, w.Missing = []promql.FPoint{first, {T: 90_000}, last}, nil, 0
		if got := NewCaller().Call(delta, w, Point{}).Value(); got < before.Lower || got > before.Upper {
			t.Fatalf("%v is not from %v to %v", got, before.Lower, before.Upper)
		}
	}
}
