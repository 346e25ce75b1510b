package promapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/wire"
)

// Prometheus samples a subquery at the beginning of each slot here, so on windows of whole slots it
// gives the exact figure.
func TestASubqueryReducesTheLevel(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.fill(t)
	for _, inner := range []string{"load", "sum(load)", "count(load offset 1m)", "min by (site) (load)", "avg without (machine) (load)"} {
		for _, form := range []string{"avg_over_time(%s[1h:])", "-max_over_time((%s)[7m:] offset 2m) + 1", "min_over_time(%s[30s:])"} {
			expr := fmt.Sprintf(form, inner)
			r := v1.Range{
				Start: begin.Add(-time.Millisecond),
				End:   begin.Add(170 * time.Minute),
				Step:  10 * time.Minute,
			}
			got, warnings := ask(t, a, expr, r)
			want, _ := oracle(t, a.sources, expr, r)
			if pointsOf(got).mustEqual(t, expr, want); len(warnings) > 0 {
				t.Errorf("%s: %q", expr, warnings)
			}
		}
	}
}

// minuteAt returns the time so many minutes after begin.
func minuteAt(n int) *int64 { return new(begin.Add(time.Duration(n) * time.Minute).UnixMilli()) }

// steady declares a machine, and sends it a value for each of so many minutes from its start.
func (a *archive) steady(t *testing.T, m wire.Machine, value float64, minutes int) {
	t.Helper()
	a.declare(t, m)
	a.write(t, wire.Write{Runs: []wire.Run{{
		Machine: m.Name, Metric: "jobs", Seq: 1, Time: *m.Start, Step: wire.Minute, Values: slices.Repeat([]float64{value}, minutes),
	}}})
}

func (a *archive) declare(t *testing.T, m wire.Machine) {
	t.Helper()
	if _, err := a.native.Declare(t.Context(), wire.Declaration{Backdate: true, Machines: []wire.Machine{m}}); err != nil {
		t.Fatal(err)
	}
}

func jobs(period, hold wire.Duration) map[string]wire.Stream {
	return map[string]wire.Stream{
		"jobs": {Period: period, Hold: hold, Min: new(wire.Float(0)), Max: new(wire.Float(64))},
	}
}

// expect asks at a minute, and compares the values by series and variant.
func (a *archive) expect(t *testing.T, expr string, minute int, want map[string]float64) v1.Warnings {
	t.Helper()
	value, warnings := ask(t, a, expr, v1.Range{Start: time.UnixMilli(*minuteAt(minute) + 29_999)})
	got := map[string]float64{}
	for at, v := range pointsOf(value) {
		got[at.series+at.variant] = v
	}
	if fmt.Sprint(got) != fmt.Sprint(want) {
		t.Errorf("%s in minute %d is %v, want %v", expr, minute, got, want)
	}
	return warnings
}

func TestAMachineThatIsOffOrRetiredStopsCounting(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.steady(
		t,
		wire.Machine{Name: "retired", Site: "a", Start: minuteAt(0), End: minuteAt(10), Streams: jobs(wire.Minute, 0)},
		8,
		10,
	)
	a.steady(
		t,
		wire.Machine{Name: "off", Site: "b", Start: minuteAt(0), Streams: jobs(wire.Minute, 2*wire.Minute)},
		4,
		10,
	)
	a.steady(
		t,
		wire.Machine{Name: "idle", Site: "c", Start: minuteAt(0), Streams: jobs(wire.Minute, wire.Minute)},
		0,
		20,
	)
	a.write(t, wire.Write{Marks: []wire.Mark{{Machine: "off", Metric: "jobs", Seq: 10, Through: *minuteAt(20)}}})

	const siteA, siteB, siteC = `{site="a"}`, `{site="b"}`, `{site="c"}`
	a.expect(t, "sum by (site) (jobs)", 9, map[string]float64{siteA: 8, siteB: 4, siteC: 0})
	a.expect(t, "sum by (site) (jobs)", 10, map[string]float64{siteB: 4, siteC: 0})
	a.expect(t, "sum by (site) (jobs)", 11, map[string]float64{siteC: 0})
	a.expect(t, "count by (site) (jobs)", 11, map[string]float64{siteC: 1})
	a.expect(t, "jobs", 11, map[string]float64{`{__name__="jobs", machine="idle", site="c"}`: 0})
	// Over time, a total counts as 0 while nothing is on.
	a.expect(t, `avg_over_time(sum(jobs{site="b"})[1m:])`, 11, map[string]float64{"{}": 2})
	a.expect(t, `quantile_over_time(0.5, sum(jobs)[5m:])`, 12, map[string]float64{"{}": 4})
}

func TestAMachineWhoseValueIsUnknownMayCountForAnyValue(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	for name, value := range map[string]float64{"one": 8, "two": 8, "three": 0.5} {
		minutes := map[bool]int{true: 5, false: 10}[name == "two"]
		a.steady(t, wire.Machine{Name: name, Site: "a", Start: minuteAt(0), Streams: jobs(wire.Minute, wire.Minute)}, value, minutes)
	}
	a.expect(t, `count_values("v", jobs)`, 3, map[string]float64{`{v="8"}`: 2, `{v="0.5"}`: 1})
	a.expect(t, `count_values by (site) ("machine", jobs)`, 3, map[string]float64{`{machine="8", site="a"}`: 2, `{machine="0.5", site="a"}`: 1})
	a.expect(t, `count_values("v", jobs)`, 8, map[string]float64{
		`{v="8"}lower`: 1, `{v="8"}upper`: 2, `{v="0.5"}lower`: 1, `{v="0.5"}upper`: 2, `{__unseen__="true"}lower`: 0, `{__unseen__="true"}upper`: 1,
	})
}

func TestAStreamWithoutAHoldIsUnknownBetweenItsReadings(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.steady(t, wire.Machine{Name: "fine", Site: "a", Start: minuteAt(0), Streams: jobs(wire.Second, 0)}, 8, 10)
	warnings := a.expect(t, "sum(jobs)", 5, map[string]float64{"{}lower": 0, "{}upper": 64})
	if !strings.Contains(fmt.Sprint(warnings), "lacuna machines hold") {
		t.Errorf("the warnings name no remedy: %q", warnings)
	}
	holds, _, _, err := a.LabelValues(t.Context(), "__hold__", nil, begin, time.Now())
	if fmt.Sprint(holds) != "[1m 30s 5m none]" {
		t.Errorf("the holds are listed as %v, %v", holds, err)
	}
	a.expect(t, "sum(last_over_time(jobs[5m]))", 5, map[string]float64{"{}": 8})
	a.declare(t, wire.Machine{Name: "fine", Streams: map[string]wire.Stream{"jobs": {Hold: wire.Minute}}})
	a.expect(t, "sum(jobs)", 5, map[string]float64{"{}": 8})
}

func TestStepsThatAnExpiredReadingCouldReachAreLeftOut(t *testing.T) {
	t.Parallel()
	a := startArchive(t, func(cfg *node.Config) { cfg.Retention = 7 * 24 * time.Hour })
	a.steady(t, wire.Machine{Name: "n", Site: "a", Start: minuteAt(0), Streams: jobs(wire.Minute, 2*wire.Hour)}, 8, 10)
	value, warnings := ask(t, a, "jobs", v1.Range{Start: begin.AddDate(0, 0, -30), End: begin, Step: time.Hour})
	if len(pointsOf(value)) != 1 || len(warnings) != 1 || !strings.Contains(warnings[0], "oldest kept day") {
		t.Errorf("got %v, with warnings %q", value, warnings)
	}
}
