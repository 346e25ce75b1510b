package promapi_test

import (
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestAChangeOfResolutionInAnInnerSubqueryMakesNoSecondSeries(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	for _, name := range []string{"a", "b"} {
		a.steady(t, wire.Machine{Name: name, Site: "ayr", Start: minuteAt(0), Streams: everyMinute("jobs")}, 1, 60)
	}
	a.declare(t, wire.Machine{Name: "quick", Site: "ayr", Start: minuteAt(20), End: minuteAt(30), Streams: jobs(10*wire.Second, 10*wire.Second)})
	a.send(t, "quick", "jobs", 20, 10*wire.Second, slices.Repeat([]float64{1}, 60)...)
	for _, across := range []string{"sum", "count", "sum by (site)"} {
		for _, outer := range []string{"", "1m"} {
			expr := fmt.Sprintf("%s(max_over_time(avg_over_time((jobs > 0)[2m:])[45m:%s]))", across, outer)
			if got := a.values(t, wire.Expression{Expr: expr, Time: *minuteAt(50)}); got[0] != 3 {
				t.Errorf("%s is %v", expr, got)
			}
		}
	}
}

// The answer has 100 series of 10,000 steps. With a series for each resolution's piece it would be over the limit.
func TestChangesOfResolutionTakeNoMoreSeries(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	d := wire.Declaration{Backdate: true}
	for i := range 100 {
		d.Machines = append(d.Machines, wire.Machine{Name: fmt.Sprint("m", i), Site: "ayr", Start: minuteAt(0), Streams: everyMinute("jobs")})
	}
	for i := range 8 {
		d.Machines = append(d.Machines, wire.Machine{
			Name: fmt.Sprint("quick", i), Site: "ayr", Start: minuteAt(20*i + 10), End: minuteAt(20*i + 12), Streams: jobs(30*wire.Second, 30*wire.Second),
		})
	}
	if _, err := a.native.Declare(t.Context(), d); err != nil {
		t.Fatal(err)
	}
	x := wire.Expression{Expr: "count(avg_over_time((jobs > 0)[1m:]))", From: *minuteAt(1), To: *minuteAt(168), Step: wire.Second}
	if answer, err := a.native.Evaluate(t.Context(), x); err != nil || answer.Series[0].Upper[0] != 100 {
		t.Errorf("got %v", err)
	}
}

func TestSubqueriesShareOneDefaultResolution(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.steady(t, wire.Machine{Name: "slow", Site: "north", Start: minuteAt(0), Streams: everyMinute("jobs")}, 30, 120)
	a.declare(t, wire.Machine{Name: "quick", Site: "south", Start: minuteAt(60), Streams: jobs(5*wire.Second, 5*wire.Second)})
	a.send(t, "quick", "jobs", 60, 5*wire.Second, slices.Repeat([]float64{10}, 720)...)
	const north, all = `sum_over_time(sum(jobs{site="north"})[10m:])`, `sum_over_time(sum(jobs)[10m:])`
	at := func(minute int) string { return fmt.Sprint("@ ", *minuteAt(minute)/1000) }
	moved := func(by string) string { return strings.Replace(all, "]", "] "+by, 1) }
	for expr, want := range map[string][]float64{ // at the minutes 50, 80 and 110
		north + " / " + all:                            {1, 0.75, 0.75},
		all + " / " + moved("offset 35m"):              {1, 4.0 / 3, 1},
		all + " / " + moved(at(50)):                    {1, 4.0 / 3, 4.0 / 3},
		north + " / " + moved(at(110)):                 {0.75, 0.75, 0.75},
		north + " / max_over_time(" + all + "[5m:1m])": {1, 0.75, 0.75},
		"max_over_time(" + all + "[5m:1m]) / max_over_time(" + all + "[5m:1m] offset 35m)": {1, 4.0 / 3, 1},
		// A subquery in which every instant counts has no resolution to share.
		north + " + 0 * avg_over_time(sum(jobs)[10m:])": {300, 300, 300},
	} {
		x := wire.Expression{Expr: expr, From: *minuteAt(50), To: *minuteAt(110), Step: 30 * wire.Minute}
		if got := a.values(t, x); !slices.Equal(got, want) {
			t.Errorf("%s is %v, want %v", expr, got, want)
		}
		for i := range want {
			if got := a.values(t, wire.Expression{Expr: expr, Time: x.From + int64(i)*int64(x.Step)}); got[0] != want[i] {
				t.Errorf("%s, step %d: %v alone, want %v", expr, i, got, want[i])
			}
		}
	}
	x := wire.Expression{Expr: north + " / max_over_time(" + all + "[5m:1m] " + at(110) + ")", Time: *minuteAt(50)}
	if _, err := a.native.Evaluate(t.Context(), x); err == nil || !strings.Contains(err.Error(), "name each subquery's resolution") {
		t.Errorf("%s: got %v", x.Expr, err)
	}
}

func TestASubqueryByItselfIsARange(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.fill(t)
	now := begin.Add(time.Hour + 10*time.Second)
	minutes := func(first, last time.Duration, step time.Duration) v1.Range {
		return v1.Range{Start: begin.Add(first * time.Minute), End: begin.Add(last * time.Minute), Step: step}
	}
	for expr, c := range map[string]struct {
		inner string
		at    v1.Range
	}{
		"sum(load)[10m:1m]":           {"sum(load)", minutes(51, 60, time.Minute)},
		"(load[10m:2m] offset 5m)":    {"load", minutes(46, 54, 2*time.Minute)},
		"sum(load)[90s:]":             {"sum(load)", minutes(59, 60, 30*time.Second)},
		"sum(load @ start())[10m:1m]": {fmt.Sprint("sum(load @ ", now.Unix(), ")"), minutes(51, 60, time.Minute)},
		"sum(load)[5s:1m]":            {`sum(load) > 1000`, minutes(60, 60, time.Minute)},
	} {
		got, _, _, err := a.Query(t.Context(), expr, now)
		if err != nil || got.Type() != model.ValMatrix {
			t.Fatalf("%s: %v, %v", expr, got, err)
		}
		want, _ := ask(t, a.API, c.inner, c.at)
		pointsOf(got).mustEqual(t, expr, pointsOf(want))
	}
	if status, body := a.post(t, "query", "query="+url.QueryEscape("load[1d:1ms]")); status != http.StatusUnprocessableEntity || !strings.Contains(body, "longer resolution") {
		t.Errorf("too many steps: %d %s", status, body)
	}
	// vmalert adds nocache when it replays rules.
	if status, body := a.post(t, "query_range", fmt.Sprintf("query=load&start=%d&end=%[1]d&step=60&nocache=1", now.Unix())); status != http.StatusOK {
		t.Errorf("nocache: %d %s", status, body)
	}
}

func TestAnglesOfHugeValuesAreFinite(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	for expr, want := range map[string]float64{"rad(vector(9e307))": 9e307 * (math.Pi / 180), "deg(vector(2e306))": 2e306 * (180 / math.Pi)} {
		if got := a.values(t, wire.Expression{Expr: expr, Time: *minuteAt(1)}); math.Abs(got[0]/want-1) > 1e-15 {
			t.Errorf("%s is %v, want %v", expr, got, want)
		}
	}
}

func TestAHoleMayHideASeriesWhoseEqualIsCertain(t *testing.T) {
	t.Parallel()
	a, one := startArchive(t), accounts(t, "atlas=1")
	for machine, targets := range map[string][2]string{"m": {"a", "b"}, "n": {"b", "a"}} {
		a.declareAll(t, slurm(machine, "ayr", "a", "b"))
		a.scrapes(t, machine, targets[0], 1, one, one, one, one, one)
		a.scrapes(t, machine, targets[1], 1, one)
		answer, err := a.native.Evaluate(t.Context(), wire.Expression{
			Expr: `min without (site) (count_over_time((last_over_time(jobs{machine="` + machine + `"}[1m]))[5m:1m]))`, Time: *minuteAt(5) - 1,
		})
		if err != nil || len(answer.Series) != 2 || answer.Series[1].Upper[0] != 5 {
			t.Errorf("got %+v and %v, want bounds that allow 5", answer, err)
		}
	}
}
