package promapi_test

import (
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/lacuna-archive/lacuna/wire"
)

func TestWhatPassesCertainlyAndPossibly(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	// Each site has ten machines that run 10 jobs, of at most 64. From minute 5, one of b's is silent, and all of c's.
	for site, silent := range map[string]int{"a": 0, "b": 1, "c": 10} {
		a.feed(t, "running_jobs", site, begin, time.Minute, func(i int) int {
			if i < silent {
				return 5
			}
			return 30
		})
	}
	const siteA, siteB, siteC = `{site="a"}`, `{site="b"}`, `{site="c"}`
	total := func(variant string) string {
		if variant != "" {
			variant = fmt.Sprintf("{__lacuna__=%q}", variant)
		}
		return "sum by (site) (running_jobs" + variant + ")"
	}
	type want = map[string]float64

	t.Run("a filter keeps what may pass, and gives no figure that fails", func(t *testing.T) {
		warnings := a.expect(t, total("")+" >= 120", 20,
			want{siteB + "lower": 120, siteB + "upper": 154, siteC + "lower": 120, siteC + "upper": 640})
		if !strings.Contains(fmt.Sprint(warnings), "2 points are only possibly") {
			t.Errorf("the warnings are %q", warnings)
		}
		a.expect(t, total("certain")+" > 80", 20, want{siteA + "certain": 1, siteB + "certain": 1})
		a.expect(t, total("possible")+" > 200", 20, want{siteC + "possible": 1})
		a.expect(
			t,
			"topk(1, "+total("possible")+")",
			20,
			want{siteA + "possible": 1, siteB + "possible": 1, siteC + "possible": 1},
		)
		a.expect(t, "topk(2, "+total("certain")+")", 20, want{})
		a.expect(t, "count("+total("")+" > 120) or vector(0)", 20, want{"{}lower": 0, "{}upper": 2})
		a.expect(t, total("")+" > 120 or 0 * "+total(""), 20,
			want{siteA: 0, siteB + "lower": 0, siteB + "upper": 154, siteC + "lower": 0, siteC + "upper": 640})
		a.expect(t, `scalar(sum(running_jobs{site="b"}))`, 20, want{"{}lower": 90, "{}upper": 154})
		a.expect(t, `absent(running_jobs{site="c",__lacuna__="certain"})`, 20, want{})
		a.expect(t, `absent(running_jobs{site="c"})`, 20, want{siteC + "lower": 1, siteC + "upper": 1})
	})

	t.Run("a named bound is what a filter compares, with steady labels", func(t *testing.T) {
		for _, minute := range []int{2, 20} {
			a.expect(t, total("upper")+` < 101 and on (site) running_jobs{site="a"}`,
				minute, want{siteA + "upper": 100})
		}
		a.expect(t, total("lower")+" > 95", 20, want{siteA + "lower": 100})
		a.expect(t, total("lower")+" < 95", 20, want{siteB + "lower": 90, siteC + "lower": 0})
		a.expect(t, "160 > "+total("upper"), 20, want{siteA + "upper": 100, siteB + "upper": 154})
		a.expect(t, "topk(1, "+total("upper")+") / 10", 20, want{siteC + "upper": 64, siteB + "upper": 15.4})
		// Under an aggregation it is the result's bound, or the label would be false.
		a.expect(t, "count("+total("lower")+" < 95)", 20, want{"{}lower": 0})
	})

	t.Run("the shipped rules fire for the right sites", func(t *testing.T) {
		text, err := os.ReadFile("../../../deploy/site-alerts.yml")
		rules := regexp.MustCompile(`expr: (.*)`).FindAllStringSubmatch(string(text), -1)
		if err != nil || len(rules) != 2 {
			t.Fatal("the rules cannot be read:", err)
		}
		a.expect(t, rules[0][1], 20, want{siteC + "lower": 0})
		a.expect(t, `sum by (site) (count_over_time(running_jobs{__lacuna__="missing"}[5m] offset 5m)) > 0`, 20, want{siteB + "missing": 6, siteC + "missing": 60})
		a.expect(t, rules[1][1], 20, want{siteA + "upper": 100, siteB + "upper": 154})
	})

	t.Run("an estimate stands beside the bounds", func(t *testing.T) {
		answer, err := a.native.Evaluate(
			t.Context(),
			wire.Expression{Expr: total("") + " / 2", Time: *minuteAt(20), Estimate: true},
		)
		if err != nil {
			t.Fatal(err)
		}
		const want = "[{map[site:a] [50] [50] [50] [certain] [0] [] [50]} " +
			"{map[site:b] [NaN] [45] [77] [certain] [1] [] [50]} " +
			"{map[site:c] [NaN] [0] [320] [possible] [10] [] [50]}]"
		got := fmt.Sprint(answer.Series)
		if got != want || answer.Exact || !strings.Contains(answer.Infos[0], "11 at their last") {
			t.Errorf("got %s with %q", got, answer.Infos)
		}
	})

	t.Run("an expression past a limit is refused by its name", func(t *testing.T) {
		day := v1.Range{Start: begin, End: begin.Add(24 * time.Hour), Step: 10 * time.Second}
		for expr, limit := range map[string]string{
			"max_over_time(vector(1)[10y:1ms])":                    "limit 10000000:",
			"max_over_time(running_jobs[1d:10ms])":                 "limit 10000000:",
			"stddev_over_time(running_jobs[1d:1s])":                "limit 1000000000:",
			strings.Repeat("running_jobs + ", 32) + "running_jobs": "limit 32:",
			strings.Repeat(`label_join(`, 9) + "running_jobs" +
				strings.Repeat(`, "machine", "", "machine", "machine")`, 9): "limit 1024",
			"running_jobs{site=\"a\"} + on (site) running_jobs": "many-to-many",
		} {
			if _, _, _, err := a.QueryRange(t.Context(), expr, day); !strings.Contains(fmt.Sprint(err), limit) {
				t.Errorf("%.60s gives %v, want %q", expr, err, limit)
			}
		}
	})
}
