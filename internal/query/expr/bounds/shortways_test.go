package bounds

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

func TestASweepOfFloatsGivesWhatACallerDoes(t *testing.T) {
	random, caller, taken := rand.New(rand.NewPCG(1, 2)), NewCaller(), 0
	for round := range 500 {
		f, _ := WindowFunctionNamed([]string{"rate", "increase", "delta", "irate", "idelta"}[round%5])
		grid := model.Grid{Span: model.Span{From: -30_000, To: 1e6}, Step: 17_000, Width: []int64{25_500, 60_000, 110_000}[random.IntN(3)], Buckets: 40}
		times, values := drawSeries(random)
		start := float64(random.IntN(2)) * 10 * slices.Max(values)
		for i := range values {
			values[i] = values[i]/7 + start
		}
		var sweep Sweep
		sweep.SetTimes(f, &grid, 0, grid.Buckets, times, nil)
		points, left := swept(&sweep, values)
		for step, got := range points {
			want := caller.Call(f, windowOf(grid.Bucket(step), times, values), Exactly(0))
			if !slices.Contains(left, int32(step)) && !areSame(got, want) {
				t.Fatalf("%s of %v is %v, want %v", f.name, windowOf(grid.Bucket(step), times, values), got, want)
			}
			taken += int(got.Presence / Certain)
		}
	}
	if taken < 500*40/3 {
		t.Errorf("the sweep gave only %d points", taken)
	}
}

func TestATallyOfCutTermsEndsAsWithoutItsShortWay(t *testing.T) {
	random, short := rand.New(rand.NewPCG(3, 4)), 0
	for range 20_000 {
		var tally Tally
		for range 1 + random.IntN(4) {
			tally.addChanges(&cut{times: 1000, over: 30_000 + random.Int64N(2)*random.Int64N(9)}, 1, random.Int64N(2000)-200, random.IntN(exact.MaxPlaces))
		}
		for _, name := range []string{"sum", "avg"} {
			if got, want := tally.Finish(name), tally.finishAny(name); !areSame(got, want) {
				t.Fatalf("the %s of %+v is %v, want %v", name, tally, got, want)
			}
		}
		short += int(oneIf(tally.lossy > 0 && tally.losesNoDigit(tally.Finish("sum").Lower)))
	}
	if short < 5000 {
		t.Errorf("only %d took the short way", short)
	}
}

func TestAProductOfPositiveRangesIsThatOfAllItsCorners(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	draw := func() Point {
		lower := float64(random.IntN(50)-2) / []float64{1, 10, 7, 1e200}[random.IntN(4)]
		upper := []float64{lower, stepped(lower, exact.Above), lower + float64(random.IntN(9))/10, inf}[random.IntN(4)]
		return Point{Lower: lower, Upper: upper, Missing: random.Int64N(2), Flags: Flags{Presence: Presence(1 + random.IntN(2))}}
	}
	for range 20_000 {
		a, b := draw(), draw()
		if got, want := product(a, b), Mul(a, b).scaled(a, b, exact.Product); !areSame(got, want) {
			t.Fatalf("%v × %v is %v, want %v", a, b, got, want)
		}
		if got, want := quotient(a, b), Div(a, b).scaled(a, b, exact.Quotient); !areSame(got, want) {
			t.Fatalf("%v / %v is %v, want %v", a, b, got, want)
		}
	}
}

// drawDoubtful returns a window of stored samples and holes.
func drawDoubtful(random *rand.Rand) *Window {
	w, per := &Window{To: 100_000, Missing: 3}, []float64{1, 100, 7, 1e-305}[random.IntN(4)]
	for i := range random.IntN(20) {
		v := float64(random.IntN(40)-5) / per
		w.Samples, w.Values = append(w.Samples, promql.FPoint{T: int64(1 + 1000*i), F: v}), append(w.Values, v)
	}
	for range 1 + random.IntN(3) {
		limits := [][2]float64{{0, 1}, {0, inf}, {-inf, inf}, {0.1, 0.35}, {-inf, 7}, {0, 1e308}}[random.IntN(6)]
		slot := Point{Lower: limits[0], Upper: limits[1], Missing: 1, Flags: Flags{Presence: Possible}}
		w.Doubts = append(w.Doubts, Doubt{Point: slot, First: 50_000, Last: 60_000, Count: 1 + random.IntN(6), Sure: random.IntN(9) / 8})
	}
	return w
}

func TestAWindowWithHolesGivesWhatItsSlotsDoOneByOne(t *testing.T) {
	random, caller := rand.New(rand.NewPCG(7, 8)), NewCaller()
	for name, reduce := range map[string]Aggregation{"avg_over_time": avg} {
		f, _ := WindowFunctionNamed(name)
		plain := f
		plain.bound = unordered(reduce)
		for range 5000 {
			w := drawDoubtful(random)
			if got, want := caller.Call(f, w, Exactly(0)), caller.Call(plain, w, Exactly(0)); !areSame(got, want) {
				t.Fatalf("%s of %+v is %v, want %v", name, w, got, want)
			}
		}
	}
}

// A caller gives most of these by the same code as a sweep, so each is held against the caller's way for any points too.
func TestSlidingThroughRoundedPointsGivesWhatTheWayForAnyPointsDoes(t *testing.T) {
	for _, name := range []string{"quantile_over_time", "deriv", "predict_linear", "stddev_over_time", "stdvar_over_time"} {
		f, _ := WindowFunctionNamed(name)
		plain, random, caller, slid := f, rand.New(rand.NewPCG(9, 10)), NewCaller(), 0
		plain.slideRounded, plain.onlySlides = nil, false
		// The plain quantile is Prometheus's, whose products Go fuses into their sum on arm64.
		keepsItsBits := name == "deriv" || name == "quantile_over_time" && runtime.GOARCH != "arm64"
		for round := range 200 {
			times, inner := make([]int64, 60), make([]Point, 60)
			for i := range inner {
				times[i], inner[i] = int64(i+1)*1000, over(Exactly(float64(random.IntN(1+round)-round/4)), Exactly([]float64{3, 7, 10}[round%3]))
				switch round % 5 {
				case 0:
					inner[i] = minus(plus(inner[i], Exactly(100)), Exactly(100))
				case 1:
					inner[i] = inner[i].WithoutLosses()
				}
			}
			length, share := 1+random.IntN(20), Exactly(float64(random.IntN(21))/20)
			if name != "quantile_over_time" && name != "predict_linear" {
				share = Exactly(0)
			}
			grid := &model.Grid{Span: model.Span{From: 1, To: model.Forever}, Step: 500 << (round % 4), Width: 1000 * int64(length), Buckets: 10}
			sweep, points := Sweep{Parameter: slices.Repeat([]Point{share}, 10)}, new(Column)
			var samples exact.Figures
			points.Reset(10)
			sweep.SetTimes(f, grid, 0, grid.Buckets, times, nil)
			lost := packed(inner).Samples(&samples, new([]int64), new([]model.Hole), 1000, 1000)
			left := sweep.ApplyToFigures(samples, lost, points)
			for step, got := range spreadOut(points) {
				if slices.Contains(left, int32(step)) || got.Presence == Absent {
					continue
				}
				first := grid.Bucket(step).From / 1000
				window := subquery(inner[first:][:length])
				window.To += grid.Bucket(step).From - 1 - 1000*first
				want := caller.Call(plain, window, share)
				isClose := areClose(got.Lower, want.Lower) || got.least <= want.Lower && want.Lower <= got.most
				isNoWider := got.most-got.least <= 1.25*(want.most-want.least)
				if !areSame(got, caller.Call(f, window, share)) || !areSame(got, want) && (keepsItsBits || !isClose || !isNoWider) {
					t.Fatalf("%s of %v is %v, want %v", name, window.Points, got, want)
				}
				slid++
			}
		}
		if slid < 800 {
			t.Errorf("%s gave only %d points", name, slid)
		}
	}
}
