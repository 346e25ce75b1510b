package web_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestHeatMapAgreesWithTheVerdict(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	cluster := nodetest.Start(t, 3)
	c := cluster.Client()
	// The second hour has all its readings, but begins with a pause in which a lost one may still stand.
	sites(t, c, "disk", "a")
	write(t, c, numbered("disk", "a", 1, 100, 0), numbered("disk", "a", 121, 238, 122))
	mark := wire.Mark{Machine: "disk.a", Metric: "disk", Seq: 120, Through: begin.Add(time.Hour).UnixMilli()}
	if result, err := c.Write(t.Context(), &wire.Write{Marks: []wire.Mark{mark}}); err != nil || result.Err() != nil {
		t.Fatal(err, result.Err())
	}
	view := cluster.URL(0) + "/?live=&metric=disk&" + url.Values{
		"from": {begin.Add(time.Hour).Format(time.RFC3339)}, "to": {begin.Add(2 * time.Hour).Format(time.RFC3339)},
	}.Encode()
	for question, want := range map[string][2]string{"": {"Incomplete", "118 stored, up to"}, "&over=count": {"Complete", "none missing"}} {
		b.open(view + question)
		b.shows("#verdict", want[0])
		b.counts("#completeness[aria-busy=false]", 1)
		b.do(chromedp.MouseEvent(chromedp.MouseMoved, 0, 0))
		x, y := b.place("#heat canvas", 0.5, 0.5)
		b.do(chromedp.MouseEvent(chromedp.MouseMoved, x, y))
		b.shows("#tip", want[1])
	}
}

// freezer serves a node, but never answers a request that comes while its path begins with the frozen one.
func freezer(t *testing.T, node string) (address string, frozen *atomic.Pointer[string]) {
	target, err := url.Parse(node)
	if err != nil {
		t.Fatal(err)
	}
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) {}
	frozen = new(atomic.Pointer[string])
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if path := frozen.Load(); path == nil || !strings.HasPrefix(r.URL.Path, *path) {
			proxy.ServeHTTP(w, r)
			return
		}
		select {
		case <-r.Context().Done():
		case <-t.Context().Done():
		}
	}))
	t.Cleanup(server.Close)
	return server.URL, frozen
}

func TestAnOldAnswerNeverLooksLive(t *testing.T) {
	t.Parallel()
	b := openBrowser(t)
	cluster := nodetest.Start(t, 3)
	populate(t, cluster.Client())
	node, frozen := freezer(t, cluster.URL(0))
	b.open(node + "/?ask=now&metric=jobs")
	const opacity = `getComputedStyle(document.querySelector("#tables").closest(".content")).opacity`
	b.shows("#tables h3", " ago")
	b.until(opacity + " === '1'")

	// Only the question hangs.
	frozen.Store(new("/v1/now"))
	b.shows("#verdict", "Out of date")
	b.until(opacity + " < 1")
	const age = `parseInt(document.querySelector("[data-since]").textContent)`
	evaluate[bool](b, "(window.ageThen = "+age+", true)")
	b.until(age + " > ageThen")

	frozen.Store(new("/"))
	b.shows("#answer .error", "this node may be frozen")
	b.shows("#verdict", "No answer")

	// The question that still hangs is not waited for.
	frozen.Store(nil)
	b.shows("#verdict", "Bounded")
	b.until(opacity + " === '1'")
}
