package promapi_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// checkInstants compares the points of every nth instant, asked for alone, with those of a range.
func (a *archive) checkInstants(t *testing.T, x wire.Expression, nth int64) {
	t.Helper()
	if err := a.compareInstants(t, x, nth); err != nil {
		t.Error(err)
	}
}

// compareInstants returns the first difference that checkInstants finds.
func (a *archive) compareInstants(t *testing.T, x wire.Expression, nth int64) error {
	t.Helper()
	all, refusal := a.evaluate(t, x)
	if refusal != nil && !wire.HasCode(refusal, wire.CodeInvalid) {
		t.Errorf("%s: %v", x.Expr, refusal)
	}
	for instant := x.From; instant <= x.To && refusal == nil; instant += nth * int64(x.Step) {
		alone, err := a.evaluate(t, wire.Expression{Expr: x.Expr, Time: instant})
		if err != nil {
			t.Fatalf("%s: %v", x.Expr, err)
		}
		for at, p := range alone {
			if fmt.Sprint(p) != fmt.Sprint(all[at]) {
				return fmt.Errorf("%s: %v is %v alone, and %v in a range", x.Expr, at, p, all[at])
			}
		}
	}
	return nil
}

func TestAStepOfSeriesDoesNotDependOnTheRange(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(13, 14))
	a := startScraped(t, exporters(random))
	a.fill(t)
	for _, expr := range onSeries(random) {
		if !strings.Contains(expr, "start()") && !strings.Contains(expr, "end()") {
			a.checkInstants(t, over(acrossHoles, expr), 7)
		}
	}
}

// Counters of hundredths have resets, and now and then a long float, a figure too large for hundredths, or NaN.
func TestASumOfRatesHasTheSameBitsInAnyRange(t *testing.T) {
	t.Parallel()
	const minutes = 60
	a, random := startArchive(t), rand.New(rand.NewPCG(15, 16))
	counter := func(odd ...float64) (values []float64) {
		hundredths := 0
		for range minutes {
			hundredths = hundredths*min(random.IntN(5), 1) + random.IntN(999)
			values = append(values, float64(hundredths)/100)
		}
		values[random.IntN(minutes)] += odd[random.IntN(len(odd))]
		return values
	}
	texts := make([][]string, minutes)
	for i := range 6 {
		a.declare(t, wire.Machine{Name: fmt.Sprint("m", i), Site: "ayr", Start: minuteAt(0), Streams: everyMinute("sent")})
		a.send(t, fmt.Sprint("m", i), "sent", 0, wire.Minute, counter(0, math.Pi/1e4, 1e14)...)
		for minute, v := range counter(math.NaN(), math.Pi/1e4, 1e14) {
			texts[minute] = append(texts[minute], fmt.Sprint(i, "=", v))
		}
	}
	var scrapes []scrape.Scrape
	for _, samples := range texts {
		scrapes = append(scrapes, accounts(t, samples...))
	}
	a.declare(t, slurm("head", "ayr", "slurm"))
	a.scrapes(t, "head", "slurm", 1, scrapes...)
	for _, function := range []string{"rate", "increase", "delta", "irate", "idelta", "deriv"} {
		for _, metric := range []string{"jobs", "sent"} {
			expr := fmt.Sprintf("sum(%s(%s[7m]))", function, metric)
			a.checkInstants(t, wire.Expression{Expr: expr, From: *minuteAt(0), To: *minuteAt(minutes + 2), Step: wire.Minute}, 1)
		}
	}
}

func TestASumOfInstantRatesSeesAReset(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declare(t, wire.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: everyMinute("sent")})
	a.send(t, "m", "sent", 0, wire.Minute, 50, 60, 30)
	if got, want := a.point(t, "sum(irate(sent[5m]))", *minuteAt(3)-1), "[0.5] [0.5] [0]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestMissingInAJoinDoesNotDependOnTheRange(t *testing.T) {
	t.Parallel()
	a := startScraped(t, exporters(rand.New(rand.NewPCG(13, 14))))
	a.fill(t)
	expr := "sum without (gpu, rack, job) (max_over_time(load[2m])) and on () max by (gpu, rack, job) (max_over_time(load[2m]))"
	a.checkInstants(t, over(acrossHoles, expr), 1)
}

func TestAHoleHidesAsManySeriesAsItsOwnTermAllows(t *testing.T) {
	t.Parallel()
	a, first, second := startArchive(t), slurm("head", "ayr", "slurm"), slurm("head", "ayr", "slurm")
	first.Term, second.Term, second.Since = 1, 2, minuteAt(5)
	second.Streams["target/slurm"].Target.Profile[0].MaxSeries = 50
	a.declareAll(t, first, second)
	a.checkInstants(t, wire.Expression{Expr: "count(max_over_time(jobs[2m]) >= 0)", From: *minuteAt(1), To: *minuteAt(9), Step: wire.Minute}, 1)
}
