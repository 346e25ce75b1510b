package promapi_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

// twoSites gives each list of values to a machine, by turns at the sites p and q.
func (a *archive) twoSites(t *testing.T, metric string, values ...[]float64) {
	t.Helper()
	for i, v := range values {
		name := fmt.Sprint(metric, "-", i)
		a.declare(t, wire.Machine{Name: name, Site: "pq"[i%2:][:1], Start: minuteAt(0),
			Streams: map[string]wire.Stream{metric: {Period: wire.Minute, Hold: wire.Minute}}})
		a.send(t, name, metric, 0, wire.Minute, v...)
	}
}

// inMinuteOne evaluates an expression in which X stands for a metric.
func (a *archive) inMinuteOne(t *testing.T, expr, metric string) wire.EvaluatedSeries {
	t.Helper()
	x := wire.Expression{Expr: strings.ReplaceAll(expr, "X", metric), From: *minuteAt(1), To: *minuteAt(1) + 1, Step: wire.Minute}
	answer, err := a.native.Evaluate(t.Context(), x)
	if err != nil || len(answer.Series) != 1 {
		t.Fatalf("%s: %+v, %v", x.Expr, answer, err)
	}
	return answer.Series[0]
}

// Each expression is the totals of p and q in minutes 0 and 1, times some weights. The totals are nearly equal or opposite.
func TestBoundsHoldWhatIsLeftOfSumsThatCancel(t *testing.T) {
	t.Parallel()
	const p, q = `sum(X{site="p"})`, `sum(X{site="q"})`
	weights := map[string][4]float64{
		p + " - " + q:                                         {0, 0, 1, -1},
		p + " + " + q:                                         {0, 0, 1, 1},
		"-" + p + " * 4 + " + q + " * 4":                      {0, 0, -4, 4},
		"(" + p + " - " + q + ") / 2":                         {0, 0, 0.5, -0.5},
		"scalar(" + p + ") - " + q:                            {0, 0, 1, -1},
		"clamp_max(" + p + ", 1e300) - max(" + q + ")":        {0, 0, 1, -1},
		"quantile(0.5, " + p + ") - (" + q + " or vector(0))": {0, 0, 1, -1},
		p + ` - sum(X{site="p"} offset 1m)`:                   {-1, 0, 1, 0},
		`sum(X{site="p"} + 0) - sum(X{site="q"} + 0)`:         {0, 0, 1, -1},
		"sum(sum by (site) (X))":                              {0, 0, 1, 1},
		"avg(sum by (site) (X))":                              {0, 0, 0.5, 0.5},
		"sum_over_time(" + p + "[2m:1m])":                     {1, 0, 1, 0},
		"avg_over_time(" + p + "[2m:1m])":                     {0.5, 0, 0.5, 0},
		"idelta(" + p + "[2m:1m])":                            {-1, 0, 1, 0},
		"deriv(" + p + "[2m:1m]) * 60":                        {-1, 0, 1, 0},
		"last_over_time(" + p + "[2m:1m]) - " + q:             {0, 0, 1, -1},
	}
	a, rng := startArchive(t), rand.New(rand.NewPCG(1, 2))
	for round := range 24 {
		large, small := []float64{1e17, 1e12, 987.654, 1e30}[round%4], []float64{1, 1e-5, 1e-7}[round%3]
		metric, values := fmt.Sprint("x", round), make([][]float64, 6)
		totals := [4]*big.Rat{{}, {}, {}, {}}
		for i := range values {
			for minute := range 2 {
				v := small * (1 + float64(rng.IntN(8))/7)
				if i < 2 {
					v = large * float64(1-2*rng.IntN(2))
				}
				values[i] = append(values[i], v)
				totals[2*minute+i%2].Add(totals[2*minute+i%2], new(big.Rat).SetFloat64(v))
			}
		}
		a.twoSites(t, metric, values...)
		for expr, weight := range weights {
			exact := new(big.Rat)
			for i, total := range totals {
				exact.Add(exact, new(big.Rat).Mul(total, new(big.Rat).SetFloat64(weight[i])))
			}
			truth, _ := exact.Float64()
			s, tolerance := a.inMinuteOne(t, expr, metric), 1e-9*math.Abs(truth)
			if !(s.Lower[0]-tolerance <= truth && truth <= s.Upper[0]+tolerance) || s.Upper[0]-s.Lower[0] > 1e-8*large {
				t.Errorf("%s of %v is from %v to %v, want %v", expr, values, s.Lower[0], s.Upper[0], truth)
			}
			if !(s.Lower[0] <= s.Value[0] && s.Value[0] <= s.Upper[0]) {
				t.Errorf("%s of %v has the value %v, want %v", expr, values, s.Value[0], truth)
			}
		}
	}
}

func TestOrdinaryDifferencesOfSumsKeepTheirValues(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	for metric, v := range map[string]float64{"cpus": 64, "watts": 12.3, "bytes": 3e12, "disks": 3e16} {
		a.twoSites(t, metric, []float64{v, v}, []float64{v, v}, []float64{v, v}, []float64{v, v})
		const none = `(sum(X{site="p"}) - sum(X{site="q"}))`
		for _, expr := range []string{
			none, none + " == 0", none + " * 1e6", "abs" + none, "delta(sum(X)[2m:1m])", "rate(sum(X)[2m:1m])", "stddev(sum by (site) (X))",
			"sum_over_time(" + none + "[2m:1m])", "count(" + none + " >= 0) - 1",
		} {
			if s := a.inMinuteOne(t, expr, metric); s.Value[0] != 0 || s.Presence[0] != wire.PresenceCertain || metric == "cpus" && s.Lower[0] != s.Upper[0] {
				t.Errorf("%s of %s is %+v", expr, metric, s)
			}
		}
		for expr, most := range map[string][2]float64{
			"sgn" + none: {-1, 1}, "floor(" + none + " / 1e20)": {-1, 0}, "abs(" + none + " + 0.301)": {0, 1e7},
			"clamp_min(" + none + " + 0.301, 0)": {0, 1e7}, "count(" + none + " < 0) or vector(0)": {0, 0},
		} {
			if s := a.inMinuteOne(t, expr, metric); s.Lower[0] < most[0] || s.Upper[0] > most[1] {
				t.Errorf("%s of %s is %+v", expr, metric, s)
			}
		}
		for _, expr := range []string{
			"sum(X)", `sum(X) - sum(X{site="q"})`, `sum(X{site="q"}) / sum(X) * 100`, "sum(X) % 7", "floor(sum(X))", "sin(sum(X))", "clamp_max(sum(X), 0.1)",
			"min(sum by (site) (X) or vector(0.1))", "quantile_over_time(0.3, sum(X)[2m:1m])", "predict_linear(sum(X)[2m:1m], 600)", "(-sum(X)) ^ -1",
		} {
			if s := a.inMinuteOne(t, expr, metric); s.Lower[0] != s.Value[0] || s.Upper[0] != s.Value[0] {
				t.Errorf("%s of %s is %+v", expr, metric, s)
			}
		}
	}
}
