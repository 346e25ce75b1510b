package bounds

import (
	"maps"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// drawGauge returns values of one kind, of which a few may be of another, at times that jitter and skip.
func drawGauge(random *rand.Rand) (times []int64, values []float64) {
	size, power, base := int64(math.Pow10(random.IntN(15)))+1, math.Pow10(random.IntN(12)), random.Int64N(2)*random.Int64N(1<<50)
	kinds := []func() float64{
		func() float64 { return float64(base+random.Int64N(size)-size/4) / power },
		func() float64 { return float64(random.IntN(3)) },
		func() float64 { return []float64{0.1, 0.7}[random.IntN(2)] },
		random.NormFloat64,
		func() float64 {
			return []float64{minusZero, 0, math.MaxFloat64, -math.MaxFloat64, 5e-324, 0x1p51 - 1}[random.IntN(6)]
		},
	}
	usual, odd := kinds[max(random.IntN(8)-3, 0)], random.IntN(3)/2
	for slot := range int64(200) {
		v := usual()
		if random.IntN(80) < odd {
			v = kinds[random.IntN(len(kinds))]()
		}
		if random.IntN(12) > 0 && slot/20 != 4 {
			times, values = append(times, 1.7e12+slot*10_000+random.Int64N(9000)), append(values, v)
		}
	}
	return times, values
}

func drawGrid(random *rand.Rand) *model.Grid {
	step, width := []int64{0, 7000, 33_000, 250_000}[random.IntN(4)], []int64{12_000, 60_000, 600_000}[random.IntN(3)]
	return &model.Grid{Span: model.Span{From: 1.7e12 - 30_000, To: 2e12}, Step: step, Width: width, Buckets: 40}
}

// A point must not depend on the range that was asked for, so each has the bits that its window gives alone.
func TestSlidingGivesWhatEachWindowGivesAlone(t *testing.T) {
	for _, name := range slices.Sorted(maps.Keys(windowFunctions)) {
		f, _ := WindowFunctionNamed(name)
		random, caller, slid := rand.New(rand.NewPCG(1, 2)), NewCaller(), 0
		var sweep Sweep
		for range 200 {
			grid := drawGrid(random)
			times, values := drawGauge(random)
			sweep.Parameter = slices.Repeat([]Point{Exactly([]float64{0, 0.3, 0.5, 0.95, 1, 1.0 / 3}[random.IntN(6)])}, 40)
			sweep.Parameter[random.IntN(40)] = []Point{Exactly(-1), Exactly(nan), Exactly(0.1), over(Exactly(1), Exactly(7))}[random.IntN(4)]
			sweep.SetTimes(f, grid, 0, grid.Buckets, times, nil)
			points, left := swept(&sweep, values)
			for step, got := range points {
				if slices.Contains(left, int32(step)) {
					continue
				}
				w := windowOf(grid.Bucket(step), times, values)
				want := caller.Call(f, w, sweep.Parameter[step])
				if !slices.Equal(got.Append(nil), want.Append(nil)) {
					t.Fatalf("%s of %v with %v is %v, want %v", name, w, sweep.Parameter[step], got, want)
				}
				slid += int(got.Presence / Certain)
			}
		}
		if slid < 1000 {
			t.Errorf("%s gave only %d points", name, slid)
		}
	}
}

// The twin is the way that a window takes if it cannot slide.
func TestSlidSumsHoldTheRationalResultWithinTheBoundsOfTheirTwin(t *testing.T) {
	random, caller := rand.New(rand.NewPCG(3, 4)), NewCaller()
	for round := range 3000 {
		f, _ := WindowFunctionNamed([]string{"stdvar_over_time", "stddev_over_time", "predict_linear"}[round%3])
		times, values := drawGauge(random)
		w, ahead := windowOf(drawGrid(random).Bucket(random.IntN(8)), times, values), Exactly(float64(random.IntN(1e6))/10)
		got, done := caller.slide(f, w, ahead)
		if !done {
			continue
		}
		f.onlySlides = false
		twin := caller.Call(f, w, ahead)
		if !isWithin(got, twin) {
			t.Fatalf("%s of %v is %v, which is not within %v", f.name, w, got, twin)
		}
		lower, upper, truth := rational(got.widest().Lower), rational(got.widest().Upper), rationalResult(f.name, w, ahead.Lower)
		if f.name == "stddev_over_time" {
			lower, upper = lower.Mul(lower, lower), upper.Mul(upper, upper)
		}
		if lower.Cmp(truth) > 0 || upper.Cmp(truth) < 0 {
			t.Fatalf("%s of %v is %v, and truly %s", f.name, w, got, truth.FloatString(30))
		}
	}
}

func TestASlidQuantileHasTheBoundsOfItsTwin(t *testing.T) {
	random, caller := rand.New(rand.NewPCG(7, 8)), NewCaller()
	for range 2000 {
		f, _ := WindowFunctionNamed("quantile_over_time")
		times, values := drawGauge(random)
		w, share := windowOf(drawGrid(random).Bucket(random.IntN(8)), times, values), Exactly([]float64{0, 0.3, 0.5, 1, random.Float64()}[random.IntN(5)])
		got := caller.Call(f, w, share)
		f.onlySlides = false
		twin := caller.Call(f, w, share)
		if !isWithin(got, twin) || !isWithin(twin, got) {
			t.Fatalf("the quantile %v of %v is %v, and its twin's %v", share.Lower, w, got, twin)
		}
	}
}

// rationalResult returns a window's prediction, or else its variance.
func rationalResult(name string, w *Window, ahead float64) *big.Rat {
	mean := func(of func(x, y *big.Rat) *big.Rat) *big.Rat {
		sum := new(big.Rat)
		for _, s := range w.Samples {
			sum.Add(sum, of(big.NewRat(s.T-w.To, 1000), rational(s.F)))
		}
		return sum.Quo(sum, big.NewRat(int64(len(w.Samples)), 1))
	}
	meanX, meanY := mean(func(x, _ *big.Rat) *big.Rat { return x }), mean(func(_, y *big.Rat) *big.Rat { return y })
	if name != "predict_linear" {
		return mean(func(_, y *big.Rat) *big.Rat { return y.Mul(y.Sub(y, meanY), y) })
	}
	r := mean(func(x, y *big.Rat) *big.Rat { return x.Mul(x.Sub(x, meanX), y) })
	r.Quo(r, mean(func(x, _ *big.Rat) *big.Rat { return x.Mul(x.Sub(x, meanX), x) }))
	return r.Add(meanY, r.Mul(r, new(big.Rat).Sub(rational(ahead), meanX)))
}

// BenchmarkWindows takes a day of one gauge, in windows of an hour every two minutes.
func BenchmarkWindows(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	times, values := make([]int64, 3000), make([]float64, 3000)
	for i := range times {
		times[i], values[i] = int64(i)*30_000+random.Int64N(50)/49*7, float64(random.IntN(3200))/100
	}
	grid := &model.Grid{Span: model.Span{To: model.Forever}, Step: 120_000, Width: model.Hour, Buckets: 720}
	for _, name := range slices.Sorted(maps.Keys(windowFunctions)) {
		b.Run(name, func(b *testing.B) {
			f, _ := WindowFunctionNamed(name)
			sweep, points := Sweep{Parameter: slices.Repeat([]Point{Exactly(0.95)}, 720)}, new(Column)
			sweep.SetTimes(f, grid, 0, grid.Buckets, times, nil)
			for b.Loop() {
				points.Reset(720)
				sweep.Apply(values, points, nil)
			}
		})
	}
}

func TestSlidingThroughRoundedPointsGivesWhatEachWindowGivesAlone(t *testing.T) {
	for _, name := range []string{"min_over_time", "max_over_time", "sum_over_time", "avg_over_time", "first_over_time", "last_over_time", "changes", "rate"} {
		f, _ := WindowFunctionNamed(name)
		random, caller, slid := rand.New(rand.NewPCG(5, 6)), NewCaller(), 0
		var sweep Sweep
		for round := range 150 {
			times, inner := make([]int64, 60), make([]Point, 60)
			for i := range inner {
				times[i], inner[i] = int64(i+1)*1000, preparations[round%3](Exactly(float64(1+random.IntN(40))/10), [2]float64{0.01})
			}
			length := 1 + random.IntN(20)
			grid, points := &model.Grid{Span: model.Span{From: 1, To: model.Forever}, Step: 2000, Width: 1000 * int64(length), Buckets: 20}, new(Column)
			points.Reset(20)
			sweep.SetTimes(f, grid, 0, grid.Buckets, times, nil)
			var samples exact.Figures
			lost := packed(inner).Samples(&samples, new([]int64), new([]model.Hole), 1000, 1000)
			left := sweep.ApplyToFigures(samples, lost, points)
			for step, got := range spreadOut(points) {
				want := caller.Call(f, subquery(inner[2*step:][:length]), Exactly(0))
				if slices.Contains(left, int32(step)) {
					continue
				}
				if !slices.Equal(got.Append(nil), want.Append(nil)) {
					t.Fatalf("%s of %v is %v, want %v", name, inner[2*step:][:length], got, want)
				}
				slid += int(got.Presence / Certain)
			}
		}
		if slid < 300 {
			t.Errorf("%s gave only %d points", name, slid)
		}
	}
}
