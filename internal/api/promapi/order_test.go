package promapi_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// withTwoExporters adds a machine that has two targets with no metric in common, and one scrape of each.
func (a *archive) withTwoExporters(t *testing.T, at int64) *archive {
	head := wire.Machine{Name: "head", Site: "ayr", Start: &at, Streams: map[string]wire.Stream{}}
	var w wire.Write
	for job, value := range map[string]float64{"node": 2, "slurm": 270} {
		head.Streams["target/"+job] = wire.Stream{Period: wire.Minute, Hold: wire.Minute, Target: &wire.Target{
			Profile: []scrape.Rule{{Metric: job + "_a"}, {Metric: job + "_b"}},
		}}
		s, err := scrape.New(scrape.Sample{Series: seriesOf(job + "_a"), Value: value}, scrape.Sample{Series: seriesOf(job + "_b"), Value: value})
		if err != nil {
			t.Fatal(err)
		}
		w.Runs = append(w.Runs, wire.Run{Machine: "head", Metric: "target/" + job, Seq: 1, Time: at, Scrapes: []scrape.Scrape{s}})
	}
	a.declareAll(t, head)
	a.write(t, w)
	return a
}

func TestEachPatternOfNamesFindsItsOwnTargets(t *testing.T) {
	t.Parallel()
	a := startArchive(t).withTwoExporters(t, *minuteAt(0))
	for _, test := range [][2]string{
		{`sum({__name__=~"node_.*"})`, "4"}, {`sum({__name__=~"slurm_a|slurm_b"})`, "540"}, {`sum({machine="head"})`, "544"},
	} {
		expr, want := test[0], test[1]
		_, got := a.post(t, "query", fmt.Sprintf("time=%d&query=%s", *minuteAt(0)/1000, url.QueryEscape(expr)))
		if !strings.Contains(got, `,"`+want+`"]`) {
			t.Errorf("%s gives %s, want %s", expr, got, want)
		}
	}
}

func TestAListTakesEachTargetFromItsOwnHorizon(t *testing.T) {
	t.Parallel()
	at := time.Now().AddDate(0, 0, -5).Truncate(time.Minute)
	a := startArchive(t).withTwoExporters(t, at.UnixMilli())
	if err := a.native.SetRetention(t.Context(), wire.RetentionChange{Retention: "1d", Target: new("node"), Confirm: true}); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{"series", "label/__name__/values"} {
		_, body := a.post(t, path, fmt.Sprintf(`match[]={machine="head"}&start=%d&end=%d`, at.Unix()-60, at.Unix()+60))
		if !strings.Contains(body, "slurm_a") || strings.Contains(body, "node_a") {
			t.Errorf("%s gives %s", path, body)
		}
	}
}

func TestALookbackIsNoWindowOfTheSameLength(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, slurm("head", "ayr", "slurm"))
	a.scrapes(t, "head", "slurm", 1, accounts(t, "atlas=45", "cms=15"), accounts(t, "atlas=45"))
	for expr, want := range map[string]string{
		"sum(last_over_time(jobs[5m]) unless jobs)": "15", "sum(jobs or last_over_time(jobs[5m]))": "60",
		"sum(jobs) / (sum(last_over_time(jobs[5m])) + 30)": "0.5",
	} {
		_, body := a.post(t, "query", fmt.Sprintf("lookback_delta=5m&time=%d&query=%s", *minuteAt(1)/1000, url.QueryEscape(expr)))
		if !strings.Contains(body, `,"`+want+`"]`) {
			t.Errorf("%s gives %s, want %s", expr, body, want)
		}
	}
}

// Archives with the same facts are asked the same things, each in an order of its own.
func TestNoReplyDependsOnWhatWasAskedBefore(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(3, 4))
	span := fmt.Sprintf("start=%d&end=%d&", acrossHoles.Start.Unix(), acrossHoles.End.Unix())
	var requests [][2]string
	for i, expr := range onSeries(random)[:100] {
		lookback := []string{"", "lookback_delta=3m&"}[i%2]
		requests = append(requests, [2]string{"query_range", span + lookback + "step=97&query=" + url.QueryEscape(expr)})
	}
	for _, selector := range []string{`{__name__=~"lo.*"}`, `{__name__=~"node_.*"}`, `{__name__=~"load|slurm_a"}`, `{job="one"}`, `wait_bucket`} {
		for _, path := range []string{"series", "labels", "label/gpu/values", "label/__name__/values"} {
			requests = append(requests, [2]string{path, span + "match[]=" + url.QueryEscape(selector)})
		}
		requests = append(requests, [2]string{"query_range", span + "step=97&query=" + url.QueryEscape(selector)})
	}
	first := map[[2]string]string{}
	for range 3 {
		a := startScraped(t, exporters(rand.New(rand.NewPCG(7, 8))))
		a.withTwoExporters(t, acrossHoles.Start.Truncate(time.Minute).UnixMilli())
		for _, i := range random.Perm(len(requests)) {
			status, body := a.post(t, requests[i][0], requests[i][1])
			if status != http.StatusOK && status != http.StatusUnprocessableEntity {
				t.Fatalf("%v gives %d: %s", requests[i], status, body)
			}
			if want, asked := first[requests[i]]; asked && body != want {
				t.Fatalf("%v gives %.500s, and in another order %.500s", requests[i], body, want)
			}
			first[requests[i]] = body
		}
	}
}
