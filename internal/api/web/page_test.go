package web_test

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/cdproto/security"
	"github.com/chromedp/chromedp"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/api/web"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestPageServesOnlyItsOwnFiles(t *testing.T) {
	for path, want := range map[string]int{"/": 200, "/ui/main.js": 200, "/ui/types.d.ts": 404, "/ui/": 404, "/v2/query": 404} {
		w := httptest.NewRecorder()
		web.Handler().ServeHTTP(w, httptest.NewRequest(http.MethodGet, path, nil))
		if w.Code != want {
			t.Errorf("%s: status %d, want %d", path, w.Code, want)
		}
		if policy := w.Header().Get("Content-Security-Policy"); want == 200 && (!strings.Contains(policy, "default-src 'none'") || strings.Contains(policy, "unsafe")) {
			t.Errorf("%s: the policy is %q", path, policy)
		}
	}
}

// hostile is a label value that would run as markup in a page, and as a formula in a spreadsheet.
const hostile = `=1+1,"<img src=x onerror=alert(1)>`

// begin starts the two hours of the fixture, in which each machine takes 240 readings of 8.
var begin = time.Now().UTC().Truncate(time.Hour).Add(-5 * time.Hour)

// readings are those numbered first to last.
func readings(machine string, first, last int) wire.Run {
	return wire.Run{
		Machine: machine, Metric: "jobs", Seq: int64(first), Time: begin.UnixMilli() + int64(first-1)*30_000,
		Values: slices.Repeat([]float64{8}, last-first+1),
	}
}

func write(t *testing.T, c *client.Client, runs ...client.Run) {
	t.Helper()
	result, err := c.Write(t.Context(), &wire.Write{Runs: runs})
	if err != nil || result.Err() != nil {
		t.Fatal(err, result.Err())
	}
}

// populate makes site ayr complete, and cuts site bern off after 90 minutes. It returns the page's
// address for those two hours, less the host.
func populate(t *testing.T, c *client.Client) string {
	t.Helper()
	declaration := wire.Declaration{Backdate: true}
	for _, site := range []string{"ayr", "bern"} {
		declaration.Machines = append(declaration.Machines, wire.Machine{
			Name: "n1." + site, Site: site, Labels: map[string]string{"owner": hostile}, Start: new(begin.UnixMilli()),
			Streams: map[string]wire.Stream{"jobs": {
				Period: 30 * wire.Second, Hold: 30 * wire.Second, Min: new(wire.Float(0)), Max: new(wire.Float(64)),
			}},
		})
	}
	if _, err := c.Declare(t.Context(), declaration); err != nil {
		t.Fatal(err)
	}
	write(t, c, readings("n1.ayr", 1, 240), readings("n1.bern", 1, 180))
	return "/?" + url.Values{"from": {begin.Format(time.RFC3339)}, "to": {begin.Add(2 * time.Hour).Format(time.RFC3339)}, "step": {"30m"}}.Encode()
}

func TestPageFollowsAnOutage(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	cluster := nodetest.Start(t, 3)
	address := populate(t, cluster.Client())
	b.do(chromedp.Navigate(cluster.URL(0) + address))

	// The link is down: a tail, with a band between the limits.
	b.shows("#totals", "2 sources, 420 readings stored, up to 60 missing (60 in tails)")
	b.shows("#verdict", "Incomplete")
	b.shows("figure h3", "bern")
	b.shows("figure .note", "1 of 4 buckets incomplete")
	b.counts(".plot .tail", 1)
	b.counts(".plot .band", 1)
	b.counts(".plot .gap", 0)
	x, y := b.place(".plot", 0.85, 0.5)
	b.do(chromedp.MouseEvent(chromedp.MouseMoved, x, y))
	b.shows("#tip", "between 0 and 64")
	b.shows("#tip", "coverage 0%")
	b.counts("#no-hold[hidden]", 1)

	// The heat map leads to the source, and the source to its hole.
	b.shows("#heat-sites button", "bern")
	b.do(chromedp.MouseClickXY(b.place("#heat canvas", 0.75, 0.25)))
	b.shows("#source-list", "1 of 1 source incomplete")
	b.click("#source-list td button")
	b.shows(".holes", "since "+begin.Add(90*time.Minute).Format("2006-01-02 15:04"))

	// The link is back, and live readings come first: the tail becomes a gap, with no reload.
	write(t, cluster.Client(), readings("n1.bern", 231, 240))
	b.counts(".plot .gap", 1)
	b.counts(".plot .tail", 0)
	b.shows(".holes", "50 (numbers 181 to 230)")

	// The address alone brings up the same view, on any node.
	b.do(chromedp.Navigate(cluster.URL(1) + "/" + evaluate[string](b, "location.search")))
	b.shows(".holes", "50 (numbers 181 to 230)")
	b.counts(".plot .band", 1)

	// The backlog arrives and the band closes.
	write(t, cluster.Client(), readings("n1.bern", 181, 230))
	b.shows("#totals", "480 readings stored, none missing")
	b.counts(".plot .band", 0)
	b.shows("#source-list", "0 of 1 source incomplete")

	b.shows("#health", "3 of 3 nodes ready")
	cluster.Stop(2)
	b.shows("#health", "2 of 3 nodes ready")
	b.shows("#cluster-summary", "short of a copy")

	// With two of three nodes out, even a partial answer is refused.
	cluster.Stop(0)
	b.shows("#verdict", "No answer")
	b.click("[name=partial]")
	b.shows("#answer .error", "its inventory is current")

	// A page that has lost its node says so.
	cluster.Stop(1)
	b.shows("#verdict", "No answer")
	b.shows("#answer .error", "does not answer")
}

func asksAndDownloads(b *tab, page string) {
	t := b.t
	b.open(page)
	b.counts(".plot svg", 2)

	b.enter("[name=by]", "owner")
	b.shows("figure h3", hostile)
	b.counts("main img", 0)

	rows := b.download("jobs.csv")
	if len(rows) != 5 {
		t.Fatalf("the file has %q", rows)
	}
	for i, want := range map[int][]string{
		0: {"owner", "from", "to", "state", "value", "observed", "lower", "upper", "stored", "missing", "in_tail", "coverage"},
		1: {"'" + hostile, at(0), at(30), "complete", "16", "16", "16", "16", "120", "0", "0", "1"},
		4: {"'" + hostile, at(90), at(120), "incomplete", "", "8", "8", "72", "60", "60", "60", "0.5"},
	} {
		if !slices.Equal(rows[i], want) {
			t.Errorf("row %d is %q, want %q", i, rows[i], want)
		}
	}

	// Dragging over the first hour zooms in to it, and Back undoes that.
	fromX, y := b.place(".plot", 0.1, 0.5)
	toX, _ := b.place(".plot", 0.4, 0.5)
	b.do(chromedp.DragAndDropXY(fromX, y, toX, y))
	b.shows("#totals", "240 readings stored, none missing")
	evaluate[bool](b, "(history.back(), true)")
	b.shows("#totals", "420 readings stored")

	for _, bad := range [][3]string{
		{"match", `{site="nowhere"}`, "match"}, {"match", `{<b>`, "label matchers"}, {"match", `{ownr=""}`, `the nearest is "owner"`},
		{"step", "1ms", "at most 20,000 buckets"}, {"step", "soon", "not a duration"}, {"from", "2027-02-30", "not a time"},
		{"from", "20270105", "write a date as 2027-01-05"},
	} {
		b.enter(fmt.Sprintf("[name=%s]", bad[0]), bad[1])
		b.shows("#answer .error", bad[2])
		b.shows("#verdict", "No answer")
	}
}

func TestPageAsksForAToken(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	secured, admin := nodetest.Secured(t)
	cluster := nodetest.Start(t, 3, secured)
	// The browser does not know this cluster's CA.
	if _, err := chromedp.Call(b.ctx, security.SetIgnoreCertificateErrors, security.SetIgnoreCertificateErrorsParams{Ignore: true}); err != nil {
		t.Fatal(err)
	}
	admin.URLs = cluster.URLs()
	c, err := client.New(admin)
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	b.do(chromedp.Navigate(cluster.URL(0) + populate(t, c)))
	b.counts("dialog[open]", 1)
	b.enter("dialog input", admin.Token)
	b.counts(".plot svg", 2)
	b.counts("dialog[open]", 0)
	if address := evaluate[string](b, "location.href"); strings.Contains(address, admin.Token) {
		t.Errorf("the address %s gives the token away", address)
	}

	// A site's own token sees that site, and is not asked for another on account of the cluster.
	secret, err := c.CreateToken(t.Context(), client.Token{Name: "ayr", Role: "read", Sites: []string{"ayr"}})
	if err != nil {
		t.Fatal(err)
	}
	b.click("#token-open")
	b.enter("dialog input", secret)
	b.shows("#notes", "only these sites: ayr")
	b.shows("#sources-title", "Sources of ayr")
	b.counts(".plot svg", 1)
	b.counts("#cluster[hidden]", 1)
	b.counts("dialog[open], .error:not([hidden])", 0)
}

// freezable returns the address of a proxy to a node, and the switch that makes it hold all requests.
func freezable(t *testing.T, address string) (string, *atomic.Bool) {
	t.Helper()
	node, err := url.Parse(address)
	if err != nil {
		t.Fatal(err)
	}
	frozen := new(atomic.Bool)
	proxy := httputil.NewSingleHostReverseProxy(node)
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for frozen.Load() && r.Context().Err() == nil {
			time.Sleep(10 * time.Millisecond)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(func() {
		frozen.Store(false)
		front.Close()
	})
	return front.URL, frozen
}

func noticesAFrozenNode(b *tab, node string) {
	front, frozen := freezable(b.t, node)
	b.open(front + "/?live=")
	b.shows("#health", "3 of 3 nodes ready")
	frozen.Store(true)
	b.shows("#health", "Cluster unknown")
	b.shows("#cluster .error", "may be frozen")
	frozen.Store(false)
	b.shows("#health", "3 of 3 nodes ready")
}

func answersWhatWasAsked(b *tab, node string) {
	front, frozen := freezable(b.t, node)
	// The fixture's readings are a few hours old, so a range that is cut back to a whole step loses them.
	for _, view := range []string{"from=now-1y", "from=now-7d&step=7d", "from=now-6h&to=now-1h&step=4h"} {
		b.do(chromedp.Navigate(front + "/?" + view))
		b.shows("#totals", "420 readings stored")
	}

	// While a new question loads, and if it fails, nothing of the old answer passes for its own.
	const withdrawn = `document.querySelector("#csv").disabled && !document.querySelector("#totals").innerText &&
		["#answer", "#completeness"].map(p => document.querySelector(p + " .content")).every(c => c.inert && getComputedStyle(c).opacity < 0.5)`
	frozen.Store(true)
	b.enter("[name=metric]", "load")
	b.shows("#verdict", "Asking")
	b.until(withdrawn)
	frozen.Store(false)
	b.shows("#verdict", "No answer")
	b.until(withdrawn)
	b.enter("[name=metric]", "jobs")
	b.shows("#totals", "420 readings stored")
	b.counts("[inert]", 0)

	b.enter("[name=by]", "sit")
	b.shows("#answer .error", `no machine has the label "sit": the nearest is "site"`)
}
