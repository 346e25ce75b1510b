package promapi_test

import (
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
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

// startWithTokens returns an archive as each of some tokens sees it: one for all sites, and two for some.
func startWithTokens(t *testing.T) (views []*archive) {
	secured, admin := nodetest.Secured(t)
	admin.URLs = nodetest.Start(t, 3, secured).URLs()
	native, err := client.New(admin)
	node, parseErr := url.Parse(admin.URLs[0])
	if err != nil || parseErr != nil {
		t.Fatal(err, parseErr)
	}
	t.Cleanup(native.Close)
	scrapedAt(t, node.String(), native, exporters(rand.New(rand.NewPCG(7, 8)))).withTwoExporters(t, acrossHoles.Start.Truncate(time.Minute).UnixMilli())
	for i, sites := range [][]string{nil, {"ayr"}, {"bern", "cork"}} {
		token, err := native.CreateToken(t.Context(), client.Token{Name: fmt.Sprint("reader", i), Role: "read", Sites: sites})
		if err != nil {
			t.Fatal(err)
		}
		server := httptest.NewServer(&httputil.ReverseProxy{
			Transport: &http.Transport{TLSClientConfig: admin.TLS},
			Rewrite: func(r *httputil.ProxyRequest) {
				r.SetURL(node)
				r.Out.Header.Set("Authorization", "Bearer "+token)
			},
		})
		t.Cleanup(server.Close)
		views = append(views, &archive{url: server.URL})
	}
	return views
}

var correctionID = regexp.MustCompile(`correction [0-9a-f]{16}`)

// Archives with the same facts are asked the same things by three tokens, each in an order of its own.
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
	first := map[int]string{}
	for range 3 {
		views := startWithTokens(t)
		for _, i := range random.Perm(len(requests) * len(views)) {
			request, token := requests[i/len(views)], i%len(views)
			status, body := views[token].post(t, request[0], request[1])
			if status != http.StatusOK && status != http.StatusUnprocessableEntity && (token == 0 || status != http.StatusForbidden) {
				t.Fatalf("%v gives token %d the status %d: %s", request, token, status, body)
			}
			body = correctionID.ReplaceAllString(body, "") // each archive has its own
			if want, asked := first[i]; asked && body != want {
				t.Fatalf("%v gives token %d %.500s, and in another order %.500s", request, token, body, want)
			}
			first[i] = body
		}
	}
}
