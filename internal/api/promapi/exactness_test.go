package promapi_test

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func everyMinute(metrics ...string) map[string]wire.Stream {
	streams := map[string]wire.Stream{}
	for _, metric := range metrics {
		streams[metric] = wire.Stream{Period: wire.Minute, Hold: wire.Minute, Min: new(wire.Float(0)), Max: new(wire.Float(64))}
	}
	return streams
}

func (a *archive) send(t *testing.T, machine, metric string, from int, step wire.Duration, values ...float64) {
	t.Helper()
	a.write(t, wire.Write{Runs: []wire.Run{
		{Machine: machine, Metric: metric, Seq: 1, Time: *minuteAt(from), Step: step, Values: values},
	}})
}

// values returns the one series of an exact answer.
func (a *archive) values(t *testing.T, x wire.Expression) []float64 {
	t.Helper()
	answer, err := a.native.Evaluate(t.Context(), x)
	if err != nil || !answer.Exact || len(answer.Series) != 1 {
		t.Fatalf("%s: %+v, %v", x.Expr, answer, err)
	}
	return answer.Series[0].Value
}

func TestAnAggregationKeepsARelabelledMachinesSeriesApart(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declare(t, wire.Machine{Name: "m", Term: 1, Site: "ayr", Start: minuteAt(0), Streams: everyMinute("jobs")})
	a.declare(t, wire.Machine{Name: "m", Term: 2, Since: minuteAt(2), Labels: map[string]string{"gpu": "l4"}})
	a.declare(t, wire.Machine{Name: "m", Term: 3, Since: minuteAt(4), Site: "troon"})
	a.send(t, "m", "jobs", 0, wire.Minute, 10, 10, 50, 50, 30, 30)
	for _, across := range []string{"sum", "avg", "count", "min", "max"} {
		for _, grouping := range []string{"", "by (machine)", "without (gpu, site)", "without (machine, gpu, site)"} {
			for _, over := range []string{"avg", "sum", "count", "min", "max", "last"} {
				ask := func(format string) []float64 {
					return a.values(t, wire.Expression{Expr: fmt.Sprintf(format, across, grouping, over),
						From: *minuteAt(1), To: *minuteAt(5), Step: wire.Minute})
				}
				got, want := ask("%s %s (%s_over_time(jobs[1h])) * 2"), ask("%s %s (%s_over_time(jobs[1h]) + 0) * 2")
				if !slices.Equal(got, want) {
					t.Errorf("%s %s of %s: %v, want %v", across, grouping, over, got, want)
				}
			}
		}
	}
}

func TestADefaultResolutionRestsOnTheSourcesOfEachWindow(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.steady(t, wire.Machine{Name: "slow", Site: "ayr", Start: minuteAt(0), Streams: everyMinute("jobs")}, 1, 60)
	a.declare(t, wire.Machine{Name: "quick", Site: "ayr", Start: minuteAt(20), End: minuteAt(30),
		Streams: map[string]wire.Stream{"jobs": {Period: 10 * wire.Second, Hold: 10 * wire.Second}}})
	a.send(t, "quick", "jobs", 20, 10*wire.Second, slices.Repeat([]float64{1}, 60)...)
	for expr, want := range map[string][]float64{
		`count_over_time(sum(jobs)[5m:])`:                     {5, 30, 30, 5, 5},
		`count_over_time(sum(jobs offset 10m)[5m:])`:          {5, 5, 30, 30, 5},
		`count_over_time(sum(max_over_time(jobs[10m]))[5m:])`: {5, 30, 30, 30, 5},
		`sum(count_over_time(jobs[5m:]))`:                     {5, 58, 32, 5, 5},
	} {
		x := wire.Expression{Expr: expr, From: *minuteAt(15) - 30_000, To: *minuteAt(55), Step: 10 * wire.Minute}
		if _, err := a.native.Evaluate(t.Context(), x); err == nil || !strings.Contains(err.Error(), "name the resolution, as in [1h:10s]") {
			t.Errorf("%s in a range with two resolutions: got %v", expr, err)
		}
		for i := range want {
			if alone := a.values(t, wire.Expression{Expr: expr, Time: x.From + int64(i)*int64(x.Step)}); alone[0] != want[i] {
				t.Errorf("%s, step %d: got %v, want %v", expr, i, alone, want[i])
			}
		}
		x.Expr = fmt.Sprintf("%s / %[1]s", expr)
		if got := a.values(t, x); !slices.Equal(got, []float64{1, 1, 1, 1, 1}) {
			t.Errorf("%s is %v", x.Expr, got)
		}
	}
	x := wire.Expression{Expr: "absent_over_time((jobs > 0)[5m:])", From: *minuteAt(15), To: *minuteAt(55), Step: wire.Minute}
	if _, err := a.native.Evaluate(t.Context(), x); err != nil {
		t.Errorf("%s counts no samples: %v", x.Expr, err)
	}
}

func TestASubqueryIsSampledAtThePeriodOfAStreamWithAnInterval(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declare(t, wire.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{
		"jobs": {Period: wire.Second, Interval: 30 * wire.Second, Hold: wire.Minute}}})
	at := func(seconds int64) int64 { return *minuteAt(0) + 1000*seconds }
	a.write(t, wire.Write{Runs: []wire.Run{{Machine: "m", Metric: "jobs", Seq: 1,
		Times: []int64{at(0), at(31), at(59), at(90), at(120)}, Values: []float64{5, 60, 5, 5, 5}}}})
	if got := a.values(t, wire.Expression{Expr: "max_over_time((sum(jobs) + 0)[2m:])", Time: at(120)}); got[0] != 60 {
		t.Errorf("the peak is %v, want 60", got)
	}
}

func TestEndIsWhereTheRangeWasAskedToEnd(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declare(t, wire.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: everyMinute("jobs")})
	a.send(t, "m", "jobs", 0, wire.Minute, 10, 10, 10, 50)
	x := wire.Expression{Expr: "sum(jobs @ end())", From: *minuteAt(0), To: *minuteAt(3), Step: 2 * wire.Minute}
	if got := a.values(t, x); !slices.Equal(got, []float64{50, 50}) {
		t.Errorf("got %v", got)
	}
}

func TestAShareKeepsItsRestBesideAWideLimit(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	streams := everyMinute("used", "free")
	streams["used"] = wire.Stream{Period: wire.Minute, Min: new(wire.Float(0)), Max: new(wire.Float(math.MaxInt64))}
	for _, name := range []string{"m1", "m2"} {
		a.declare(t, wire.Machine{Name: name, Site: "ayr", Start: minuteAt(0), Streams: streams})
		a.send(t, name, "free", 0, wire.Minute, 40)
	}
	a.send(t, "m1", "used", 0, wire.Minute, 20)
	a.expect(t, "sum(used) / (sum(free) + sum(used))", 0, map[string]float64{"{}lower": 0.2, "{}upper": 1})
}

func TestHugeValuesHaveAFiniteMeanAndScaledSum(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	for _, name := range []string{"m1", "m2"} {
		a.declare(t, wire.Machine{Name: name, Site: "ayr", Start: minuteAt(0),
			Streams: map[string]wire.Stream{"jobs": {Period: wire.Minute, Hold: wire.Minute}}})
		a.send(t, name, "jobs", 0, wire.Minute, 1.5e308, 1.5e308)
	}
	for expr, want := range map[string]float64{
		"avg(jobs > 0)": 1.5e308, "sum(jobs / 1e10)": 3e298, "avg_over_time(max(jobs)[2m:1m])": 1.5e308,
	} {
		if got := a.values(t, wire.Expression{Expr: expr, Time: *minuteAt(1)}); math.Abs(got[0]/want-1) > 1e-9 {
			t.Errorf("%s is %v, want %v", expr, got, want)
		}
	}
}

func TestTimeWithoutSourcesIsNoChangeOfResolution(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	d := wire.Declaration{Backdate: true}
	for i := range 40 {
		d.Machines = append(d.Machines, wire.Machine{
			Name: fmt.Sprint("m", i), Site: "ayr", Start: minuteAt(10 * i), End: minuteAt(10*i + 2), Streams: map[string]wire.Stream{"jobs": {Period: 30 * wire.Second}}})
	}
	if _, err := a.native.Declare(t.Context(), d); err != nil {
		t.Fatal(err)
	}
	x := wire.Expression{Expr: "count_over_time(sum(jobs)[2m:])", From: *minuteAt(0), To: *minuteAt(400), Step: wire.Minute}
	if answer, err := a.native.Evaluate(t.Context(), x); err != nil || len(answer.Series) != 1 {
		t.Errorf("got %+v, %v", answer, err)
	}
}

func TestACompleteSumOfLargeTermsHasAValue(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	for name, value := range map[string]float64{"m1": 2e12, "m2": 1e9 - 2e12} {
		a.declare(t, wire.Machine{Name: name, Site: "ayr", Start: minuteAt(0),
			Streams: map[string]wire.Stream{"net": {Period: wire.Minute, Hold: wire.Minute}}})
		a.send(t, name, "net", 0, wire.Minute, value)
	}
	if got := a.values(t, wire.Expression{Expr: "sum(net)", Time: *minuteAt(0)}); got[0] != 1e9 {
		t.Errorf("got %v", got)
	}
}
