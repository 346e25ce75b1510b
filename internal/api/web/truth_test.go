package web_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/cdproto/page"
	"github.com/chromedp/chromedp"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestEachDateIsLabelledOnceWhereClocksSkipMidnight(t *testing.T) {
	// The week from 1 November 2018.
	w := postChart(`{"from": 1541041200000, "to": 1541556000000, "step": 514800000, "tz": "America/Sao_Paulo",
		"width": 1000, "height": 200, "scale": [0, 9], "series": {"observed": [4], "lower": [4], "upper": [4],
		"stored": [1], "missing": [0], "in_tail": [0]}}`)
	got := regexp.MustCompile(`\d Nov`).FindAllString(w.Body.String(), -1)
	if want := []string{"1 Nov", "2 Nov", "3 Nov", "4 Nov", "5 Nov", "6 Nov", "7 Nov"}; !slices.Equal(got, want) {
		t.Errorf("the labels are %q: %.300s", got, w.Body)
	}
}

// standIn serves a node's page and API, but gives its own replies for some paths.
func standIn(t *testing.T, node string, replies map[string]string) string {
	target, err := url.Parse(node)
	if err != nil {
		t.Fatal(err)
	}
	proxy := &httputil.ReverseProxy{
		Rewrite: func(r *httputil.ProxyRequest) {
			r.SetURL(target)
			r.Out.Host = r.In.Host
		},
		ErrorHandler: func(http.ResponseWriter, *http.Request, error) {},
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply, own := replies[r.URL.Path]
		if !own {
			proxy.ServeHTTP(w, r)
			return
		}
		if strings.Contains(reply, `"error"`) {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_, _ = io.WriteString(w, reply)
	}))
	t.Cleanup(server.Close)
	return server.URL
}

// sites declares a machine at each, with a metric of their own, a hold of five minutes, and the label state.
func sites(t *testing.T, c *client.Client, metric string, names ...string) {
	t.Helper()
	d := wire.Declaration{Backdate: true}
	for _, site := range names {
		d.Machines = append(d.Machines, wire.Machine{
			Name: metric + "." + site, Site: site, Labels: map[string]string{"state": "up"}, Start: new(begin.UnixMilli()),
			Streams: map[string]wire.Stream{metric: {Period: 30 * wire.Second, Hold: 5 * wire.Minute}},
		})
	}
	if _, err := c.Declare(t.Context(), d); err != nil {
		t.Fatal(err)
	}
}

// numbered is readings for a machine of [sites], with the first of them in a given slot.
func numbered(metric, site string, first, last, slot int) wire.Run {
	run := readings(metric+"."+site, first, last)
	run.Metric, run.Time = metric, begin.UnixMilli()+int64(slot)*30_000
	return run
}

func TestPageSaysNothingFalse(t *testing.T) {
	t.Parallel()
	browser := openBrowser(t)
	cluster := nodetest.Start(t, 3)
	c, node := cluster.Client(), cluster.URL(0)
	view := populate(t, c) + "&metric=jobs"
	run := func(name string, part func(*tab)) { t.Run(name, func(t *testing.T) { part(&tab{t, browser.ctx}) }) }

	run("the heat map is cut at the zone's hours", func(b *tab) {
		b.open(node + view + "&tz=Asia/Kathmandu")
		b.shows("#heat-times span", ":00")
	})
	run("a zone that only browsers know is refused", func(b *tab) {
		for _, ask := range []string{"now", "availability", "expression&expr=jobs&when=now"} {
			b.open(node + view + "&tz=BST&ask=" + ask)
			b.shows("#answer .error", `"BST" is no time zone`)
		}
	})
	run("charts are called least complete only while they are", func(b *tab) {
		sites(b.t, c, "disk", "a", "b")
		write(b.t, c, numbered("disk", "a", 1, 100, 0), numbered("disk", "b", 1, 200, 0))
		b.open(node + view + "&metric=disk&groups=1")
		b.shows("#more-charts", "the 1 least complete")
		write(b.t, c, numbered("disk", "a", 101, 240, 100))
		b.shows("#more-charts", "Others have become less complete")
	})
	run("a hole ranks once, however many buckets it may lie in", func(b *tab) {
		sites(b.t, c, "load", "a", "b")
		write(b.t, c, numbered("load", "a", 1, 100, 0), numbered("load", "a", 102, 181, 160),
			numbered("load", "b", 1, 100, 0), numbered("load", "b", 106, 240, 105))
		b.open(node + view + "&metric=load&over=avg&step=1m")
		b.shows("figure h3", "b")
	})
	run("the list names a source whose hole reaches into a level", func(b *tab) {
		sites(b.t, c, "queue", "a")
		write(b.t, c, numbered("queue", "a", 1, 59, 0), numbered("queue", "a", 61, 238, 62))
		pause := wire.Mark{Machine: "queue.a", Metric: "queue", Seq: 60, Through: begin.Add(30 * time.Minute).UnixMilli()}
		if _, err := c.Write(b.t.Context(), &wire.Write{Marks: []wire.Mark{pause}}); err != nil {
			b.t.Fatal(err)
		}
		b.open(node + view + "&metric=queue&site=a&from=" + at(30) + "&to=" + at(60))
		b.shows("#verdict", "Incomplete")
		b.shows("#source-list", "1 of 1 source incomplete")
		write(b.t, c, wire.Run{Machine: "queue.a", Metric: "queue", Seq: 60, Time: begin.UnixMilli() + 59*30_000, Values: []float64{8}})
		b.shows("#source-list", "0 of 1 source incomplete")
	})
	run("a label gives way to a column", func(b *tab) {
		b.open(node + view + "&metric=load&by=state")
		if header := b.download("load.csv")[0]; header[0] != "label_state" || header[3] != "state" {
			b.t.Errorf("the header is %q", header)
		}
	})
	run("links from a cell keep its time", func(b *tab) {
		for _, link := range []string{"#chart-site", ".holes + .bar button"} {
			b.open(node + "/?metric=jobs&site=bern&machine=n1.bern&since=" + at(60) + "&until=" + at(120))
			b.shows(".holes", "tail")
			b.click(link)
			b.shows("#totals", "60 readings stored")
		}
	})
	run("a moving shard is not out of service", func(b *tab) {
		b.open(standIn(b.t, node, map[string]string{"/v1/cluster": `{"nodes": [], "shards": [
			{"id": 0, "replicas": ["a", "b", "c"], "short": ["a", "d"]},
			{"id": 1, "replicas": ["a", "b", "c"], "short": ["a", "d"]},
			{"id": 2, "replicas": ["a", "b", "c"], "short": ["a"], "stopped": true}]}`}) + view)
		b.shows("#cluster-summary", "2 short of a copy, 1 out of service")
	})
	run("an answer for some sites says so", func(b *tab) {
		const reply = `{"expr": "x", "times": [1799240939999], "exact": true, "series": [], "sites": ["ayr"]}`
		confined := standIn(b.t, node, map[string]string{"/v1/now": reply, "/v1/eval": reply})
		for _, ask := range []string{"now", "expression&expr=jobs"} {
			b.open(confined + view + "&ask=" + ask)
			b.shows("#notes", "only these sites: ayr")
		}
	})
	run("a partial answer names what it lacks", func(b *tab) {
		b.open(standIn(b.t, node, map[string]string{"/v1/query": `{"metric": "jobs", "from": 0, "to": 60000, "step": "1m",
			"across": "sum", "inventory": 1, "complete": false, "series": [], "source_count": 2, "sources": [],
			"unavailable": [{"labels": {"site": "ayr"}}, {"labels": {"site": "bern"}}]}`}) + view + "&partial=on")
		b.shows("#totals", "2 groups unavailable: ayr, bern")
		b.counts(".plot", 0)
	})
	run("a partial answer needs no other", func(b *tab) {
		const refusal = `{"status": "error", "errorType": "unavailable", "error": "no quorum"}`
		b.open(standIn(b.t, node, map[string]string{
			"/api/v1/metadata": refusal, "/api/v1/label/__hold__/values": refusal}) + view + "&step=&partial=on")
		b.shows("#verdict", "Incomplete")
	})
	run("an age that stands still does not say ago", func(b *tab) {
		b.open(node + view + "&ask=now&live=")
		b.shows("#tables h3", "before it was asked")
	})
	run("expressions over a range", func(b *tab) {
		b.open(node + view + "&ask=expression&expr=jobs&from=" + at(-120) + "&to=" + at(-60))
		b.shows("#verdict", "Empty")
		b.open(node + view + "&ask=expression&expr=jobs&from=" + at(20) + "&to=" + at(110))
		b.shows("#totals", "2 series, 1 of them only possibly")
		b.open(node + view + "&ask=expression&expr=1&tz=Europe/London&step=1d&from=2026-03-27&to=2026-03-31")
		b.shows("#answer .error", "write 24h")
	})
	run("shares round as the commands' do", func(b *tab) {
		evaluate[bool](b, `(import("./ui/format.js").then((m) => (globalThis.share = m.share)), true)`)
		b.until("globalThis.share")
		for _, share := range []float64{0.03125, 0.02675, 0.01005, 0.5} {
			if got, want := evaluate[string](b, fmt.Sprint("share(", share, ")")), fmt.Sprintf("%.2f%%", 100*share); got != want {
				b.t.Errorf("%v reads %s, and %s in a command", share, got, want)
			}
		}
	})
	run("a cell without a value does not deny its readings", func(b *tab) {
		evaluate[bool](b, `(import("./ui/format.js").then((m) => (globalThis.cell = m.cell)), true)`)
		b.until("globalThis.cell")
		for i, want := range []string{"no reading was taken", "no value, complete"} {
			const series = `{observed: ["NaN", "NaN"], stored: [0, 120], missing: [0, 0], in_tail: [0, 0]}`
			if got := evaluate[string](b, fmt.Sprintf("cell(%s, %d)[0]", series, i)); got != want {
				b.t.Errorf("got %q, want %q", got, want)
			}
		}
	})
	// The browser's clock stays wrong, so this part comes last.
	run("now is the node's", func(b *tab) {
		wrong := page.AddScriptToEvaluateOnNewDocumentParams{Source: `{ const now = Date.now; Date.now = () => now() - 864e5 }`}
		if _, err := chromedp.Call(b.ctx, page.AddScriptToEvaluateOnNewDocument, wrong); err != nil {
			b.t.Fatal(err)
		}
		b.open(node + "/?metric=jobs&live=&step=1h&from=now-" + (7 * time.Hour).String())
		b.shows("#totals", "420 readings stored")
	})
}

func TestNeitherAPartialTotalNorARoundedOnePassesForExact(t *testing.T) {
	t.Parallel()
	b, cluster := openBrowser(t), nodetest.Start(t, 3)
	sites(t, cluster.Client(), "jobs", "a", "b")
	cells := `"observed":[0.9999996],"lower":[0.9999996],"upper":[0.9999996],"stored":[4],"missing":[0],"in_tail":[0],"coverage":[1]`
	from, to := begin.UnixMilli(), begin.Add(time.Hour).UnixMilli()
	node := standIn(t, cluster.URL(0), map[string]string{"/v1/query": fmt.Sprintf(`{"metric":"jobs","from":%d,"to":%d,"step":"1h",
		"then":"avg","across":"sum","complete":false,"source_count":2,"unavailable":[{"labels":{"site":"a"}}],
		"series":[{"labels":{"site":"a"},%s},{"labels":{"site":"b"},%[3]s}]}`, from, to, cells)})
	b.open(fmt.Sprintf("%s/?live=&metric=jobs&partial=on&step=1h&from=%d&to=%d", node, from, to))
	b.shows("#verdict", "Partial")
	b.shows("#charts", "other machines may have run")
	if rows := fmt.Sprint(b.download("jobs.csv")); !strings.Contains(rows, "partial  0.9999996") || strings.Count(rows, "complete") != 1 {
		t.Errorf("the sheet is %s", rows)
	}
	b.until(`(import(new URL("format.js", document.querySelector("script[type=module]").src))
		.then((format) => window.shown = format.figure(0.9999996)), window.shown === "1.00000")`)
}
