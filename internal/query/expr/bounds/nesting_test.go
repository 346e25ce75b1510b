package bounds

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"
)

// A ruling goes by the widest bounds, so it lasts if those never move outwards by even a last digit.

var someLimits = [][2]float64{{0, 64}, {1, 3}, {0.1, 0.7}, {-0.3, 2.5}, {-1, 1}, {math.E, math.Pi}, {1, 1e17}, {1e12, 1e12 + 3}, {-7, -0.1}}

// inside returns a value at one of two limits, a few last digits inside it, or anywhere between them.
func (d dice) inside(limits [2]float64) float64 {
	side := d.IntN(2)
	v := limits[side]
	if d.IntN(8) == 0 {
		return v + (limits[1-side]-v)*d.Float64()*0.99
	}
	for range max(d.IntN(6)-2, 0) {
		v = math.Nextafter(v+1e-200, limits[1-side])
	}
	return v
}

// readings returns some that are mostly equal.
func (d dice) readings(limits [2]float64, n int) []float64 {
	values := slices.Repeat([]float64{d.inside(limits)}, n)
	for range d.IntN(n + 1) {
		values[d.IntN(n)] = d.inside(limits)
	}
	return values
}

// preparations give a point nothing lost, a last digit, or most of itself.
var preparations = []func(Point, [2]float64) Point{
	func(p Point, _ [2]float64) Point { return p },
	func(p Point, _ [2]float64) Point { return over(p, Exactly(3)) },
	func(p Point, limits [2]float64) Point { return minus(times(p, Exactly(3)), Exactly(3*limits[0])) },
}

func isWithin(p, before Point) bool {
	p, before = p.widest(), before.widest()
	if before.Presence != Possible && p.Presence != before.Presence {
		return false
	}
	return p.Presence == Absent || !(p.Lower < before.Lower || p.Upper > before.Upper) && (before.MayBeNaN || !p.MayBeNaN)
}

func TestTheWidestBoundsOnlyNarrow(t *testing.T) {
	all := map[string]Aggregation{
		"quantile": func(p []Point) Point { return quantileOfPoints(Exactly(0.3), p) },
		"median":   func(p []Point) Point { return quantileOfPoints(Exactly(0.5), p) },
		"scalar":   Scalar,
	}
	for name, f := range Aggregations {
		all[name] = f
		all[name+" of crowds"] = func(points []Point) Point {
			var crowds []Crowd
			listed := slices.DeleteFunc(slices.Clone(points), func(p Point) bool { return p.Presence == Possible })
			if i := slices.IndexFunc(points, func(p Point) bool { return p.Presence == Possible }); i >= 0 {
				crowds = []Crowd{{points[i], float64(len(points) - len(listed))}}
			}
			return f.Among(name, listed, crowds)
		}
	}
	operators := maps.Clone(Operators)
	operators["share"], operators["or"] = Share, Either
	operators["clamp_min"] = carrying("clamp_min", ClampMin)
	operators["round"] = func(a, _ Point) Point { return carrying("round", Round)(a, Exactly(0.1)) }
	for name, f := range Functions {
		operators[name] = func(a, _ Point) Point { return carrying(name, func(a, _ Point) Point { return f(a) })(a, Point{}) }
	}
	for name, c := range Comparisons {
		operators[name], operators[name+" bool"] = c.Filter, c.Bool
	}
	for name, op := range operators {
		all[name] = func(p []Point) Point { return op(p[0], p[1]) }
	}
	for name, f := range all {
		t.Run(name, func(t *testing.T) {
			d := dice{rand.New(rand.NewPCG(7, 8))}
			for range rounds {
				if operators[name] != nil {
					d.arriveInTurn(t, f, 2, Certain)
				} else {
					d.arriveInTurn(t, f, 1+d.IntN(5), Possible+Presence(d.IntN(2)))
				}
			}
		})
	}
}

const rounds = 1000

func (d dice) arriveInTurn(t *testing.T, f Aggregation, n int, presence Presence) {
	limits, prepare := someLimits[d.IntN(len(someLimits))], preparations[d.IntN(len(preparations))]
	points := slices.Repeat([]Point{prepare(Point{Lower: limits[0], Upper: limits[1], Flags: Flags{Presence: presence}}, limits)}, n)
	values, before := d.readings(limits, n), f(present(points))
	for _, i := range d.Perm(n) {
		earlier := slices.Clone(points)
		points[i] = prepare(Exactly(values[i]), limits)
		if presence == Possible && i > 0 && d.IntN(5) == 0 {
			points[i] = Point{}
		}
		got := f(present(points))
		if !isWithin(got, before) {
			t.Fatalf("%v gave\n%v, and %v gives\n%v", earlier, before, points, got)
		}
		before = got
	}
}

func TestTheWidestBoundsOfAWindowOnlyNarrow(t *testing.T) {
	for name := range windowFunctions {
		for kind, prepare := range preparations {
			t.Run(name, func(t *testing.T) {
				f, _ := WindowFunctionNamed(name)
				d, caller := dice{rand.New(rand.NewPCG(9, 10))}, NewCaller()
				for range rounds {
					limits, n, presence := someLimits[d.IntN(len(someLimits))], 2+d.IntN(5), Possible+Presence(d.IntN(2))
					points := slices.Repeat([]Point{prepare(Point{Lower: limits[0], Upper: limits[1], Flags: Flags{Presence: presence}}, limits)}, n)
					values, before := d.readings(limits, n), caller.Call(f, subquery(points), Exactly(0.75))
					for _, i := range d.Perm(n) {
						earlier := slices.Clone(points)
						points[i] = prepare(Exactly(values[i]), limits)
						if presence == Possible && d.IntN(5) == 0 {
							points[i] = Point{}
						}
						got := caller.Call(f, subquery(points), Exactly(0.75))
						if !isWithin(got, before) {
							t.Fatalf("preparation %d: %v gave\n%v, and %v gives\n%v", kind, earlier, before, points, got)
						}
						before = got
					}
				}
			})
		}
	}
}

// subquery returns the window of points that are a second apart.
func subquery(points []Point) *Window {
	w := &Window{To: int64(len(points)) * 1000, Step: 1000}
	for i, p := range points {
		if at := int64(i+1) * 1000; p.exact() {
			w.Samples = append(w.Samples, promql.FPoint{T: at, F: p.Lower})
		} else if p.Presence != Absent {
			w.Doubts = append(w.Doubts, Doubt{p, at, at, 1, 0})
		}
		if p.HasLost() {
			w.Points = points
		}
	}
	return w
}
