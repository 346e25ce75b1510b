package bounds

import (
	"testing"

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
	for name, p := range map[string]Point{"stddev": Aggregations["stddev"](points), "quantile": Quantile(Exactly(0.5), points)} {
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
			"quantile": Quantile(Exactly(0.3), []Point{size, scaled}),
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
