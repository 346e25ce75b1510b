package promapi_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/lacuna-archive/lacuna/wire"
)

// sites feeds three of ten machines, each of which runs 10 jobs. From minute 5, one of b's is silent, and all of c's.
func (a *archive) sites(t *testing.T, metric string) {
	for site, silent := range map[string]int{"a": 0, "b": 1, "c": 10} {
		a.feed(t, metric, site, begin, time.Minute, func(i int) int {
			if i < silent {
				return 5
			}
			return 30
		})
	}
}

func naming(expr string) string {
	return strings.NewReplacer("{L}", `{__lacuna__="lower"}`, "{U}", `{__lacuna__="upper"}`,
		"{M}", `{__lacuna__="missing"}`, "SUM", "sum by (site) ").Replace(expr)
}

func TestAJudgedAnswerIsExactOnlyIfNoLateReadingCanChangeIt(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.sites(t, "jobs")
	for expr, exact := range map[string]bool{
		`SUM(jobs) >= 100`:              false,
		`SUM(jobs) > 600`:               false,
		`topk(1, SUM(jobs))`:            false,
		`SUM(jobs{M}) > 100`:            true,
		`SUM(jobs{M}) == 0`:             false,
		`SUM(jobs) > 700`:               true,
		`SUM(jobs{site="a"}) > 50`:      true,
		`topk(1, SUM(jobs{site="a"}))`:  true,
		`bottomk(1, SUM(jobs{U}) > 99)`: false,
	} {
		for _, x := range []wire.Expression{
			{Time: *minuteAt(20)}, {From: *minuteAt(1), To: *minuteAt(20), Step: wire.Minute},
		} {
			x.Expr, x.Bound = naming(expr), "lower"
			answer, err := a.native.Evaluate(t.Context(), x)
			if err != nil || answer.Exact != exact {
				t.Errorf("%s: %+v, %v; want exact to be %v", expr, answer, err, exact)
			}
		}
	}
	top, err := a.native.Evaluate(t.Context(), wire.Expression{Expr: naming(`topk(1, SUM(jobs{L}))`), Time: *minuteAt(20)})
	if err != nil || len(top.Series) != 1 || top.Series[0].Missing[0] == 0 {
		t.Errorf("the winner passes for complete: %+v, %v", top, err)
	}
	if warnings := a.expect(t, naming(`SUM(jobs{L}) > 600`), 20, nil); !strings.Contains(fmt.Sprint(warnings), "could change") {
		t.Errorf("an empty result has the warnings %q", warnings)
	}
}

func TestACertainlyRuleFiresOnlyOnWhatIsCertain(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.sites(t, "jobs")
	for site := range strings.SplitSeq("a b c", " ") {
		a.declare(t, wire.Machine{Name: "head." + site, Site: site, Start: minuteAt(0), Streams: everyMinute("queue")})
		a.send(t, "head."+site, "queue", 0, wire.Minute, slices.Repeat([]float64{50}, 30)...)
	}
	for expr, want := range map[string]string{
		`SUM(queue{L}) > 5 unless SUM(jobs{U}) > 200`: "a b",
		`2 * SUM(queue{L}) >= SUM(jobs)`:              "a",
		`2 * SUM(queue) >= SUM(jobs{U})`:              "a",
		`(SUM(queue{L}) and SUM(jobs) > 95) > 5`:      "a",
		`SUM(queue{L}) > 5 and SUM(jobs) > 95`:        "a",
		`(SUM(queue{L}) > 5) * SUM(jobs)`:             "a b",
		`700 > SUM(jobs{U})`:                          "a b",
		`max by (site) (jobs{L} > 5)`:                 "a b",
		`count by (site) (jobs{L} > 5)`:               "a b",
		`SUM(increase(queue{L}[10m])) >= 0`:           "a b c",
		`absent(jobs{site="c",__lacuna__="lower"})`:   "",
		// Those that ask what is possible.
		`absent(jobs{site="c",__lacuna__="upper"})`:  "c",
		`SUM(jobs{U}) > 120`:                         "b c",
		`SUM(jobs{L}) < 95`:                          "b c",
		`SUM(queue{U}) > 5 unless SUM(jobs{L}) > 95`: "b c",
		`count by (site) (jobs{L} > 5) < 10`:         "b c",
		`SUM(queue{L}) > 5 and SUM(jobs{U}) > 120`:   "b c",
		`max by (site) (jobs{U} > 20)`:               "b c",
	} {
		value, _ := ask(t, a, naming(expr), v1.Range{Start: time.UnixMilli(*minuteAt(20) + 29_999)})
		var got []string
		for at := range pointsOf(value) {
			got = append(got, strings.Split(at.series, `"`)[1])
		}
		if slices.Sort(got); strings.Join(got, " ") != want {
			t.Errorf("%s fires for %q, want %q", expr, got, want)
		}
	}
}

func TestACertainlyRuleFiresBeforeThePresentReadingsAreDue(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	start := time.Now().Truncate(time.Minute).Add(-10 * time.Minute)
	a.feed(t, "jobs", "a", start, time.Minute, func(int) int { return 11 })
	for expr, want := range map[string]string{
		`SUM(jobs{L}) > 50`:                   "100",
		`SUM(jobs{U}) < 200`:                  "100",
		`max(0 * max_over_time(jobs{M}[5m]))`: "0",
	} {
		// The slot of this instant has no readings yet, and they are not due.
		value, _, _, err := a.Query(t.Context(), naming(expr), start.Add(11*time.Minute))
		if points := pointsOf(value); err != nil || len(points) == 0 {
			t.Errorf("%s: %v, %v; want %s", expr, value, err, want)
		}
		for _, v := range pointsOf(value) {
			if fmt.Sprint(v) != want {
				t.Errorf("%s: %v, want %s", expr, value, want)
			}
		}
	}
}

func TestAMatcherThatChoosesNoVariantIsRefused(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	for _, expr := range []string{
		`sum(load{__lacuna__="lowr"}) > 5`, `load{__lacuna__=~"certain"}`, `load{__lacuna__="Upper"}[5m]`,
		`load{__lacuna__="lower"} > load{__lacuna__="uper"}`,
	} {
		if _, _, _, err := a.Query(t.Context(), expr, begin); !strings.Contains(fmt.Sprint(err), "choose nothing") {
			t.Errorf("%s: %v", expr, err)
		}
	}
}
