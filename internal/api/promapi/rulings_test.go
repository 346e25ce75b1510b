package promapi_test

import (
	"fmt"
	"math"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/model/exact/exacttest"
	"github.com/lacuna-archive/lacuna/wire"
)

// table has the true readings of three machines in minutes 0 to 2. The second is at the site q, and the others at p.
type table [3][3]*big.Rat

// weighted returns the sum of the readings, each times the weight of its machine and that of its minute, divided by a number.
func (x *table) weighted(machines, minutes [3]int64, per int64) *big.Rat {
	total := new(big.Rat)
	for i := range x {
		for j, v := range x[i] {
			total.Add(total, new(big.Rat).Mul(v, big.NewRat(machines[i]*minutes[j], per)))
		}
	}
	return total
}

// truths returns expressions, with their true values in minute 2.
func (x *table) truths() map[string]*big.Rat {
	all, first, second, last, change := [3]int64{1, 1, 1}, [3]int64{1}, [3]int64{0, 1}, [3]int64{0, 0, 1}, [3]int64{-1, 0, 1}
	sorted := func(of func(one [3]int64) *big.Rat) []*big.Rat {
		return slices.SortedFunc(slices.Values([]*big.Rat{of(first), of(second), of(last)}), (*big.Rat).Cmp)
	}
	means := sorted(func(machine [3]int64) *big.Rat { return x.weighted(machine, all, 3) })
	levels := sorted(func(minute [3]int64) *big.Rat { return x.weighted(all, minute, 1) })
	return map[string]*big.Rat{
		`sum(avg_over_time(X[3m]))`:           x.weighted(all, all, 3),
		`avg(avg_over_time(X[3m]))`:           x.weighted(all, all, 9),
		`sum(avg_over_time(X[3m]) + 0)`:       x.weighted(all, all, 3),
		`avg_over_time(X{site="q"}[3m])`:      x.weighted(second, all, 3),
		`min(avg_over_time(X[3m]))`:           means[0],
		`max(avg_over_time(X[3m]))`:           means[2],
		`quantile(0.5, avg_over_time(X[3m]))`: means[1],
		`sum_over_time(avg(X)[3m:1m])`:        x.weighted(all, all, 3),
		`avg_over_time(avg(X)[3m:1m])`:        x.weighted(all, all, 9),
		`max_over_time(sum(X)[2m:])`:          levels[2],
		`min_over_time(avg(X)[2m:]) * 3`:      levels[0],
		`sum(X)`:                              x.weighted(all, last, 1),
		`sum(X + 0)`:                          x.weighted(all, last, 1),
		`sum((X + 0) / 7)`:                    x.weighted(all, last, 7),
		`sum((X + 0) * 0.1)`:                  x.weighted(all, last, 10),
		`sum(X{site="p"}) - sum(X{site="q"})`: x.weighted([3]int64{1, -1, 1}, last, 1),
		`quantile(0.3, X)`:                    quantileOfThree(sorted(func(machine [3]int64) *big.Rat { return x.weighted(machine, last, 1) })),
		`sum(delta(X[3m]))`:                   x.weighted([3]int64{3, 3, 3}, change, 2),
		`sum(idelta(X[3m]))`:                  x.weighted(all, [3]int64{0, -1, 1}, 1),
		`sum(deriv(X[3m]))`:                   x.weighted(all, change, 120),
		`delta(avg(X)[3m:1m])`:                x.weighted(all, change, 2),
		`sum(sgn(X) * sqrt(abs(X)) ^ 2)`:      x.weighted(all, last, 1),
		`sum(predict_linear(X[3m], -60))`:     x.weighted(all, all, 3),
	}
}

// quantileOfThree is for the share 0.3.
func quantileOfThree(sorted []*big.Rat) *big.Rat {
	return new(big.Rat).Add(new(big.Rat).Mul(sorted[0], big.NewRat(2, 5)), new(big.Rat).Mul(sorted[1], big.NewRat(3, 5)))
}

// inMinuteTwo returns the one point of an expression in which X stands for a metric, or else the presence "".
func (a *archive) inMinuteTwo(t *testing.T, expr, metric string) (presence string, value float64) {
	t.Helper()
	answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: strings.ReplaceAll(expr, "X", metric), Time: *minuteAt(2)})
	if err != nil || len(answer.Series) > 1 {
		t.Fatalf("%s: %+v, %v", expr, answer, err)
	}
	if len(answer.Series) == 0 {
		return "", math.NaN()
	}
	return answer.Series[0].Presence[0], answer.Series[0].Value[0]
}

// Each threshold is the float64 nearest to the truth, so that only last digits can decide.
func TestRoundingNeverDecidesARuling(t *testing.T) {
	t.Parallel()
	a, rng := startArchive(t), rand.New(rand.NewPCG(5, 6))
	kinds := []func() float64{
		func() float64 { return float64(rng.IntN(3) - 1) },
		func() float64 { return float64(rng.IntN(9)-4) / 10 },
		func() float64 { return float64(rng.IntN(5)) },
		func() float64 { return float64(rng.IntN(3)-1)*1e12 + float64(rng.IntN(3)) },
		func() float64 { return []float64{1e17, -1e17, 1, 1e-14, 1000}[rng.IntN(5)] },
		rng.NormFloat64,
	}
	for round := range 6 * len(kinds) {
		metric, values := fmt.Sprint("x", round), make([][]float64, 3)
		var x table
		for i := range x {
			for j := range x[i] {
				values[i] = append(values[i], kinds[round%len(kinds)]())
				x[i][j] = exacttest.Rat(values[i][j])
			}
		}
		a.twoSites(t, metric, values...)
		for expr, truth := range x.truths() {
			threshold, _ := truth.Float64()
			order := truth.Cmp(exacttest.Rat(threshold))
			for op, holds := range map[string]bool{"<": order < 0, ">": order > 0, "==": order == 0} {
				test := fmt.Sprint(expr, " ", op, " ", threshold)
				if got, _ := a.inMinuteTwo(t, test, metric); got == "" && holds || got == wire.PresenceCertain && !holds {
					t.Errorf("%s of %v is %q, but truly %t", test, values, got, holds)
				}
			}
			floor, _ := new(big.Int).Div(truth.Num(), truth.Denom()).Float64()
			for name, want := range map[string]float64{"sgn": float64(truth.Sign()), "floor": floor} {
				if _, got := a.inMinuteTwo(t, name+"("+expr+")", metric); got != want && !math.IsNaN(got) {
					t.Errorf("%s(%s) of %v is %v, want %v", name, expr, values, got, want)
				}
			}
		}
	}
}

func TestNoStepOfMeansThatCancelIsCertain(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.twoSites(t, "x", []float64{1, 0, 0}, []float64{1, 1, 0}, []float64{-1, -1, -1})
	for _, zero := range []string{"sum(avg_over_time(X[3m]))", "avg(avg_over_time(X[3m]))", "sum(avg_over_time(X[3m]) + 0)"} {
		for _, form := range []string{
			"Z < 0", "Z >= 0", "Z < bool 0", "Z < -1e-20", "1 + 4 * Z < 1", "sgn(Z)", "floor(Z)", "ceil(-Z)", "round(0.5 + 4 * Z)", "(5 + 64 * Z) % 5",
			"minute(60 + 1024 * Z)", "clamp(vector(1), 0, scalar(Z))", `bottomk(1, Z or label_replace(vector(-1e-20), "a", "b", "", "")) and Z`,
			"changes((Z and on () (count_over_time(X[3m]) == 3) or vector(0))[2m:1m])",
		} {
			expr := strings.ReplaceAll(form, "Z", zero)
			if presence, value := a.inMinuteTwo(t, expr, "x"); presence == "" || !math.IsNaN(value) {
				t.Errorf("%s is %v and %q", expr, value, presence)
			}
		}
	}
}

func TestExactFiguresAreRuledOn(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.twoSites(t, "tenths", []float64{0.1, 0.1, 0.1}, []float64{0.1, 0.3, 0.2}, []float64{-0.2, -0.4, -0.3})
	a.twoSites(t, "whole", []float64{3, 0, 0}, []float64{3, 3, 0}, []float64{-3, -3, -3})
	a.twoSites(t, "zeros", []float64{0, 0, 0}, []float64{0, 0, 0})
	a.twoSites(t, "up", []float64{1, 1, 1}, []float64{1, 0, 1})
	a.twoSites(t, "flat", []float64{math.Pi, math.Pi, math.Pi}, []float64{7, 7, 7})
	a.twoSites(t, "rising", []float64{600, 606, 612})
	for _, name := range []string{"heard", "silent"} {
		a.declare(t, wire.Machine{Name: name, Site: "p", Start: minuteAt(0), Streams: everyMinute("late")})
	}
	a.send(t, "heard", "late", 0, wire.Minute, 0.3, 0.3, 0.3)
	for _, expr := range []string{
		"sum(tenths) == 0", "sum(tenths + 0) == 0", "sum(tenths * 3 + 0) == 0", `sum(tenths{site="p"}) + sum(tenths{site="q"}) == 0`,
		`sum(tenths{site="p"}) == -0.2`, `avg(tenths{site="p"}) == -0.1`, "sum(sum_over_time(tenths[3m])) == 0",
		`avg_over_time(tenths{site="q"}[3m]) == 0.2`, "min(avg_over_time(tenths[3m])) == -0.3", `max_over_time(sum(tenths{site="p"})[2m:]) == -0.1`,
		`avg_over_time(tenths{machine="tenths-0"}[1m:]) == 0.1`, `sum_over_time(tenths{site="q"}[3m:1m]) == 0.6`, `idelta(tenths{site="q"}[3m]) == -0.1`,
		"sum(avg_over_time(whole[3m])) == 0", "avg(avg_over_time(zeros[3m])) == 0", "max(avg_over_time(up[3m])) == 1", "stddev(up) == 0",
		"sum(rate(flat[3m])) == 0", "sum(deriv(flat[3m])) == 0", "sum(changes(flat[3m])) == 0", "rate(rising[3m]) == 0.1", "increase(rising[3m]) == 18",
		"irate(rising[3m]) == 0.1", "rising / 765 == 0.8", "round(rising / 7, 0.1) == 87.4", "rising % 10 == 2", "sqrt(rising + 13) == 25",
		"rising ^ 2 == 374544", "quantile_over_time(0.25, rising[3m]) == 603", "floor(sum(tenths)) == 0",
		"sum(late) >= 0.3", "max_over_time(sum(late)[1m:]) >= 0.3", "sum(late) <= 64.3", "absent(avg_over_time(late[2m]) < 0)",
	} {
		if presence, _ := a.inMinuteTwo(t, expr, ""); presence != wire.PresenceCertain {
			t.Errorf("%s is %q", expr, presence)
		}
	}
}
