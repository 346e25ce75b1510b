package bounds

import (
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/model"
)

// drawSeries returns short decimals of any size that mostly rise, at times that may jitter and skip.
func drawSeries(random *rand.Rand) (times []int64, values []float64) {
	power, size := math.Pow10(random.IntN(9)), int64(math.Pow10(1+random.IntN(12)))
	digits, jitter := random.Int64N(size), 1+random.Int64N(2)*9000
	for slot := range int64(60) {
		digits += random.Int64N(size) * random.Int64N(3)
		if random.IntN(15) == 0 {
			digits = random.Int64N(size) - size/8
		}
		if random.IntN(12) > 0 {
			times, values = append(times, slot*10_000+random.Int64N(jitter)), append(values, float64(digits)/power)
		}
	}
	return times, values
}

func TestASweepGivesWhatACallerDoesAndItsTalliesHoldTheirSum(t *testing.T) {
	random, caller := rand.New(rand.NewPCG(3, 4)), NewCaller()
	for round := range 600 {
		f, _ := WindowFunctionNamed([]string{"rate", "increase", "delta", "irate", "idelta", "deriv"}[round%6])
		grid := model.Grid{Span: model.Span{From: -30_000, To: 1e6}, Step: 17_000, Width: []int64{25_500, 60_000, 110_000}[random.IntN(3)], Buckets: 40}
		var sweep Sweep
		tallies, columns := NewTallies(grid.Buckets), make([][]Point, grid.Buckets)
		for range 3 {
			times, values := drawSeries(random)
			sweep.SetTimes(f, &grid, 0, grid.Buckets, times, nil)
			untallied := slices.Clone(sweep.Apply(values, nil, tallies))
			points, left := swept(&sweep, values)
			if sweep.terms != nil {
				t.Fatalf("%s does not take %v as a whole", f.name, values)
			}
			for step, got := range points {
				w := windowOf(grid.Bucket(step), times, values)
				want := caller.Call(f, w, Exactly(0))
				if want.Presence != Absent && !slices.Contains(untallied, int32(step)) {
					columns[step] = append(columns[step], want)
				}
				if slices.Contains(left, int32(step)) {
					continue
				}
				theirs, _ := caller.prometheus(f.name, w, 0)
				if got.Presence != want.Presence || got.Presence != Absent && got != want || math.Abs(got.Lower-theirs) > 1e-9*math.Abs(theirs)+1e-13*slices.Max(values) {
					t.Fatalf("%s of %v is %v, want %v, and Prometheus has %v", f.name, w, got, want, theirs)
				}
			}
		}
		sweep.Flush()
		for step, column := range columns {
			checkTally(t, tallies.At(step), column)
		}
	}
}

// swept returns the points that a sweep gives, and the steps that it leaves.
func swept(sweep *Sweep, values []float64) ([]Point, []int32) {
	var column Column
	column.Reset(sweep.grid.Buckets)
	left := sweep.Apply(values, &column, nil)
	return spreadOut(&column), left
}

func windowOf(span model.Span, times []int64, values []float64) *Window {
	w := &Window{From: span.From - 1, To: span.To - 1}
	for i, at := range times {
		if span.From <= at && at < span.To {
			w.Samples = append(w.Samples, promql.FPoint{T: at, F: values[i]})
		}
	}
	return w
}

func travelled(t *Tally) *Tally {
	received := new(Tally)
	received.Receive(&codec.Reader{B: t.append(nil, inWords)})
	return received
}

// checkTally compares one that has travelled with a tally of the same points, taken one by one.
func checkTally(t *testing.T, bulk *Tally, column []Point) {
	t.Helper()
	var single Tally
	for _, p := range slices.Backward(column) {
		single.Add(p)
	}
	got, want := travelled(bulk).Finish("sum"), single.Finish("sum")
	if got.Presence != want.Presence || bulk.Finish("count") != single.Finish("count") || got.Lower < want.widest().Lower || got.Upper > want.widest().Upper {
		t.Fatalf("the sum of %v is %v, want %v", column, got, want)
	}
}

func BenchmarkOperators(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, kind := range []string{"whole", "decimal", "float", "rounded"} {
		points := make([]Point, 1025)
		for i := range points {
			n := float64(1 + random.IntN(100_000))
			points[i] = map[string]Point{
				"whole": Exactly(n), "decimal": Exactly(n / 100), "float": Exactly(n * math.Pi), "rounded": over(Exactly(n), Exactly(285)),
			}[kind]
		}
		for _, op := range [][2]string{{"plus", "+"}, {"times", "*"}, {"over", "/"}} {
			b.Run(kind+"/"+op[0], func(b *testing.B) {
				operator := Operators[op[1]]
				for i := 0; b.Loop(); i++ {
					operator(points[i%1024], points[i%1024+1])
				}
			})
		}
	}
}

// Rates of ⅓, ⅔ and so on are cut short as terms, though their sum may be whole.
func TestASweptSumIsCalledExactOnlyIfItIs(t *testing.T) {
	random, exactSums := rand.New(rand.NewPCG(5, 6)), 0
	grid := model.Grid{Span: model.Span{To: 60_000}, Step: 60_000, Width: 60_000, Buckets: 1}
	for round := range 3000 {
		f, _ := WindowFunctionNamed([]string{"irate", "deriv"}[round%2])
		var sweep Sweep
		tallies, truth := NewTallies(1), new(big.Rat)
		for range 1 + random.IntN(3) {
			apart, change := 1+random.Int64N(7), float64(random.IntN(9))/[]float64{1, 10, 1e14}[random.IntN(3)]
			sweep.SetTimes(f, &grid, 0, 1, []int64{0, 1000 * apart}, nil)
			sweep.Apply([]float64{0, change}, nil, tallies)
			truth.Add(truth, new(big.Rat).Quo(countsAs(change), big.NewRat(apart, 1)))
		}
		sweep.Flush()
		if !holds(t, tallies.At(0), truth).HasLost() {
			exactSums++
		}
	}
	if exactSums < 400 {
		t.Errorf("only %d sums are exact", exactSums)
	}
}

// The terms of these cancel, but the quotients that they were cut from do not.
func TestASumOfCutTermsIsNotCalledExact(t *testing.T) {
	const p, q = 1<<40 + 1, 1 << 40
	var tally Tally
	tally.addChanges(&cut{times: 1, over: p}, 1, -1, 14)
	tally.addChanges(&cut{times: 1, over: q}, 1, 1, 14)
	holds(t, &tally, new(big.Rat).Mul(new(big.Rat).Sub(big.NewRat(1, q), big.NewRat(1, p)), big.NewRat(1, 1e14)))
}

// holds checks the sum of a tally that has travelled against the truth, and returns it.
func holds(t *testing.T, tally *Tally, truth *big.Rat) Point {
	t.Helper()
	got := travelled(tally).Finish("sum")
	if wide := got.widest(); countsAs(wide.Lower).Cmp(truth) > 0 || countsAs(wide.Upper).Cmp(truth) < 0 {
		t.Fatalf("%v does not hold %v", got, truth)
	}
	return got
}
