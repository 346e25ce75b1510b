package bounds

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
)

// The tests here draw uncertain inputs, and worlds that those allow. What a function gives in each world must be
// allowed by what it gives for the uncertain inputs. That the exact results are Prometheus's is tested on whole
// expressions, in package promapi.

type dice struct{ *rand.Rand }

var awkward = []float64{-inf, -7, -2, -1, -0.5, minusZero, 0, 0, 0.25, 1, 1, 2, 3, 8, inf}

func (d dice) point() Point {
	a, b := awkward[d.IntN(len(awkward))], awkward[d.IntN(len(awkward))]
	p := Point{Lower: min(a, b), Upper: max(a, b), Flags: Flags{Presence: Certain, MayBeNaN: d.IntN(12) == 0}}
	switch d.IntN(20) {
	case 0:
		p = Exactly(nan)
	case 1, 2, 3, 4, 5, 6, 7:
		p = Exactly(a)
	}
	if d.IntN(4) == 0 {
		p.Presence = Possible
	}
	return p
}

func (d dice) scalar() Point {
	p := d.point()
	p.Presence = Certain
	return p
}

// world returns an exact or absent point that p allows.
func (d dice) world(p Point) Point {
	if p.Presence == Possible && d.IntN(2) == 0 {
		return Point{}
	}
	if p.onlyNaN() || p.MayBeNaN && d.IntN(3) == 0 {
		return Exactly(nan)
	}
	v := [...]float64{p.Lower, p.Upper, awkward[d.IntN(len(awkward))], 4 * d.NormFloat64()}[d.IntN(4)]
	return Exactly(min(max(v, p.Lower), p.Upper))
}

func (d dice) worlds(points []Point) (world []Point) {
	for _, p := range points {
		world = append(world, d.world(p))
	}
	return world
}

func allows(p, truth Point) bool {
	v := truth.Lower
	slack := 1e-9 * max(1, min(math.Abs(v), 1e300))
	switch {
	case !truth.Settled():
		return false
	case truth.Presence == Absent:
		return p.Presence != Certain
	case p.Presence == Absent:
		return false
	case v != v:
		return p.MayBeNaN
	}
	return p.Lower-slack <= v && v <= p.Upper+slack
}

func present(points []Point) []Point {
	return slices.DeleteFunc(slices.Clone(points), func(p Point) bool { return p.Presence == Absent })
}

func TestEveryWorldLiesWithinTheBounds(t *testing.T) {
	type function func(p []Point, scalars []Point) Point
	all := map[string]function{
		"round":     func(p, s []Point) Point { return Round(p[0], s[0]) },
		"clamp":     func(p, s []Point) Point { return Clamp(p[0], s[0], s[1]) },
		"unless":    func(p, _ []Point) Point { return p[0].Unless(p[1]) },
		"share":     func(p, _ []Point) Point { return Share(p[0], p[1]) },
		"scalar":    func(p, _ []Point) Point { return Scalar(present(p)) },
		"1/filter":  func(p, _ []Point) Point { return Div(Exactly(1), Comparisons[">="].Filter(p[0], p[1])) },
		"1/product": func(p, _ []Point) Point { return Div(Exactly(1), Mul(p[0], p[1])) },
		"1/sum":     func(p, _ []Point) Point { return Div(Exactly(1), Sub(p[0], p[1])) },
		"topk": func(p, s []Point) Point {
			if p = slices.Clone(p); s[0].MayBeNaN {
				return Point{}
			}
			Top(s[0], p, cmp.Compare)
			return p[1]
		},
	}
	aggregated := func(f func(p []Point, share Point) Point) function {
		return func(p, s []Point) Point {
			if p = present(p); len(p) == 0 {
				return Point{}
			}
			return f(p, s[0])
		}
	}
	all["quantile"] = aggregated(func(p []Point, share Point) Point { return quantileOfPoints(share, p) })
	for name, f := range Aggregations {
		all[name] = aggregated(func(p []Point, _ Point) Point { return f(p) })
	}
	for name, f := range Functions {
		all[name] = func(p, _ []Point) Point { return f(p[0]) }
	}
	for name, f := range Operators {
		all[name] = func(p, _ []Point) Point { return f(p[0], p[1]) }
	}
	for name, c := range Comparisons {
		all[name] = func(p, _ []Point) Point { return c.Filter(p[0], p[1]) }
		all[name+" bool"] = func(p, _ []Point) Point { return c.Bool(p[0], p[1]) }
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		t.Run(name, func(t *testing.T) {
			d := dice{rand.New(rand.NewPCG(1, 2))}
			for range 1500 {
				points, scalars := make([]Point, 2+d.IntN(3)), []Point{d.scalar(), d.scalar()}
				for i := range points {
					points[i] = d.point()
				}
				if name == "topk" {
					scalars[0].MayBeNaN = scalars[0].onlyNaN()
				}
				got := all[name](points, scalars)
				for range 6 {
					p, s := d.worlds(points), d.worlds(scalars)
					if truth := all[name](p, s); !allows(got, truth) {
						t.Fatalf("%v and %v give %v, but their world %v and %v gives %v",
							points, scalars, got, p, s, truth)
					}
				}
			}
		})
	}
}

func TestEveryWorldOfAWindowLiesWithinTheBounds(t *testing.T) {
	for name := range windowFunctions {
		t.Run(name, func(t *testing.T) {
			d, caller := dice{rand.New(rand.NewPCG(3, 4))}, NewCaller()
			f, _ := WindowFunctionNamed(name)
			for round := range 1000 {
				w, parameter := d.window(round%3 == 0), Exactly(0)
				if name == "quantile_over_time" || name == "predict_linear" {
					parameter = Exactly(0).within(0.25, 0.25+0.5*float64(d.IntN(2)), false)
				}
				got := caller.Call(f, &w, parameter)
				for range 6 {
					world := d.worldOf(w)
					if truth := caller.Call(f, &world, d.world(parameter)); !allows(got, truth) {
						t.Fatalf("%+v gives %v, but its world %v gives %v", w, got, world.Samples, truth)
					}
				}
			}
		})
	}
}

func TestWindowsAllowAnyWorldThatHasTheirSureSamples(t *testing.T) {
	d, caller := dice{rand.New(rand.NewPCG(5, 6))}, NewCaller()
	for _, over := range []string{"avg", "sum", "count", "min", "max", "last"} {
		f, _ := WindowFunctionNamed(over + "_over_time")
		for i := range 2000 {
			w := d.window(i%2 == 0)
			for k, doubt := range w.Doubts {
				if doubt.Presence == Possible {
					w.Doubts[k].Sure = d.IntN(doubt.Count + 1)
				}
			}
			got, world := caller.Call(f, &w, Exactly(0)), d.worldOf(w)
			if truth := caller.Call(f, &world, Exactly(0)); !allows(got, truth) {
				t.Fatalf("the %s of %+v is %v, but its world %v gives %v", over, w, got, world.Samples, truth)
			}
		}
	}
}

// window draws eight seconds, each with nothing, a sample or a doubt. Unless it is wild, values are from 0 to 9.
func (d dice) window(wild bool) Window {
	w := Window{From: -1, To: 8000}
	for t := int64(0); t < w.To; t += 1000 {
		p := d.point()
		if !wild {
			p = p.within(float64(d.IntN(5)), float64(5+d.IntN(5)), false)
		}
		switch d.IntN(8) {
		case 0:
			w.Doubts = append(w.Doubts, Doubt{p, t, t, 1, 0})
		case 1:
			p.Presence = Possible
			w.Doubts = append(w.Doubts, Doubt{p, t, t + 999, 2, 0})
		case 2, 3, 4, 5:
			p.Presence = Certain
			w.Samples = append(w.Samples, promql.FPoint{T: t + d.Int64N(1000), F: d.world(p).Lower})
		}
	}
	return w
}

func (d dice) worldOf(w Window) Window {
	world := Window{From: w.From, To: w.To, Samples: slices.Clone(w.Samples)}
	for _, doubt := range w.Doubts {
		times := []int64{doubt.First, doubt.Last}[:doubt.Count]
		if doubt.Sure > 0 && d.IntN(2) == 0 {
			slices.Reverse(times)
		}
		for i, t := range times {
			each := doubt.Point
			if i < doubt.Sure {
				each.Presence = Certain
			}
			if p := d.world(each); p.Presence != Absent {
				world.Samples = append(world.Samples, promql.FPoint{T: t, F: p.Lower})
			}
		}
	}
	slices.SortFunc(world.Samples, func(a, b promql.FPoint) int { return cmp.Compare(a.T, b.T) })
	return world
}

// Bounds that allow everything would pass the tests above.
func TestBoundsAreAsTightAsTheirInputs(t *testing.T) {
	between := func(lower, upper float64) Point { return Exactly(0).within(lower, upper, false) }
	maybe := func(p Point) Point { p.Presence = Possible; return p }
	mixed := []Point{Exactly(4), between(6, 8), maybe(between(0, 30)), maybe(Exactly(9))}
	ranked := []Point{between(10, 20), between(5, 12), Exactly(6), between(0, 4)}
	Top(Exactly(2), ranked, cmp.Compare)
	counter := Window{
		From: 0, To: 4000, Samples: []promql.FPoint{{T: 1, F: 2}, {T: 3000, F: 5}, {T: 4000, F: 6}},
		Doubts: []Doubt{{maybe(between(0, 10)), 1000, 1999, 1, 0}},
	}
	of := func(name string) Point {
		f, _ := WindowFunctionNamed(name)
		return NewCaller().Call(f, &counter, Exactly(0))
	}
	for i, c := range []struct{ got, want Point }{
		{Sub(between(1, 2), between(10, 20)), between(-19, -8)},
		{Div(between(1, 2), between(0, 4)), between(0.25, inf)},
		{Share(between(10, 30), between(10, 30)), between(0.25, 0.75)},
		{pow(between(-3, 2), Exactly(2)), between(0, 9)},
		{Comparisons[">="].Filter(between(0, 9), Exactly(5)), maybe(between(5, 9))},
		{Comparisons["<"].Filter(between(0, 4), Exactly(5)), between(0, 4)},
		{sum(mixed), between(10, 51)},
		{avg(mixed), between(10.0/3, 14)},
		{count(mixed), between(2, 4)},
		{greatest(mixed), between(6, 30)},
		{quantileOfPoints(Exactly(0.5), mixed), between(4, 8.5)},
		{ranked[0], between(10, 20)},
		{ranked[1], maybe(between(5, 12))},
		{ranked[2], maybe(Exactly(6))},
		{ranked[3], Point{}},
		{of("delta"), between(4, 4.001)},
		{of("increase"), between(4, 14.004)},
		{of("irate"), Exactly(1)},
		{of("resets"), between(0, 1)},
	} {
		if fmt.Sprintf("%.5v", c.got.Outer()) != fmt.Sprintf("%.5v", c.want) {
			t.Errorf("case %d gives %v, want %v", i, c.got, c.want)
		}
	}
}

func BenchmarkFilterAndSum(b *testing.B) {
	points, filter := make([]Point, 1000), Operator(Comparisons[">"].Filter)
	for b.Loop() {
		for i := range points {
			points[i] = filter(Exactly(float64(i)), Exactly(-1))
		}
		sum(points)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(points)), "ns/point")
}

func BenchmarkArithmetic(b *testing.B) {
	rate, _ := WindowFunctionNamed("rate")
	caller := NewCaller()
	w := Window{To: 300_000, Samples: []promql.FPoint{{T: 100_000}, {T: 250_000}}}
	all := map[string]Operator{"plus": plus, "times": Operators["*"], "over": Operators["/"],
		"percent": func(p, q Point) Point { return times(over(p, q), Exactly(100)) },
		"sum":     func(p, q Point) Point { return sum([]Point{p, q, p, q, p, q, p, q}) },
		"rate": func(p, q Point) Point {
			w.Samples[0].F, w.Samples[1].F = p.Lower, q.Lower
			return caller.Call(rate, &w, Exactly(0))
		},
	}
	for _, name := range slices.Sorted(maps.Keys(all)) {
		for _, per := range []float64{1, 100, math.Pi} {
			b.Run(fmt.Sprintf("%s/per-%.4v", name, per), func(b *testing.B) {
				for i, op := 0, all[name]; b.Loop(); i++ {
					op(Exactly(float64(i%1000)/per), Exactly(float64(i%1000+7)/per))
				}
			})
		}
	}
}
