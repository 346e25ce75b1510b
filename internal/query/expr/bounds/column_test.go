package bounds

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
)

func spreadOut(c *Column) []Point {
	points := make([]Point, c.Len())
	c.Spread(points)
	return points
}

func packed(points []Point) *Column {
	c := new(Column)
	c.Reset(len(points))
	c.SetPoints(points)
	return c
}

func areSame(a, b Point) bool { return slices.Equal(a.Append(nil), b.Append(nil)) }

// drawColumn returns points that are mostly of one kind. If it is tidy, they are all usual or absent.
func drawColumn(random *rand.Rand, steps int, tidy bool) []Point {
	scale := math.Pow10(random.IntN(12) - 3)
	whole := func() float64 { return float64(random.IntN(2000) - 300) }
	kinds := []func() Point{
		func() Point { return Exactly(float64(random.IntN(4))) },
		func() Point { return Exactly(whole()) },
		func() Point { return Exactly(whole() / 100) },
		func() Point { return Exactly(random.NormFloat64() * scale) },
		func() Point { return over(Exactly(whole()), Exactly(float64(1+random.IntN(300)))) },
		func() Point { return times(over(Exactly(whole()), Exactly(7)), Exactly(scale)) },
		func() Point { return minus(over(Exactly(whole()), Exactly(3)), Exactly(100)) },
		func() Point { return Point{} },
	}
	if !tidy {
		kinds = append(kinds,
			func() Point {
				return Exactly([]float64{nan, inf, -inf, minusZero, 1e300, -1e-300, 1e-9 / 3, 0x1p51}[random.IntN(8)])
			},
			func() Point { return minus(over(Exactly(1), Exactly(3)), over(Exactly(2), Exactly(6))) },
			func() Point {
				return Point{Lower: 0, Upper: whole() + 301, Missing: 2, Flags: Flags{Presence: Presence(1 + random.IntN(2))}}
			},
			func() Point { return Exactly(whole()).Needing(Point{Missing: 1, Flags: Flags{Presence: Certain}}) })
	}
	points, usual, strays := make([]Point, steps), kinds[random.IntN(7)], random.IntN(3)
	for i := range points {
		points[i] = usual()
		if random.IntN(8) < strays {
			points[i] = kinds[random.IntN(len(kinds))]()
		}
	}
	return points
}

func TestAnOperatorOnColumnsGivesWhatItDoesOnEachPoint(t *testing.T) {
	type ways struct {
		quick  Columnwise
		single Operator
	}
	all := map[string]ways{"atan2": {nil, Operators["atan2"]}}
	for name, quick := range Arithmetic {
		all[name] = ways{quick, Operators[name]}
		all["flipped "+name] = ways{quick.Flipped(), func(a, b Point) Point { return Operators[name](b, a) }}
	}
	for name, c := range Comparisons {
		all[name], all[name+" bool"] = ways{c.OnColumns(false), c.Filter}, ways{c.OnColumns(true), c.Bool}
		all["flipped "+name] = ways{c.OnColumns(false).Flipped(), func(a, b Point) Point { return c.Filter(b, a) }}
	}
	for name, op := range all {
		random := rand.New(rand.NewPCG(1, 2))
		for range 400 {
			want := drawColumn(random, 1+random.IntN(40), false)
			column := packed(want)
			for range 2 { // the second time on results
				other, before := drawColumn(random, len(want), false), slices.Clone(want)
				column.Combine(packed(other), op.quick, func(a, b Point, _ int) Point { return op.single(a, b) })
				for step, got := range spreadOut(column) {
					want[step] = Point{}
					if before[step].Presence != Absent && other[step].Presence != Absent {
						want[step] = op.single(before[step], other[step])
					}
					if !areSame(got, want[step]) {
						t.Fatalf("%v %s %v is %v, want %v", before[step], name, other[step], got, want[step])
					}
					want[step] = got
				}
			}
		}
	}
}

func TestAQuickFunctionGivesWhatItsWayForSinglePointsDoes(t *testing.T) {
	singles := map[string]function{
		"clamp": Clamp, "clamp_min": func(p, a, _ Point) Point { return ClampMin(p, a) }, "clamp_max": func(p, a, _ Point) Point { return ClampMax(p, a) },
		"round": func(p, a, _ Point) Point { return Round(p, a) },
	}
	for name, quick := range QuickFunctions {
		if singles[name] == nil {
			singles[name] = func(p, _, _ Point) Point { return Functions[name](p) }
		}
		random, single, slow := rand.New(rand.NewPCG(5, 6)), Carrying(name, singles[name]), 0
		for range 500 {
			points := drawColumn(random, 40, false)
			a := slices.Repeat([]Point{Exactly([]float64{1, 0.1, 0.25, 5, -3, 0}[random.IntN(6)])}, 40)
			b, column := slices.Repeat([]Point{Exactly(float64(random.IntN(20)))}, 40), packed(points)
			if Functions[name] != nil {
				a = slices.Repeat([]Point{Exactly(1)}, 40)
				b = a
			}
			column.Map(quick, []*Column{packed(a), packed(b)}, func(p Point, step int) Point {
				slow++
				return single(p, a[step], b[step])
			})
			for step, got := range spreadOut(column) {
				if want := single(points[step], a[step], b[step]); points[step].Presence != Absent && !areSame(got, want) {
					t.Fatalf("%s of %v, %v and %v is %v, want %v", name, points[step], a[step], b[step], got, want)
				}
			}
		}
		if slow > 500*40*2/3 {
			t.Errorf("%s left %d points", name, slow)
		}
	}
}

func TestAPowerOfAColumnGivesWhatItDoesOnEachPoint(t *testing.T) {
	random, slow := rand.New(rand.NewPCG(9, 10)), 0
	for range 1000 {
		points, exponent := drawColumn(random, 40, false), Exactly([]float64{2, 2, 3, 1, 7, 0.5, -1}[random.IntN(7)])
		column := packed(points)
		column.Combine(packed(slices.Repeat([]Point{exponent}, 40)), Arithmetic["^"], func(a, b Point, _ int) Point {
			slow++
			return Operators["^"](a, b)
		})
		for step, got := range spreadOut(column) {
			if want := Operators["^"](points[step], exponent); points[step].Presence != Absent && !areSame(got, want) {
				t.Fatalf("%v ^ %v is %v, want %v", points[step], exponent.Lower, got, want)
			}
		}
	}
	if slow > 1000*40*2/3 {
		t.Errorf("%d points were left", slow)
	}
}

func TestCopiedStepsAreThoseOfTheOtherColumn(t *testing.T) {
	random := rand.New(rand.NewPCG(11, 12))
	for range 500 {
		want, others := drawColumn(random, 30, false), drawColumn(random, 30, false)
		column, first, from, n := NewColumn(30), random.IntN(15), random.IntN(15), random.IntN(16)
		column.SetPoints(want)
		column.CopySteps(first, packed(others), from, from+n)
		column.Shorten(25)
		copy(want[first:], others[from:from+n])
		if got := spreadOut(column); !slices.EqualFunc(got, want[:25], areSame) {
			t.Fatalf("the column has %v, want %v", got, want)
		}
	}
}

func TestAColumnComesBackFromItsBytes(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	for range 200 {
		points := append(drawColumn(random, 1+random.IntN(20), false), make([]Point, random.IntN(20))...)
		bytes, read := packed(points).Append(nil), packed(drawColumn(random, len(points), false))
		read.Read(&codec.Reader{B: append(bytes, make([]byte, 8)...)})
		if !slices.Equal(bytes, AppendPoints(nil, points)) || !slices.EqualFunc(spreadOut(read), points, areSame) {
			t.Fatalf("%v comes back as %v", points, spreadOut(read))
		}
	}
}

// inHalves aggregates some series as the replicas and the asked node do.
func inHalves(t *testing.T, how Aggregator, series [][]Point, random *rand.Rand) *Halves {
	var shares [3]Halves
	for i := range shares {
		shares[i].Reset(how, len(series[0]))
	}
	for _, points := range series {
		shares[random.IntN(3)].Add(packed(points), 0)
	}
	shares[0].Join(&shares[1])
	err := shares[2].Receive(shares[0].Append(nil), 0)
	if err != nil {
		t.Fatal(err)
	}
	return &shares[2]
}

func TestHalvesGiveWhatTheirPointsDoOneByOne(t *testing.T) {
	for _, how := range []Aggregator{"sum", "avg", "count", "group", "min", "max", "quantile", "stddev", "stdvar"} {
		random := rand.New(rand.NewPCG(3, 4))
		for round := range 150 {
			series, steps, share := make([][]Point, 1+random.IntN(30)), 1+random.IntN(20), Exactly(float64(random.IntN(21))/20)
			for i := range series {
				series[i] = drawColumn(random, steps, round%3 > 0)
			}
			halves, tallies := inHalves(t, how, series, random), NewTallies(steps)
			for _, points := range series {
				tallies.Add(packed(points), false)
			}
			received, ofOldNode := NewTallies(steps), NewTallies(steps)
			received.Receive(&codec.Reader{B: tallies.Append(nil)})
			ofOldNode.Receive(&codec.Reader{B: tallies.AppendEach(nil)})
			for step := range steps {
				var single half
				var tally Tally
				for i := range series {
					if series[i][step].Presence != Absent {
						how.add(&single, &series[i][step])
						tally.Add(series[i][step])
					}
				}
				if halves.IsEmpty(step) != (single.marks == 0) || tallies.IsEmpty(step) != tally.IsEmpty() {
					t.Fatalf("%s is wrong about whether step %d of %v is empty", how, step, series)
				}
				if single.marks == 0 {
					continue
				}
				checkHalf(t, how, halves, step, &single, share)
				for i := 0; i < 3 && IsTallied(string(how)); i++ {
					var got Point
					[]*Tallies{tallies, received, ofOldNode}[i].Finish(&got, string(how), step)
					if want := tally.Finish(string(how)); !areSame(got, want) {
						t.Fatalf("the tallied %s is %v, want %v", how, got, want)
					}
				}
			}
		}
	}
}

// checkHalf allows a spread of rounded points other losses, as long as they are about as small and hold the spread of the points' far ends.
func checkHalf(t *testing.T, how Aggregator, halves *Halves, step int, single *half, share Point) {
	t.Helper()
	var got, want Point
	halves.Finish(&got, step, &share)
	points := single.spelledPoints(nil)
	switch how {
	case "quantile":
		want = quantileOfPoints(share, points)
	case "stddev", "stdvar":
		want = Aggregations[string(how)](points)
		ends := slices.Clone(points)
		for i := range ends {
			least, most := ends[i].widestBounds()
			ends[i] = ends[i].At([]float64{least, most}[oneIf(least > ends[0].Lower)])
		}
		wide, ofEnds := got.widest(), Aggregations[string(how)](ends).Lower
		if anyLost(points) && got.Lower == want.Lower && wide.Lower <= ofEnds && ofEnds <= wide.Upper && got.most-got.least <= 1.25*(want.most-want.least) {
			return
		}
	default:
		want = how.finish(single, points)
	}
	if !areSame(got, want) {
		t.Fatalf("%s of %v is %v, want %v", how, points, got, want)
	}
}
