package promapi_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

// Each of two tails has one interval. It may hold that one's reading, and the next one's if that was a millisecond early.
func TestSeveralHolesCanEachHideAnEarlyReading(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, wire.Machine{Name: "app", Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{
		"jobs": {Period: 5 * wire.Second, Interval: wire.Minute},
	}})
	a.write(t, wire.Write{Marks: []wire.Mark{{Machine: "app", Metric: "jobs", Epoch: *minuteAt(1), Through: *minuteAt(5)}}})
	answer, err := a.native.Query(t.Context(), wire.Query{Metric: "jobs", From: *minuteAt(0), To: *minuteAt(6), Over: "sum"})
	if err != nil {
		t.Fatal(err)
	}
	if answer.Missing != 4 {
		t.Errorf("up to %d are missing, want 4", answer.Missing)
	}
}

// Five scrapes of two sites come in turn, and each brings series that were not known.
func TestMissingNeverGrowsAsSeriesBecomeKnown(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, slurm("head", "ayr", "slurm"), slurm("far", "troon", "slurm"),
		wire.Machine{Name: "plain", Site: "bern", Start: minuteAt(0), Streams: everyMinute("jobs")})
	at := *minuteAt(5) - 1
	missing := func(expr string) map[string]int64 {
		answer, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: expr, Time: at})
		if err != nil {
			t.Fatal(expr, err)
		}
		counts := map[string]int64{}
		for _, s := range answer.Series {
			counts[fmt.Sprint(s.Labels)] = s.Missing[0]
		}
		return counts
	}
	earlier := map[string]map[string]int64{}
	for _, expr := range []string{
		`sum(rate(jobs[5m]))`, `sum by (site) (rate(jobs[5m]))`, `sum by (account) (rate(jobs[5m]))`, `max(rate(jobs[5m]) * 8)`,
		`count(sum by (account) (count_over_time(jobs[5m])))`, `topk(2, avg_over_time(jobs[5m]))`, `count(delta(jobs[5m]) >= 0)`,
		`rate(jobs[5m]) / on () group_left sum(rate(jobs[5m]))`, `max_over_time(sum(abs(jobs))[5m:1m])`, `sum(rate(jobs[5m] @ end()))`,
		`sum by (who) (label_replace(rate(jobs[5m]), "who", "$1", "account", "(.*)"))`, `sum(rate({__name__=~"jobs|other"}[5m]))`,
	} {
		earlier[expr] = missing(expr)
	}
	for n, seq := range []int{1, 3, 2, 5, 4} {
		for _, machine := range []string{"head", "far"} {
			a.scrapes(t, machine, "slurm", seq, accounts(t, []string{"atlas=45", "cms=15", "lhcb=5"}[:min(n+2, 3)]...))
			for expr, before := range earlier {
				earlier[expr] = missing(expr)
				for series, now := range earlier[expr] {
					was, listed := before[series]
					if !listed {
						was = slices.Max(slices.Collect(maps.Values(before)))
					}
					if now > was {
						t.Errorf("%s: scrape %d of %s takes the count of %s from %d to %d", expr, seq, machine, series, was, now)
					}
				}
			}
		}
		if n != 1 {
			continue
		}
		want := map[string]int64{"map[site:ayr]": 3, "map[site:troon]": 3, "map[site:bern]": 5}
		if got := missing(`sum by (site) (rate(jobs[5m]))`); !maps.Equal(got, want) {
			t.Errorf("with two scrapes of five, the counts are %v", got)
		}
		_, body := a.post(t, "query", fmt.Sprintf(`query=sum(rate(jobs{__lacuna__="missing"}[5m])) == 11&time=%.3f`, float64(at)/1000))
		if !strings.Contains(body, `,"11"]`) {
			t.Errorf("a rule about the count gives %s", body)
		}
	}
}
