package e2e

import (
	"encoding/csv"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/api"
	v1 "github.com/prometheus/client_golang/api/prometheus/v1"
	prom "github.com/prometheus/common/model"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/lab/totalstest"
)

// asker gives the figure of each bucket of a complete answer, through one interface.
type asker func(t *testing.T, q client.Query) []float64

func throughClient(t *testing.T, cfg client.Config) asker {
	c, err := client.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return func(t *testing.T, q client.Query) []float64 {
		answer, err := c.Query(t.Context(), q)
		if err != nil || !answer.Complete {
			t.Fatalf("%+v, %v", answer, err)
		}
		return answer.Series[0].Observed
	}
}

// throughCommand reads the value column of the CSV, or of the table.
func throughCommand(url, format string) asker {
	return func(t *testing.T, q client.Query) (values []float64) {
		args := []string{"query", q.Metric, "--url", url, "--format", format, "--require-complete"}
		for name, value := range q.Values() {
			if name != "metric" {
				args = append(args, "--"+name, value[0])
			}
		}
		var out, notes strings.Builder
		if code := cli.Main(t.Context(), args, &cli.Console{Out: &out, Err: &notes}); code != 0 {
			t.Fatalf("%q exited with %d: %s", args, code, &notes)
		}
		var rows [][]string
		if format == "csv" {
			rows, _ = csv.NewReader(strings.NewReader(out.String())).ReadAll()
		} else {
			for line := range strings.Lines(strings.ToLower(strings.Split(out.String(), "\n\n")[1])) {
				rows = append(rows, strings.Fields(line))
			}
		}
		for _, row := range rows[1:] {
			value, err := strconv.ParseFloat(row[slices.Index(rows[0], "value")], 64)
			if err != nil {
				t.Fatalf("%q: %v", row, err)
			}
			values = append(values, value)
		}
		return values
	}
}

func throughPromQL(url string) asker {
	return func(t *testing.T, q client.Query) (values []float64) {
		c, err := api.NewClient(api.Config{Address: url})
		if err != nil {
			t.Fatal(err)
		}
		function := map[string]string{"": "avg", "min": "min", "max": "max"}[q.Then]
		expr := fmt.Sprintf("%s_over_time(sum(%s%s)[%s:])", function, q.Metric, q.Match, q.Step)
		// A window ends with its instant.
		r := v1.Range{
			Start: time.UnixMilli(q.From + int64(q.Step) - 1),
			End:   time.UnixMilli(q.To - 1),
			Step:  q.Step.Std(),
		}
		result, warnings, _, err := v1.NewAPI(c).QueryRange(t.Context(), expr, r)
		if err != nil || len(warnings) > 0 {
			t.Fatalf("%s: %v, %q", expr, err, warnings)
		}
		for _, point := range result.(prom.Matrix)[0].Values {
			values = append(values, float64(point.Value))
		}
		return values
	}
}

func TestTotalsAreRightThroughEveryInterface(t *testing.T) {
	t.Parallel()
	cluster := nodetest.Start(t, 3)
	totalstest.Load(t, cluster.Client())
	for name, ask := range map[string]asker{
		"binary": throughClient(t, client.Config{URLs: cluster.URLs()}),
		"JSON":   throughClient(t, client.Config{URLs: cluster.URLs(), JSON: true}),
		"table":  throughCommand(cluster.URL(0), "table"),
		"CSV":    throughCommand(cluster.URL(1), "csv"),
		"PromQL": throughPromQL(cluster.URL(2)),
	} {
		t.Run(name, func(t *testing.T) {
			for _, c := range totalstest.Cases {
				want := slices.Repeat([]float64{c.Want}, int((c.To-c.From)/int64(c.Step)))
				if got := ask(t, c.Query); !slices.Equal(got, want) {
					t.Errorf("%s is %v, want %v", c.Name, got, c.Want)
				}
			}
			// Some of these steps are shorter than the period, and some cut its slots.
			day := totalstest.Cases[1]
			for _, day.Step = range []client.Duration{10 * client.Second, 27 * client.Second, 80 * client.Second, 8 * client.Hour} {
				var sum float64
				values := ask(t, day.Query)
				for _, v := range values {
					sum += v
				}
				if mean := sum / float64(len(values)); math.Abs(mean-day.Want) > 1e-6 { // a table has six digits
					t.Errorf("at a step of %s, %s averages to %v, want %v", day.Step, day.Name, mean, day.Want)
				}
			}
		})
	}
}
