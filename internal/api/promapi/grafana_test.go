package promapi_test

import (
	"encoding/json"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "github.com/prometheus/client_golang/api/prometheus/v1"

	"github.com/lacuna-archive/lacuna/client"
)

// feed declares ten machines of a site that run 10 jobs each, and sends their first readings. Each reads
// at a moment of its own within the slot.
func (a *archive) feed(t *testing.T, metric, site string, start time.Time, period time.Duration, readings func(machine int) int) {
	t.Helper()
	d, w := client.Declaration{Backdate: true}, client.Write{}
	stream := client.Stream{Period: client.Duration(period.Milliseconds()), Min: new(client.Float(0)), Max: new(client.Float(64))}
	for i := range 10 {
		name := string(rune('a'+i)) + "." + site
		d.Machines = append(d.Machines, client.Machine{
			Name: name, Site: site, Start: new(start.UnixMilli()), Streams: map[string]client.Stream{metric: stream},
		})
		w.Runs = append(w.Runs, client.Run{
			Machine: name, Metric: metric, Seq: 1, Time: start.Add(period/20 + period/10*time.Duration(i)).UnixMilli(),
			Values: slices.Repeat([]float64{10}, readings(i)),
		})
	}
	if _, err := a.native.Declare(t.Context(), d); err != nil {
		t.Fatal(err)
	}
	a.write(t, w)
}

// The variables are filled in as Grafana's source says it does. The metric has dots in its name, and a long period.
func TestTheDashboardDrawsTheTrueTotal(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.feed(t, "slurm.jobs", "dover", begin, 5*time.Minute, func(int) int { return 60 })
	var dashboard struct {
		Templating struct {
			List []struct{ Name, Query string }
		}
		Panels []struct {
			Targets []struct{ Expr string }
		}
	}
	text, err := os.ReadFile("../../../deploy/grafana-dashboard.json")
	if err != nil || json.Unmarshal(text, &dashboard) != nil || len(dashboard.Panels) != 4 {
		t.Fatal("the dashboard cannot be read:", err)
	}
	values := map[string]string{"metric": "slurm.jobs", "over": "avg", "across": "sum"}
	fill := func(text string) string { return os.Expand(text, func(name string) string { return values[name] }) }
	r := v1.Range{Start: begin.Add(time.Hour), End: begin.Add(4 * time.Hour)}
	for _, variable := range dashboard.Templating.List {
		if m := regexp.MustCompile(`label_values\((.+), (\w+)\)`).FindStringSubmatch(variable.Query); m != nil {
			found, _, _, err := a.LabelValues(t.Context(), m[2], []string{fill(m[1])}, r.Start, r.End)
			if err != nil || len(found) != 1 {
				t.Fatalf("%s gives %v, %v", variable.Query, found, err)
			}
			values[variable.Name] = string(found[0])
		}
	}
	r.Step, values["__interval"] = time.Minute, "1m" // in which only a fifth of the machines take a reading
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			want := 100.0
			if strings.Contains(target.Expr, `"missing"`) {
				want = 0
			}
			value, _ := ask(t, a, fill(target.Expr), r)
			got := pointsOf(value)
			for at, v := range got {
				if v != want {
					t.Fatalf("%s: %v is %v, want %v", target.Expr, at, v, want)
				}
			}
			if len(got) != 181 {
				t.Errorf("%s has %d points", target.Expr, len(got))
			}
		}
	}
}

func TestThePresentSettles(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	const period = 4 * time.Minute
	// Every reading before the present slot has been sent, and none of that slot's.
	// In troon, one machine died long ago.
	now := time.Now()
	slot := now.Truncate(period)
	start := slot.Add(-30 * period)
	a.feed(t, "jobs", "dover", start, period, func(int) int { return 30 })
	a.feed(t, "jobs", "troon", start, period, func(i int) int { return 1 + 29*min(i, 1) })
	const expr = "sum by (site) (jobs)"
	for _, r := range []v1.Range{{Start: now}, {Start: now.Add(-20 * time.Minute), End: now, Step: time.Minute}} {
		value, _ := ask(t, a, expr, r)
		got := pointsOf(value)
		var newest int64
		for at, v := range got {
			want := map[string]float64{`{site="dover"}`: 100, `{site="troon"}lower`: 90, `{site="troon"}upper`: 154}
			if v != want[at.series+at.variant] {
				t.Errorf("%v is %v", at, v)
			}
			newest = max(newest, at.time)
		}
		if age := now.Sub(time.UnixMilli(newest)); len(got)%3 != 0 || age <= 0 || age > period+2*time.Minute {
			t.Errorf("%d points, of which the newest is %v old", len(got), age)
		}
	}
	if _, body := a.post(t, "query", "query=sum(jobs)"); !strings.Contains(body, `"infos":["later readings are not all due`) {
		t.Errorf("the reply does not say which instant it is for: %s", body)
	}
}
