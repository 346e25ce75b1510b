package promapi_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
	"github.com/lacuna-archive/lacuna/wire"
)

// Readings arrive one by one, at a limit or a last digit inside it. Each threshold is a bound that an answer has shown.
func TestARulingIsTrueAndLastsWhileReadingsArrive(t *testing.T) {
	t.Parallel()
	a, rng := startArchive(t), rand.New(rand.NewPCG(7, 8))
	for round, limits := range [][2]float64{{0, 64}, {1, 3}, {0.1, 0.7}, {-0.3, 2.5}, {-1, 1}, {math.E, math.Pi}, {1, 1e17}, {1e12, 1e12 + 3}} {
		metric := fmt.Sprint("x", round)
		inside := func(side int) float64 { return math.Nextafter(limits[side]+1e-200, limits[1-side]) }
		choices := []float64{limits[rng.IntN(2)], limits[0], limits[1], inside(0), inside(1)}
		var x table
		var values [3][3]float64
		for i := range x {
			a.declare(t, wire.Machine{Name: fmt.Sprint(metric, "-", i), Site: "pq"[i%2:][:1], Start: minuteAt(0), Streams: map[string]wire.Stream{
				metric: {Period: wire.Minute, Hold: wire.Minute, Min: new(wire.Float(limits[0])), Max: new(wire.Float(limits[1]))},
			}})
			for j := range x[i] {
				values[i][j] = choices[max(rng.IntN(12)-7, 0)]
				x[i][j] = exacttest.Rat(values[i][j])
			}
		}
		ruled, sent := map[string]bool{}, [3]int{}
		for _, turn := range rng.Perm(9) {
			i := turn % 3
			sent[i]++
			a.send(t, fmt.Sprint(metric, "-", i), metric, 0, wire.Minute, values[i][:sent[i]]...)
			for test := range ruled {
				if is, _ := a.inMinuteTwo(t, test, metric); is != wire.PresenceCertain {
					t.Errorf("%s was certain, and is %q with %v of %v", test, is, sent, values)
					delete(ruled, test)
				}
			}
			for test, holds := range a.certainAtBounds(t, &x, metric) {
				ruled[test] = true
				if !holds {
					t.Errorf("%s is wrongly certain with %v of %v", test, sent, values)
				}
			}
		}
	}
}

// certainAtBounds returns the comparisons of a table's expressions with their own bounds that are certain, and whether they truly hold.
func (a *archive) certainAtBounds(t *testing.T, x *table, metric string) map[string]bool {
	t.Helper()
	certain := map[string]bool{}
	for expr, truth := range x.truths() {
		answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: strings.ReplaceAll(expr, "X", metric), Time: *minuteAt(2)})
		if err != nil {
			t.Fatal(err)
		}
		for _, s := range answer.Series {
			for op, bound := range map[string]float64{">=": s.Lower[0], "<=": s.Upper[0]} {
				test := fmt.Sprint(expr, " ", op, " ", bound)
				if is, _ := a.inMinuteTwo(t, test, metric); is == wire.PresenceCertain && !math.IsInf(bound, 0) {
					order := truth.Cmp(exacttest.Rat(bound))
					certain[test] = order == 0 || order > 0 == (op == ">=")
				}
			}
		}
	}
	return certain
}

func TestATinyMeanIsNotRuledToBeZero(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.twoSites(t, "x", []float64{0, 0, 0}, []float64{5e-324, 0, 0})
	for _, expr := range []string{"sum(avg_over_time(X[3m]))", "avg_over_time(avg(X)[3m:1m])", "sum(predict_linear(X[3m], -60))"} {
		if presence, _ := a.inMinuteTwo(t, expr+" <= 0", "x"); presence == wire.PresenceCertain {
			t.Errorf("%s is certainly no more than 0", expr)
		}
	}
}
