package promapi_test

import (
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	"github.com/prometheus/common/model"

	"github.com/lacuna-archive/lacuna/wire"
)

// The sites' totals are 100, from 90 to 154, and from 0 to 640.
func TestALineHasEachSeriesOnceWithItsUsualLabels(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.sites(t, "jobs")
	for _, c := range []struct{ line, expr, want string }{
		{"certain", `SUM(jobs) > 50`, "a=100 b=90"},
		{"certain", `200 > SUM(jobs)`, "a=100 b=154"},
		{"certain", `SUM(jobs) > 120`, ""},
		{"certain", `(SUM(jobs) > 50) * 2 unless SUM(jobs) > 120`, "a=200"},
		{"certain", `SUM(jobs)`, "a=100 b=NaN"}, // all of c may be off
		{"certain", `SUM(jobs{U}) > 600`, "c,upper=640"},
		{"possible", `SUM(jobs) > 120`, "b=154 c=640"},
		{"possible", `SUM(jobs) < 95`, "b=90 c=0"},
		{"possible", `SUM(jobs) == 100`, "a=100 b=100 c=100"},
		{"observed", `SUM(jobs)`, "a=100 b=90"},
		{"observed", `SUM(jobs) > 95`, "a=100"},
		{"observed", `SUM(changes(jobs[20m]) + 1)`, "a=10 b=10 c=10"},
	} {
		value, warnings := ask(t, connect(t, a.url+"/"+c.line), naming(c.expr), v1.Range{Start: time.UnixMilli(*minuteAt(20))})
		var got []string
		for _, s := range value.(model.Vector) {
			got = append(got, fmt.Sprintf("%s=%v", strings.TrimSuffix(string(s.Metric["site"]+","+s.Metric["__lacuna__"]), ","), s.Value))
		}
		if strings.Join(got, " ") != c.want || len(warnings) == 0 {
			t.Errorf("%s %s gives %q with the warnings %q; want %s and some", c.line, c.expr, got, warnings, c.want)
		}
	}
	for address, want := range map[string]int{
		"/api/v1/query?lacuna=certain&query=jobs": 200, "/observed/api/v1/labels?lacuna=observed": 200,
		"/observed/api/v1/query?query=scalar(sum(jobs))": 200, "/api/v1/query?lacuna=sure&query=jobs": 400,
		"/certain/api/v1/query?lacuna=possible&query=jobs": 400, "/sure/api/v1/query?query=jobs": 404,
	} {
		request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, a.url+address, http.NoBody)
		reply, err := http.DefaultClient.Do(request)
		if err != nil {
			t.Fatal(err)
		}
		_ = reply.Body.Close()
		if reply.StatusCode != want {
			t.Errorf("%s gives %d, want %d", address, reply.StatusCode, want)
		}
	}
}

func TestLinesAgreeWithPrometheusAroundHoles(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	var w wire.Write
	var stored []*source
	for i, s := range a.sources {
		from, to := 30*i+10, 30*i+10+5*i*i
		w.Runs, w.Marks = append(w.Runs, s.run(0, from), s.run(min(to, len(s.times)-1), len(s.times))), append(w.Marks, s.end())
		to = min(to, len(s.times)-1)
		stored = append(stored, &source{
			machine: s.machine, times: slices.Concat(s.times[:from], s.times[to:]), values: slices.Concat(s.values[:from], s.values[to:]),
		})
	}
	a.write(t, w)
	r := ranges()[1]
	on := func(line, expr string) points {
		value, _ := ask(t, connect(t, a.url+"/"+line), expr, r)
		return pointsOf(value)
	}
	for _, expr := range []string{
		`avg_over_time(load[10m])`, `sum by (site) (max_over_time(load[7m])) / 2`, `delta(load[15m])`, `sum(deriv(load[20m]))`,
		`max_over_time(sum(count_over_time(load[2m]))[20m:1m])`, `topk(2, sum_over_time(load[10m]))`,
	} {
		want, _ := oracle(t, stored, expr, r)
		on("observed", expr).mustEqual(t, expr, want)
	}
	for _, rule := range []string{`load > 40`, `sum by (site) (load) < 60 unless max by (site) (load) > 50`, `count(avg_over_time(load[9m]) > 30) >= 3`} {
		truth, _ := oracle(t, a.sources, rule, r)
		nested := []points{on("certain", rule), truth, on("possible", rule)}
		for i, inner := range nested[:2] {
			for at := range inner {
				if _, ok := nested[i+1][at]; !ok {
					t.Errorf("%s: %v is in set %d of certain, true and possible, but not in the next", rule, at, i)
				}
			}
		}
		if len(nested[0]) == 0 || len(nested[0]) == len(nested[2]) {
			t.Errorf("%s: %d points are certain, and %d possible", rule, len(nested[0]), len(nested[2]))
		}
	}
}

func TestVmalertFiresAnUnchangedRuleOnce(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("vmalert"); err != nil {
		t.Skip("vmalert is not on PATH")
	}
	a := startArchive(t)
	a.sites(t, "jobs")
	rules := filepath.Join(t.TempDir(), "rules.yml")
	text := fmt.Sprintf(`groups: [{name: g, rules: [{alert: Busy, expr: "sum by (site) (jobs @ %d) > 50", annotations: {jobs: "{{ $value }}"}}]}]`, *minuteAt(20)/1000)
	if err := os.WriteFile(rules, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	for line, want := range map[string]map[string]string{
		"/certain": {"a": "100", "b": "90"}, "/possible": {"a": "100", "b": "154", "c": "640"}, "": {"a": "100", "b": "NaN", "c": "NaN"},
	} {
		got := map[string]string{}
		for _, alert := range firstAlerts(t, a.url+line, rules) {
			got[string(alert.Labels["site"]+alert.Labels["__lacuna__"])] += string(alert.Annotations["jobs"])
		}
		if !maps.Equal(got, want) {
			t.Errorf("with %s, the alerts are %v; want %v", line, got, want)
		}
	}
}

// firstAlerts runs vmalert until it sends some.
func firstAlerts(t *testing.T, source, rules string) []model.Alert {
	t.Helper()
	sent := make(chan []model.Alert, 1000)
	manager := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		var alerts []model.Alert
		if json.NewDecoder(r.Body).Decode(&alerts) == nil && len(alerts) > 0 {
			sent <- alerts
		}
	}))
	defer manager.Close()
	var log strings.Builder
	vmalert := exec.CommandContext(t.Context(), "vmalert", "-rule", rules, "-datasource.url", source, "-notifier.url", manager.URL,
		"-evaluationInterval", "1s", "-httpListenAddr", "127.0.0.1:0")
	vmalert.Stderr = &log
	if err := vmalert.Start(); err != nil {
		t.Fatal(err)
	}
	var alerts []model.Alert
	select {
	case alerts = <-sent:
	case <-time.After(2 * time.Minute):
	}
	_, _ = vmalert.Process.Kill(), vmalert.Wait()
	if alerts == nil {
		t.Fatalf("vmalert sent no alert:\n%s", &log)
	}
	return alerts
}
