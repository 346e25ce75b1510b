package promapi_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// From minute 2 on, the machine has a label that one of its series had before.
func TestASeriesGoesOnWhereATermFixesItsOwnLabel(t *testing.T) {
	t.Parallel()
	a, head := startArchive(t), slurm("head", "ayr", "slurm")
	head.Term = 1
	a.declareAll(t, head, wire.Machine{Name: "head", Term: 2, Since: minuteAt(2), Labels: map[string]string{"rack": "r1"}})
	both, err := scrape.New(
		scrape.Sample{Series: seriesOf("jobs", "account", "atlas", "rack", "r1"), Value: 45},
		scrape.Sample{Series: seriesOf("jobs", "account", "cms"), Value: 5},
	)
	if err != nil {
		t.Fatal(err)
	}
	a.scrapes(t, "head", "slurm", 1, both)
	a.scrapes(t, "head", "slurm", 4, both)
	a.expectMinutes(t, map[string]string{
		"count_over_time(jobs[4m])": "r1unseen: - - 0..2? 0..2?; unseen: - 0..1? 0..2? 0..2?; " +
			"atlasr1: 1 1..2 1..3 2..4; cmsr1: - 0..1? 0..2? 1..3; cms: 1 1..2 1..2 1..2",
	})
	a.expectMinutes(t, map[string]string{`count(delta(jobs{account="new"}[2m])) > bool 99`: ": - - 0? 0?"})
	a.scrapes(t, "head", "slurm", 2, both, both)
	a.expectMinutes(t, map[string]string{
		"count_over_time(jobs[4m])":    "atlasr1: 1 2 3 4; cmsr1: - - 1 2; cms: 1 2 2 2",
		"sum(avg_over_time(jobs[4m]))": ": 50 50 55 55",
		"sum(delta(jobs[2m]) + 1)":     ": - 2 1 2",
		"jobs":                         "atlasr1: 45 45 45 45; cmsr1: - - 5 5; cms: 5 5 - -",
	})
}

func TestASeriesGoesOnWhereItsExporterDropsAFixedLabel(t *testing.T) {
	t.Parallel()
	a, head := startArchive(t), slurm("head", "ayr", "slurm")
	head.Labels = map[string]string{"rack": "r1"}
	a.declareAll(t, head)
	for i := range 4 {
		s, err := scrape.New(scrape.Sample{Series: seriesOf("jobs", []string{"rack", "r1"}[:i%2*2]...), Value: float64(i)})
		if err != nil {
			t.Fatal(err)
		}
		a.scrapes(t, "head", "slurm", i+1, s)
	}
	a.expectMinutes(t, map[string]string{"avg_over_time(jobs[4m])": "r1: 0 0.5 1 1.5", "idelta(jobs[4m])": "r1: - 1 1 1", "jobs": "r1: 0 1 2 3"})
	a.expectMinutes(t, map[string]string{
		"sum(avg_over_time(jobs[4m]))": ": 0 0.5 1 1.5", "count(max_over_time(jobs[4m]))": ": 1 1 1 1", "sum(last_over_time(jobs[4m]))": ": 0 1 2 3",
	})
	if total := a.spelt(t, wire.Expression{Expr: "sum(avg_over_time(jobs[4m]))", Time: *minuteAt(3)}); total != ": 1.5" {
		t.Errorf("the last instant alone gives %s", total)
	}
}

// The exporter ceases to give a label at midnight, or just as its machine gets it.
func TestASeriesGoesOnWhereItsLabelPassesToItsMachine(t *testing.T) {
	t.Parallel()
	a, rack := startArchive(t), map[string]string{"rack": "r1"}
	fixed, later := slurm("fixed", "ayr", "slurm"), slurm("later", "ayr", "slurm")
	fixed.Labels, later.Term, fixed.Start, later.Start = rack, 1, minuteAt(59), minuteAt(59)
	a.declareAll(t, fixed, later, wire.Machine{Name: "later", Term: 2, Since: minuteAt(60), Labels: rack})
	own, err := scrape.New(scrape.Sample{Series: seriesOf("jobs", "rack", "r1"), Value: 10})
	bare, bareErr := scrape.New(scrape.Sample{Series: seriesOf("jobs"), Value: 20})
	if err != nil || bareErr != nil {
		t.Fatal(err, bareErr)
	}
	for _, name := range []string{"fixed", "later"} {
		a.write(t, wire.Write{Runs: []wire.Run{{
			Machine: name, Metric: "target/slurm", Seq: 1, Time: *minuteAt(59), Step: wire.Minute, Scrapes: []scrape.Scrape{own, bare},
		}}})
	}
	answer, err := a.native.Query(t.Context(), wire.Query{Metric: "jobs", From: *minuteAt(59), To: *minuteAt(61), Over: "avg", Across: "sum"})
	if err != nil || !answer.Complete || answer.Series[0].Observed[0] != 30 {
		t.Errorf("got %+v and %v, want a complete 30", answer.Series, err)
	}
}

func TestTypeAndUnitCountAsPartOfTheName(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, slurm("head", "ayr", "slurm"))
	for i := range 4 {
		s, err := scrape.New(
			scrape.Sample{Series: seriesOf("slurm_done", "__type__", "counter", "__unit__", "jobs"), Value: float64(480 * i)},
			scrape.Sample{Series: seriesOf("slurm_used", "__unit__", "bytes"), Value: 1},
			scrape.Sample{Series: seriesOf("slurm_used", "__unit__", "pages"), Value: 2},
			scrape.Sample{Series: seriesOf("slurm_slots", "__type__", "gauge"), Value: 4},
		)
		if err != nil {
			t.Fatal(err)
		}
		a.scrapes(t, "head", "slurm", i+1, s)
	}
	typeOf := func(expr string) string { return `label_replace(` + expr + `, "rack", "$1", "__type__", "(.*)")` }
	a.expectMinutes(t, map[string]string{
		"irate(slurm_done[2m]) / slurm_slots":                        ": - 2 2 2",
		"sum without (rack) (slurm_used) * 2":                        "…two series of a result have the labels",
		"slurm_slots and slurm_done > 500":                           ": - - 4 4",
		typeOf("slurm_done / slurm_slots"):                           ": 0 120 240 360",
		typeOf("slurm_done > slurm_slots"):                           "counter: - 480 960 1440",
		typeOf("-slurm_slots"):                                       ": -4 -4 -4 -4",
		typeOf("sum by (__type__) (slurm_slots)"):                    "gauge: 4 4 4 4",
		typeOf("sum by (__type__) (max_over_time(slurm_slots[1m]))"): ": 4 4 4 4",
	})
}

func TestAFilterDoesNotHideAMatchOfManyToOne(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, slurm("head", "ayr", "slurm"))
	a.scrapes(t, "head", "slurm", 1, accounts(t, "atlas=45", "cms=0"))
	a.expectMinutes(t, map[string]string{
		"jobs > on (machine) slurm_up":                           "…match the same series",
		"sum(jobs > on (machine) group_left () slurm_up)":        "…: 45",
		"jobs > on (machine) group_left (account) slurm_up":      "…match the same series",
		`jobs > on (machine) slurm_up{version="1"} or vector(7)`: "…: 7",
	})
}

func TestASeriesOwnLabelDoesNotPassForABound(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, slurm("head", "ayr", "slurm"))
	s, err := scrape.New(scrape.Sample{Series: seriesOf("jobs", "__lacuna__", "lower"), Value: 45})
	if err != nil {
		t.Fatal(err)
	}
	a.scrapes(t, "head", "slurm", 1, s)
	for _, expr := range []string{"max_over_time(jobs[2m])", "sum by (exported___lacuna__) (max_over_time(jobs[2m]))"} {
		_, body := a.post(t, "query", fmt.Sprintf("time=%d&query=%s", *minuteAt(1)/1000, expr))
		if !strings.Contains(body, `{"__lacuna__":"upper","exported___lacuna__":"lower"`) {
			t.Errorf("%s gives %s", expr, body)
		}
	}
}

func TestAMisspeltLabelThatAllSeriesPassGetsAWarning(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, slurm("head", "ayr", "slurm"))
	a.scrapes(t, "head", "slurm", 1, accounts(t, "atlas=45", "cms=15"))
	for label, want := range map[string][2]int{"acount": {1, 1}, "account": {0, 1}, "site": {}} {
		match := "{" + label + `!="cms"}`
		answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: "sum(jobs" + match + ")", From: *minuteAt(0), To: *minuteAt(9), Step: wire.Minute})
		if err != nil || len(answer.Warnings) != want[0] {
			t.Errorf("%s gives %+v and %v", match, answer, err)
		}
		for _, expr := range []string{"sum(max_over_time(jobs" + match + "[1h]))", "sum(jobs" + match + " offset 30m)"} {
			if answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: expr, Time: *minuteAt(30)}); err != nil || len(answer.Warnings) != want[0] {
				t.Errorf("%s gives %+v and %v", expr, answer, err)
			}
		}
		report, err := a.native.Availability(t.Context(), wire.AvailabilityQuery{Metric: "jobs", Match: match, From: *minuteAt(0), To: *minuteAt(9)})
		if err != nil || len(report.Warnings) != want[1] {
			t.Errorf("%s gives the report %+v and %v", match, report, err)
		}
	}
}

func TestTheUnnamedMachineStandsForAnyNumberWithAnyLabels(t *testing.T) {
	t.Parallel()
	a, streams := startArchive(t), map[string]wire.Stream{"jobs": {Period: wire.Minute, Hold: wire.Minute, Min: new(wire.Float(0))}}
	a.declareAll(t,
		wire.Machine{Name: "m", Site: "ayr", Labels: map[string]string{"rack": "r1"}, Start: minuteAt(0), Streams: streams},
		wire.Machine{Name: wire.Unnamed("ayr"), Site: "ayr", Labels: map[string]string{"rack": "r0"}, Start: minuteAt(1), End: minuteAt(3), Streams: streams},
	)
	a.send(t, "m", "jobs", 0, wire.Minute, 8, 8, 8, 8)
	a.expectMinutes(t, map[string]string{
		"count(jobs)": ": 1 1..+Inf 1..+Inf 1", "count(jobs > 5)": ": 1 1..+Inf 1..+Inf 1", "avg(jobs)": ": 8 0..+Inf 0..+Inf 8",
		`sum(jobs{rack="r1"})`: ": 8 8..+Inf 8..+Inf 8", `sum(jobs{machine="m"})`: ": 8 8 8 8",
	})
	_, err := a.native.Void(t.Context(), wire.Void{Match: `{machine="unnamed@ayr"}`, From: *minuteAt(2), To: *minuteAt(3), Reason: "a test"})
	if err != nil {
		t.Fatal(err)
	}
	answer, err := a.native.Query(t.Context(), wire.Query{Metric: "jobs", From: *minuteAt(0), To: *minuteAt(3), Step: wire.Minute, Across: "count"})
	if err != nil || fmt.Sprint(answer.Series[0].Upper) != "[1 +Inf 1]" {
		t.Errorf("got %+v and %v", answer, err)
	}
}

func TestAMachineThatStandsForManyIsAnyNumberOfGroups(t *testing.T) {
	t.Parallel()
	streams := everyMinute("jobs")
	pool := map[string]wire.Stream{wire.PoolTarget: {Period: wire.Minute, Hold: wire.Minute, Target: &wire.Target{Profile: []wire.Rule{{Metric: "jobs"}}}}}
	for name, many := range map[string]wire.Declaration{
		"refused": {Machines: []wire.Machine{}, Refused: &wire.Refused{Site: "ayr", By: "relay", Metrics: []string{"jobs"}, From: *minuteAt(2)}},
		"unnamed": {Machines: []wire.Machine{{Name: wire.Unnamed("ayr"), Site: "ayr", Start: minuteAt(2), Streams: streams}}},
		"pool":    {Machines: []wire.Machine{{Name: wire.PoolMachine("spot", "ayr"), Site: "ayr", Start: minuteAt(2), Streams: pool}}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			a := startArchive(t)
			a.declareAll(t,
				wire.Machine{Name: "m", Site: "ayr", Labels: map[string]string{"rack": "r1"}, Start: minuteAt(0), Streams: streams},
				wire.Machine{Name: "n", Site: "bute", Start: minuteAt(0), Streams: streams},
			)
			a.send(t, "m", "jobs", 0, wire.Minute, 8, 8, 8, 8)
			a.send(t, "n", "jobs", 0, wire.Minute, 8, 8, 8, 8)
			many.Backdate = true
			if _, err := a.native.Declare(t.Context(), many); err != nil {
				t.Fatal(err)
			}
			for _, groups := range []string{
				"max by (machine) (jobs)", "sum by (machine, site) (abs(jobs))", "stddev by (machine) (jobs)",
				"max by (machine) (max_over_time(jobs[30s]))", "max by (machine, rack) (max_over_time(jobs[30s]))",
				"max by (machine) (max by (machine, rack) (max_over_time(jobs[30s])))", "max_over_time(max by (machine) (jobs)[30s:])",
				"max by (machine) (jobs) * scalar(vector(1))", "max by (machine) (jobs) + on (machine) min by (machine) (jobs)",
				"max by (machine) (jobs) and on (machine) jobs", "max by (machine) (jobs) or min by (machine) (jobs)",
				"max by (machine) (jobs * on (machine) group_left max by (machine) (jobs))",
				`max by (host) (label_replace(jobs, "host", "$1", "machine", "(.*)"))`,
			} {
				answer, err := a.native.Evaluate(t.Context(), wire.Expression{
					Expr: "count(" + groups + ")", From: *minuteAt(1), To: *minuteAt(3), Step: 2 * wire.Minute,
				})
				if err != nil || len(answer.Series) != 1 || fmt.Sprint(answer.Series[0].Lower, answer.Series[0].Upper) != "[2 2] [2 +Inf]" {
					t.Errorf("the count of %s is %+v and %v", groups, answer, err)
				}
			}
			answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: "max by (machine) (jobs)", From: *minuteAt(3), To: *minuteAt(3), Step: wire.Minute})
			if err != nil || len(answer.Series) != 3 {
				t.Fatalf("got %+v and %v", answer, err)
			}
			for _, s := range answer.Series {
				if isListed := len(s.Labels["machine"]) == 1; isListed != (s.Labels[wire.Unseen] == "") || isListed && (s.Lower[0] != 8 || s.Upper[0] != 8) {
					t.Errorf("a group is %+v", s)
				}
			}
		})
	}
}

// A machine with a stream changes its rack long after the instant in question.
func TestALaterChangeOfLabelsWidensNoPointOfALongerRange(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, slurm("head", "ayr", "slurm"), wire.Machine{
		Name: "wn", Term: 1, Site: "ayr", Start: minuteAt(0), Labels: map[string]string{"rack": "r1"}, Streams: map[string]wire.Stream{
			"jobs": {Period: wire.Minute, Hold: wire.Minute, Min: new(wire.Float(0)), Max: new(wire.Float(8))},
		},
	}, wire.Machine{Name: "wn", Term: 2, Since: minuteAt(30), Labels: map[string]string{"rack": "r2"}})
	firstUpper := func(last int) float64 {
		answer, err := a.native.Evaluate(t.Context(), wire.Expression{
			Expr: "sum(max_over_time(jobs[1m]))", From: *minuteAt(1), To: *minuteAt(last), Step: wire.Minute,
		})
		if err != nil {
			t.Fatal(err)
		}
		return answer.Series[0].Upper[0]
	}
	if short, long := firstUpper(2), firstUpper(40); short != long {
		t.Errorf("the upper bound is %v, but %v in a longer range", short, long)
	}
}
