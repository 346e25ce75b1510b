package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/cli"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/model"
)

func TestAnAnswerThatIsTooLargeComesInPages(t *testing.T) {
	t.Parallel()
	const machines, days, lost = 400, 700, 600
	c := nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Memory = 96 << 20 })
	archive, start := c.Client(), model.Floor(time.Now().UnixMilli(), model.Day)-(days+2)*model.Day
	declaration, write := client.Declaration{Backdate: true}, client.Write{}
	for m := range machines {
		name, values := fmt.Sprintf("m%03d", m), make([]float64, days)
		declaration.Machines = append(declaration.Machines, client.Machine{
			Name: name, Site: fmt.Sprint("s", m%3), Start: &start, Streams: map[string]client.Stream{"jobs": {Period: client.Day}},
		})
		for day := range values {
			values[day] = float64(m + day)
		}
		if m == 7 {
			values = values[:lost]
		}
		write.Runs = append(write.Runs, client.Run{Machine: name, Metric: "jobs", Seq: 1, Time: start, Values: values})
	}
	_, err := archive.Declare(t.Context(), declaration)
	must(t, err)
	_, err = archive.Write(t.Context(), &write)
	must(t, err)

	fixed := client.Query{Metric: "jobs", Over: "sum", By: []string{"machine"}, From: start, To: start + days*model.Day - model.Hour, Step: client.Day}
	byCalendar := fixed
	byCalendar.Step, byCalendar.Calendar = 0, "day"
	for _, q := range []client.Query{fixed, byCalendar} {
		_, err := archive.Query(t.Context(), q)
		if !client.HasCode(err, client.CodeTooLarge) {
			t.Fatalf("without pages: %v", err)
		}
		from, observed := q.From, make([][]float64, machines)
		for page, err := range archive.QueryPages(t.Context(), q) {
			must(t, err)
			if page.From != from || page.Complete != (page.To <= start+lost*model.Day) {
				t.Fatalf("after %d comes a page from %d to %d, which is complete: %t", from, page.From, page.To, page.Complete)
			}
			if q.Calendar != "" && page.To < q.To && page.Rest != (client.Span{From: page.To, To: q.To}) {
				t.Errorf("a page to %d leaves %v", page.To, page.Rest)
			}
			for m, series := range page.Series {
				observed[m] = append(observed[m], series.Observed...)
			}
			from = page.To
		}
		for m, run := range write.Runs {
			if from != q.To || len(observed[m]) != days || !slices.Equal(observed[m][:len(run.Values)], run.Values) {
				t.Fatalf("the pages end at %d, and %s has %v", from, run.Machine, observed[m])
			}
		}
	}

	paged := fixed
	paged.Paged = true
	reply, err := http.Get(c.URL(0) + "/v1/query?" + paged.Values().Encode())
	must(t, err)
	defer reply.Body.Close()
	var first client.Answer
	must(t, json.NewDecoder(reply.Body).Decode(&first))
	if first.To >= fixed.To || first.Rest != (client.Span{From: first.To, To: fixed.To}) {
		t.Errorf("in JSON, a page to %d leaves %v", first.To, first.Rest)
	}

	var out, notes strings.Builder
	status := cli.Main(t.Context(), []string{
		"query", "jobs", "--url", c.URL(0), "--over", "sum", "--by", "machine", "--step", "24h", "--format", "csv",
		"--from", fmt.Sprint(fixed.From), "--to", fmt.Sprint(fixed.To),
	}, &cli.Console{Out: &out, Err: &notes})
	rows, incomplete := strings.Count(out.String(), "\n"), strings.Count(out.String(), ",false,")
	if status != 0 || rows != 1+machines*days || incomplete != days-lost {
		t.Errorf("the command exits with %d after %d rows, of which %d are incomplete: %s", status, rows, incomplete, &notes)
	}
}
