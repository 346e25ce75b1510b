package exporter

import (
	"compress/gzip"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/feed/naming"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
)

func all(t *testing.T, selector string, specs ...string) ([]*Exporter, error) {
	set, err := selection.ParseAll([]string{selector})
	if err != nil {
		t.Fatal(err)
	}
	return All(specs, "n1", naming.Machine, set, selection.NewAdviser(set))
}

func TestWhatAScrapeHas(t *testing.T) {
	const openMetrics = "application/openmetrics-text; version=1.0.0"
	for _, c := range []struct{ selector, format, page, want string }{
		{`{job="node"}`, "", "# TYPE h histogram\nh_bucket{le=\"1\"} 2\nh_bucket{le=\"+Inf\"} 3\n", `[{h_bucket{le="+Inf"} 3} {h_bucket{le="1.0"} 2}]`},
		{`{job="node"}`, "", "# TYPE s summary\ns{quantile=\"0\"} 2\n# TYPE g gauge\ng{le=\"1\"} 3", `[{g{le="1"} 3} {s{quantile="0.0"} 2}]`},
		{`{job="node"}`, "", "a{job=\"x\",exported_job=\"y\"} 1\nup 0\n", `[{a{exported_exported_job="x",exported_job="y"} 1} {exported_up{} 0}]`},
		{`{job="node"}`, "", "a 1\na 1\nb 1\nb{c=\"\"} 2\n", `[{a{} 1} {b{} NaN}]`},
		{`a{mode!="idle"}`, "", "a{mode=\"idle\"} 1\na{mode=\"user\"} 2 90000\nb 3\n", `[{a{mode="user"} 2}]`},
		{`{job="node"}`, "", "old 1 84999\nlast 1 85000\nearly 1 115001\n", `[{early{} NaN} {last{} 1} {old{} NaN}]`},
		{"a", openMetrics, "a 1 90\na 2 99\n# EOF\n", `[{a{} 2}]`},
		{`{job="node"}`, "", "__failed__ 1\n", `[{exported___failed__{} 1}]`},
		{"a", "", "a 1\nb{c=\"" + strings.Repeat("x", 20_000) + "\"} 1\n", `[{a{} 1}]`},
		{"b", "", "b 1\nb{c=\"" + strings.Repeat("x", 20_000) + "\"} 1\n", "shorten its labels"},
		{"a", openMetrics, "a 1\n# EOF\n", `[{a{} 1}]`},
		{"a", openMetrics, "a 1\n", "not in a format of Prometheus"},
		{"a", "text/html", "<html>\n", "not in a format of Prometheus"},
		{"a", "", "", "[]"},
		{"a", "", "a 1\n\x00\x00a{b=\"c\"} 2\n", "a zero byte"},
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", c.format)
			fmt.Fprint(w, c.page)
		}))
		exporters, err := all(t, c.selector, "node="+server.URL)
		if err != nil {
			t.Fatal(err)
		}
		for range 2 {
			result, err := exporters[0].Scrape(t.Context(), 100_000, 10_000)
			scrapes := result.Scrapes
			got := fmt.Sprint(err)
			if scrapes[0] != nil {
				samples, _ := scrapes[0].Samples()
				got = fmt.Sprint(samples)
			}
			if !strings.Contains(got, c.want) {
				t.Errorf("%.100q: got %s, want %s", c.page, got, c.want)
			}
		}
		server.Close()
	}
}

func TestAReplyThatMayBeCutShortIsNoScrape(t *testing.T) {
	var packed strings.Builder
	packer := gzip.NewWriter(&packed)
	fmt.Fprintln(packer, "a 200")
	packer.Close()
	const never, onWord, always, zipped = 0, 1, 2, "Content-Encoding: gzip\r\n\r\n"
	for rest, counts := range map[string]int{
		"\r\na 200\n": onWord, "\r\na 20": never, "\r\n": never,
		"\r\na 200\n# EOF\n": always, "\r\na 200\n# EOF": always, "\r\n# EOF\n": always, "\r\n# EOF\na 200\n": onWord,
		"Content-Length: 5\r\n\r\na 200": always, "Content-Length: 0\r\n\r\n": always, "Content-Length: 12\r\n\r\na 200\n": never,
		"Transfer-Encoding: chunked\r\n\r\n5\r\na 200\r\n0\r\n\r\n": always, "Transfer-Encoding: chunked\r\n\r\n6\r\na 200\n\r\n": never,
		zipped + packed.String(): always, zipped + packed.String()[:packed.Len()-8]: never, zipped: never,
	} {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			conn, _, _ := http.NewResponseController(w).Hijack() // HTTP/1 allows it
			fmt.Fprint(conn, "HTTP/1.1 200 OK\r\nConnection: close\r\n", rest)
			conn.Close()
		}))
		address := "node=" + server.URL + "/metrics"
		for spec, needs := range map[string]int{address: always, address + wholeOption: onWord} {
			exporters, err := all(t, "a", spec)
			if err != nil {
				t.Fatal(err)
			}
			result, err := exporters[0].Scrape(t.Context(), 100_000, 10_000)
			scrapes := result.Scrapes
			lacksMend := err != nil && counts == onWord && !strings.HasSuffix(err.Error(), "--scrape "+address+wholeOption)
			if (scrapes[0] != nil) != (counts >= needs) || lacksMend {
				t.Errorf("%q from %s: got %v, %v", rest, spec, scrapes[0], err)
			}
		}
		server.Close()
	}
}

func TestAddresses(t *testing.T) {
	exporters, err := all(t, `a{job="node"}`, "node=http://localhost:9100", "node=https://n1/m?a=b", "node=http://[fe80::1]:9100")
	var got []string
	for _, e := range exporters {
		got = append(got, e.Machine, e.Instance, e.Targets[0].Name, e.URL.RequestURI())
	}
	if want := "n1 n1:9100 target/node /metrics n1 n1:443 target/node-2 /m?a=b fe80::1 [fe80::1]:9100 target/node /metrics"; strings.Join(got, " ") != want {
		t.Errorf("got %q, %v", got, err)
	}
	for want, specs := range map[string][]string{
		"give NAME=URL":          {"http://me:secret@n1:9100"},
		"no --series selects":    {"gpu=http://me:secret@n1:9400"},
		"give each its own name": {"node=http://n1:9100/a", "node=http://127.0.0.1:9100/b"},
	} {
		if _, err := all(t, `a{job="node"}`, specs...); err == nil || !strings.Contains(err.Error(), want) || strings.Contains(err.Error(), "secret") {
			t.Errorf("%q: got %v", specs, err)
		}
	}
}
