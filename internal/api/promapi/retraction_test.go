package promapi_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

func (a *archive) retract(t *testing.T, machine string, from, to int) {
	t.Helper()
	spans := []wire.Span{{From: *minuteAt(from), To: *minuteAt(to)}}
	a.declare(t, wire.Machine{Name: machine, Retracted: map[string][]wire.Span{"jobs": spans}})
}

// point returns the bounds and the missing readings of an expression with one series.
func (a *archive) point(t *testing.T, expr string, at int64) string {
	t.Helper()
	answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: expr, Time: at})
	if err != nil || len(answer.Series) != 1 {
		t.Fatalf("%s: %+v, %v", expr, answer, err)
	}
	s := answer.Series[0]
	return fmt.Sprint(s.Lower, s.Upper, s.Missing)
}

// Whether retracted slots hold false readings, a gap or a pause, a window says what it does of a tail there.
func TestRetractedSlotsAreATailInEveryFunctionOfAWindow(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	tens := slices.Repeat([]float64{10}, 4)
	for name, after := range map[string]wire.Run{"tail": {Seq: 1, Epoch: *minuteAt(7)}, "false": {Seq: 8}, "gap": {Seq: 6}, "pause": {Seq: 5}} {
		a.declare(t, wire.Machine{Name: name, Site: "ayr", Start: minuteAt(0), Streams: everyMinute("jobs")})
		if name == "false" {
			a.send(t, name, "jobs", 0, wire.Minute, 10, 10, 10, 10, 64, 0, 64)
		}
		a.send(t, name, "jobs", 0, wire.Minute, tens...)
		after.Machine, after.Metric, after.Time, after.Step, after.Values = name, "jobs", *minuteAt(7), wire.Minute, tens
		if a.write(t, wire.Write{Runs: []wire.Run{after}}); name != "tail" {
			a.retract(t, name, 4, 7)
		}
	}
	for _, format := range []string{
		"rate(%s)", "increase(%s)", "delta(%s)", "idelta(%s)", "irate(%s)", "changes(%s)", "resets(%s)", "deriv(%s)",
		"quantile_over_time(1, %s)", "stddev_over_time(%s)", "first_over_time(%s)", "last_over_time(%s)",
		"max_over_time(%s)", "avg_over_time(%s)", "sum_over_time(%s)", "count_over_time(%s)",
	} {
		for _, end := range []int{6, 8, 11} {
			ask := func(name string) string {
				return a.point(t, fmt.Sprintf(format, `jobs{machine="`+name+`"}[6m]`), *minuteAt(end)-1)
			}
			for _, name := range []string{"false", "gap", "pause"} {
				if got, want := ask(name), ask("tail"); got != want {
					t.Errorf("%s of %s at minute %d: got %s, want %s", format, name, end, got, want)
				}
			}
		}
	}
}

func TestAWindowCountsAGapByTheIntervalAsItDoesATail(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declare(t, wire.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{
		"jobs": {Period: wire.Second, Interval: 30 * wire.Second, Hold: wire.Minute}}})
	a.send(t, "m", "jobs", 0, 30*wire.Second, 8, 8)
	for range 2 {
		for _, expr := range []string{"rate(jobs[1m])", "stddev_over_time(jobs[1m])"} {
			answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: expr, Time: *minuteAt(10) - 1})
			if err != nil || answer.Series[0].Missing[0] != 3 {
				t.Errorf("%s: got %+v, %v, want 3 missing", expr, answer, err)
			}
		}
		a.write(t, wire.Write{Runs: []wire.Run{{Machine: "m", Metric: "jobs", Seq: 31, Time: *minuteAt(15), Values: []float64{8}}}})
	}
}

// Readings are a millisecond late, but for one that is a millisecond early. Two true marks cut their gap in three.
func TestMarksInAGapOfJitteringTimesMakeNoCountGrow(t *testing.T) {
	t.Parallel()
	a, due := startArchive(t), func(seq int64) int64 { return *minuteAt(0) + (seq-1)*30_000 }
	a.declareAll(t, wire.Machine{Name: "app", Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{
		"jobs": {Period: 5 * wire.Second, Interval: 30 * wire.Second, Hold: 45 * wire.Second},
	}})
	missingAfter := func(w wire.Write) int64 {
		a.write(t, w)
		answer, err := a.native.Query(t.Context(), wire.Query{Metric: "jobs", From: due(41), To: due(51), Over: "sum"})
		if err != nil {
			t.Fatal(err)
		}
		return answer.Missing
	}
	before := missingAfter(wire.Write{Runs: []wire.Run{
		{Machine: "app", Metric: "jobs", Seq: 1, Time: due(1) + 1, Values: []float64{8}},
		{Machine: "app", Metric: "jobs", Seq: 121, Time: due(121) + 1, Values: []float64{8}},
	}})
	after := missingAfter(wire.Write{Marks: []wire.Mark{
		{Machine: "app", Metric: "jobs", Seq: 10, Through: due(11)}, {Machine: "app", Metric: "jobs", Seq: 101, Through: due(101)},
	}})
	if after > before {
		t.Errorf("missing has grown from %d to %d", before, after)
	}
}

func TestADoubtedPauseIsNoTimeThatMayFill(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t,
		wire.Machine{Name: "m", Term: 1, Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{"jobs": {Period: wire.Minute, Hold: 4 * wire.Minute}}},
		wire.Machine{Name: "m", Term: 2, Since: minuteAt(4), Streams: map[string]wire.Stream{"jobs": {Hold: wire.Minute, FormerHold: 4 * wire.Minute}}},
	)
	a.send(t, "m", "jobs", 0, 4*wire.Minute, 8, 8, 8, 8)
	report, err := a.native.Availability(t.Context(), wire.AvailabilityQuery{Metric: "jobs", From: *minuteAt(4), To: *minuteAt(20)})
	if err != nil {
		t.Fatal(err)
	}
	if report.Total.MayFill != 7.0/16 || report.Total.GivenUp != 6.0/16 {
		t.Errorf("of 16 minutes, 7 are in the tail and 6 in doubt, but the shares are %+v", report.Total)
	}
}
