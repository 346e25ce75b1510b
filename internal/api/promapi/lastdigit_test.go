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

// totalsOfP are ways to write the total of the site p in the first two minutes, in which each machine is steady.
var totalsOfP = []string{
	`sum(X{site="p"})`, `sum(last_over_time(X{site="p"}[1m]))`, `sum(avg_over_time(X{site="p"}[1m]))`,
	`max_over_time(sum(X{site="p"})[30s:])`, `avg_over_time(sum(X{site="p"})[30s:])`, `sum(X{site="p"} * 1 + 0)`, `avg(X{site="p"}) * 2`,
}

func lessTotalOfQ(total string) string {
	return total + " - " + strings.ReplaceAll(total, `"p"`, `"q"`)
}

func TestATotalThatWasRoundedToARoundFigureDoesNotPassForExact(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.twoSites(t, "rounded", []float64{1000, 1000}, []float64{1000, 1000}, []float64{1e-14, 1e-14}, []float64{0, 0})
	a.twoSites(t, "whole", []float64{5e12, 5e12}, []float64{5e12, 5e12}, []float64{20, 20}, []float64{0, 0})
	for _, total := range totalsOfP {
		expr := lessTotalOfQ(total)
		if s := a.inMinuteOne(t, expr, "rounded"); s.Lower[0] > 1e-14 || s.Upper[0] < 1e-14 || s.Upper[0]-s.Lower[0] > 1e-12 {
			t.Errorf("%s is from %v to %v, want 1e-14", expr, s.Lower[0], s.Upper[0])
		}
		if s := a.inMinuteOne(t, expr+" > 10", "whole"); s.Lower[0] != 20 || s.Upper[0] != 20 {
			t.Errorf("%s is from %v to %v, want 20", expr, s.Lower[0], s.Upper[0])
		}
	}
}

func TestAValueThatPassesAFilterOrAClampNeverShowsABoundBeyondIt(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.twoSites(t, "x", []float64{5e12, 5e12}, []float64{5e12, 5e12}, []float64{10.3015, 10.3015}, []float64{0.0001, 0.0001})
	for _, total := range totalsOfP {
		for _, form := range []string{"%s > 10.3003", "clamp_min(%s, 10.3011)", "-(-(%s) <= -10.3003)", "-clamp(-(%s), -20, -10.3011)"} {
			expr := fmt.Sprintf(form, lessTotalOfQ(total))
			if s := a.inMinuteOne(t, expr, "x"); s.Lower[0] < 10.3003 || s.Lower[0] > 10.3014 || s.Upper[0] < 10.3014 {
				t.Errorf("%s is from %v to %v, want 10.3014", expr, s.Lower[0], s.Upper[0])
			}
		}
	}
}

// Two machines are large and equal. The other two come last, at a limit or inside.
func TestBoundsOfADifferenceNeverMoveOutwards(t *testing.T) {
	t.Parallel()
	a, rng := startArchive(t), rand.New(rand.NewPCG(3, 4))
	for round := range 12 {
		metric, large := fmt.Sprint("x", round), []float64{5e12, 1000, 987.654, 1e17}[round%4]
		small := func() float64 { return []float64{0, 1e-14, 0.1, 20, 30 * rng.Float64(), 1000}[rng.IntN(6)] }
		values := []float64{large, large, small(), small()}
		for i, v := range values {
			a.declare(t, wire.Machine{Name: fmt.Sprint(metric, "-", i), Site: "pq"[i%2:][:1], Start: minuteAt(0), Streams: map[string]wire.Stream{
				metric: {Period: wire.Minute, Hold: wire.Minute, Min: new(wire.Float(0)), Max: new(wire.Float(max(v, 1000)))},
			}})
		}
		truth, _ := new(big.Rat).Sub(exacttest.Rat(values[2]), exacttest.Rat(values[3])).Float64()
		before := map[string][2]float64{}
		for i, v := range values {
			a.send(t, fmt.Sprint(metric, "-", i), metric, 0, wire.Minute, v, v)
			for _, total := range totalsOfP {
				for _, form := range []string{"%s", "%s > -2000", "clamp_min(%s, 10.3)"} {
					if i == 0 {
						continue
					}
					expr, want := fmt.Sprintf(form, lessTotalOfQ(total)), truth
					if form[0] == 'c' {
						want = max(truth, 10.3)
					}
					s, tolerance := a.inMinuteOne(t, expr, metric), 1e-9*math.Abs(want)
					now := [2]float64{s.Lower[0], s.Upper[0]}
					if was, asked := before[expr]; asked && (now[0] < was[0] || now[1] > was[1]) || now[0] > want+tolerance || now[1] < want-tolerance {
						t.Errorf("%s of %v: %v follows %v, and is truly %v", expr, slices.Clone(values[:i+1]), now, was, want)
					}
					before[expr] = now
				}
			}
		}
	}
}

// The difference is truly 1, and its value is 0.
func TestAComparisonThatRoundingLeavesInDoubtIsOnlyPossible(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.twoSites(t, "x", []float64{1e17, 1e17}, []float64{1e17, 1e17}, []float64{1, 1}, []float64{0, 0})
	a.twoSites(t, "equal", []float64{10.1, 10.1}, []float64{10.3, 10.3}, []float64{0.2, 0.2}, []float64{0, 0})
	for _, total := range totalsOfP {
		for test, truth := range map[string]float64{" > 0.5": 1, " == 1": 1, " <= 1": 1, " > bool 0.5": 1, " < bool 0.5": 0} {
			expr := lessTotalOfQ(total) + test
			s := a.inMinuteOne(t, expr, "x")
			if s.Lower[0] > truth || s.Upper[0] < truth || !math.IsNaN(s.Value[0]) {
				t.Errorf("%s is %+v, want %v within its bounds", expr, s, truth)
			}
		}
		if s := a.inMinuteOne(t, lessTotalOfQ(total)+" < 0.5", "x"); s.Presence[0] != "possible" {
			t.Errorf("%s: a test that truly fails is %s", total, s.Presence[0])
		}
	}
	if s := a.inMinuteOne(t, lessTotalOfQ(totalsOfP[0])+" == 0", "equal"); s.Value[0] != 0 {
		t.Errorf("equal totals give %+v", s)
	}
}

func TestASumBeyondTheRangeOfFloatsKeepsItsNearBound(t *testing.T) {
	t.Parallel()
	const most = math.MaxFloat64
	a := startArchive(t)
	a.twoSites(t, "x", []float64{1e308, 1e308}, []float64{most, most}, []float64{1e308, 1e308}, []float64{0, 0})
	for _, total := range append(totalsOfP[:len(totalsOfP)-1:len(totalsOfP)-1], `sum_over_time(X{machine="x-0"}[2m])`, `sum_over_time(X{machine="x-0"}[2m:1m])`) {
		if s := a.inMinuteOne(t, total, "x"); s.Lower[0] != most || s.Upper[0] <= most || s.Value[0] <= most {
			t.Errorf("%s is %+v", total, s)
		}
		if s := a.inMinuteOne(t, "-"+total, "x"); s.Upper[0] != -most || s.Lower[0] >= -most || s.Value[0] >= -most {
			t.Errorf("-%s is %+v", total, s)
		}
		for rest, truth := range map[string]float64{" / 2": 1e308, ` - ignoring (machine, site) sum(X{site="q"})`: 1e308 - most + 1e308} {
			if s := a.inMinuteOne(t, total+rest, "x"); !(s.Lower[0] <= truth && s.Lower[0] > -1e300 && s.Upper[0] >= truth) {
				t.Errorf("%s%s is %+v, want %v within its bounds", total, rest, s, truth)
			}
		}
	}
}

func TestTheLastDigitOfATinyMeanIsAllThatItsBoundsAllow(t *testing.T) {
	t.Parallel()
	const least = math.SmallestNonzeroFloat64
	a := startArchive(t)
	a.twoSites(t, "x", []float64{least, least}, []float64{0, 0}, []float64{4 * least, 4 * least}, []float64{0, 0})
	if s := a.inMinuteOne(t, `avg(X{site="p"})`, "x"); s.Lower[0] < least || s.Lower[0] > 2*least || s.Upper[0] != 3*least {
		t.Errorf("got %+v", s)
	}
}

func TestARoundResultIsExactOnlyByProof(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	pair := func(v string) string { return `(vector(0) or label_replace(vector(` + v + `), "rack", "r1", "", ""))` }
	for want, all := range map[string][]string{
		": 0..1": {
			"sqrt(vector(8100000180000002)) == bool 90000001",
			"exp(vector(-1000)) > bool 0", "tanh(vector(100)) < bool 1", "vector(0.5) ^ 2000 > bool 0",
			"log2(vector(1125899906842623)) < bool 50", "log10(vector(999999999999999)) < bool 15",
		},
		": 1": {
			"sqrt(vector(16)) == bool 4", "vector(3) ^ 4 == bool 81", "vector(-2) ^ -3 == bool -0.125", "vector(16) ^ 0.75 == bool 8",
			"log2(vector(1024)) == bool 10", "log10(vector(100)) == bool 2", "exp(vector(0)) == bool 1", "ln(vector(1)) == bool 0",
			"stddev" + pair("6") + " == bool 3", "stdvar" + pair("1") + " == bool 0.25", "tanh(vector(100)) <= bool 1",
		},
	} {
		for _, expr := range all {
			if got := a.spelt(t, wire.Expression{Expr: expr, Time: *minuteAt(0)}); got != want {
				t.Errorf("%s gives %s, want %s", expr, got, want)
			}
		}
	}
}
