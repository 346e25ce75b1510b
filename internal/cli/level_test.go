package cli

import (
	"errors"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

func TestAskingAboutALevel(t *testing.T) {
	o := newOperator(t)
	const ask = `query jobs --step 1h --match {site="ayr"}` + fourHours
	o.expectNote(0, ask+" --format csv", "NO HOLD on 1 source, such as n1")
	if out, _ := o.run(0, "", strings.Fields(ask)...); !strings.Contains(out, "lacuna machines hold") {
		t.Errorf("no remedy is named:\n%s", out)
	}
	o.run(0, "", strings.Fields(`machines hold --match {site="ayr"} --trust-pauses --yes`)...)
	o.expect(0, ask, `
jobs: avg over time of the sum across sources, 2026-01-01T00:00:00Z to 2026-01-01T04:00:00Z

FROM                  VALUE                 STORED  STATE
2026-01-01T00:00:00Z  8                     3       complete
2026-01-01T01:00:00Z  [5.33333 .. 26.6667]  2       INCOMPLETE: up to 1 missing; the stored give 5.33333; coverage 66.66%
2026-01-01T02:00:00Z  0                     0       complete
2026-01-01T03:00:00Z  [0 .. 42.6667]        0       INCOMPLETE: up to 2 missing, 2 in tails; coverage 33.33%

INCOMPLETE: 5 readings stored from 1 source; up to 3 missing (1 in gaps, 2 in unknown tails), at least 1.

MACHINE  STORED  GAPS  TAILS  LACKS
n1       5       1     1      up to 3 missing (1 in gaps, 2 in unknown tails), at least 1
`)
	o.expect(
		0,
		`query jobs --then max --step 1h --match {site="ayr"} --format csv --from 2026-01-01T02:00:00Z --to 2026-01-01T03:00:00Z`,
		`
from,to,complete,value,observed,lower,upper,stored,missing,in_tail,coverage
1767232800000,1767236400000,true,0,0,0,0,0,0,0,1
`,
	)
	for flags, cause := range map[string]string{
		"--then avg --over avg": "then and over are two different questions", "--then p0": "p1 to p99", "--then sum": "integral",
	} {
		o.expectNote(exitUsage, ask+" "+flags, cause)
	}
}

func TestGivingHolds(t *testing.T) {
	o := operator{t, nodetest.Start(t, 3)}
	o.run(0, `{"machines": [
	  {"name": "agent",   "site": "a", "start": 1767225600000, "streams": {"jobs": {"period": "1m"}}},
	  {"name": "stopped", "site": "a", "start": 1767225600000, "streams": {"jobs": {"period": "1m"}}},
	  {"name": "relayed", "term": 1, "site": "a", "start": 1767225600000, "streams": {"jobs": {"period": "1s"}}},
	  {"name": "relayed", "term": 2, "since": 1767225900000, "streams": {"jobs": {"hold": "2m"}}},
	  {"name": "slowed",  "site": "a", "start": 1767225600000, "streams": {"jobs": {"period": "1s"}}},
	  {"name": "unheard", "site": "b", "start": 1767225600000, "streams": {"jobs": {"period": "1m"}}}]}`,
		"machines", "apply", "-", "--backdate")
	var w client.Write
	take := func(machine string, seq int64, seconds ...int64) {
		run := client.Run{Machine: machine, Metric: "jobs", Seq: seq}
		for _, s := range seconds {
			run.Times, run.Values = append(run.Times, newYear+1000*s), append(run.Values, 8)
		}
		w.Runs = append(w.Runs, run)
	}
	take("agent", 1, 0, 60, 120)
	take("agent", 6, 300) // a gap is no pause
	take("stopped", 1, 0, 60, 120, 300)
	take("relayed", 1, 20, 81, 140, 200, 260)
	take("slowed", 1, 0, 10, 20, 30, 90)
	if result, err := o.cluster.Client().Write(t.Context(), &w); errors.Join(err, result.Err()) != nil {
		t.Fatal(err, result.Err())
	}

	const plan = `METRIC  PERIOD  HOLD   STREAMS  SUCH AS  LEFT OUT
jobs    1s      15s    1        slowed   has pauses
jobs    1s      1m30s  1        relayed  -
jobs    1m      -      1        unheard  too few readings
jobs    1m      1m     1        agent    -
jobs    1m      1m     1        stopped  has pauses
`
	expect := func(code int, command string, want ...string) {
		t.Helper()
		out, notes := o.run(code, "", strings.Fields(command)...)
		for _, text := range want {
			if !strings.Contains(out+notes, text) {
				t.Errorf("%s does not say %q:\n%s%s", command, text, out, notes)
			}
		}
	}
	const relayed = `query jobs --match {machine="relayed"} --from 2026-01-01T00:01:00Z --to 2026-01-01T00:04:00Z`
	expect(exitUsage, "machines hold", plan, "add --trust-pauses", "add --yes")
	expect(0, relayed, "INCOMPLETE", "NO HOLD")
	expect(0, "machines hold --yes", plan, "Gave holds to 2 streams")
	expect(0, relayed+" --require-complete", "  8  ")
	expect(exitFailed, "machines hold --yes", "no stream was given a hold")
	expect(exitUsage, "machines hold --hold 90s", `the hold 1m30s is no whole number of periods: "jobs" of "stopped"`)
	expect(exitUsage, "machines hold --metric job", `no selected machine has the metric "job"`)
	expect(0, "machines hold --hold 1m --yes", "Gave holds to 2 streams")
	expect(0, "machines hold --trust-pauses --yes", "Gave holds to 1 stream ")
	expect(0, "machines hold", "Nothing to do")
}
