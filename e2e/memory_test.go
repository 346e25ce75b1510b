package e2e

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

// smallNodes is a cluster in which requests may hold 64 MiB on each node, and one request 48 MiB.
type smallNodes struct {
	*nodetest.Cluster
	t *testing.T
}

func startSmallNodes(t *testing.T) smallNodes {
	c := smallNodes{nodetest.Start(t, 3, func(cfg *node.Config) { cfg.Memory = 192 << 20 }), t}
	c.declare(0, 500)
	return c
}

func (c smallNodes) declare(first, end int) {
	d := client.Declaration{Backdate: true}
	for i := first; i < end; i++ {
		d.Machines = append(d.Machines, client.Machine{
			Name: fmt.Sprint("m", i), Site: "ayr", Start: new(minute(0)),
			Streams: map[string]client.Stream{"jobs": {Period: client.Minute}},
		})
	}
	_, err := c.Client(1).Declare(c.t.Context(), d) // so that the first node counts no abandoned copy of it
	must(c.t, err)
}

type call struct{ path, body string }

// send makes a request of the first node, and returns status 0 if there is no whole reply.
func (c smallNodes) send(r call) (status int, reply string) {
	method := map[bool]string{true: http.MethodGet, false: http.MethodPost}[r.body == ""]
	req, _ := http.NewRequest(method, c.URL(0)+r.path, strings.NewReader(r.body))
	req.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	resp, err := (&http.Transport{DisableKeepAlives: true}).RoundTrip(req)
	if err != nil {
		return 0, err.Error()
	}
	defer resp.Body.Close()
	text, err := io.ReadAll(resp.Body)
	if err != nil {
		return 0, err.Error()
	}
	return resp.StatusCode, string(text)
}

// awaitHeld waits until what the first node's requests hold, less that of asking, lies in a range of MiB.
func (c smallNodes) awaitHeld(least, most float64) {
	c.t.Helper()
	gauge := regexp.MustCompile(`\nlacuna_request_memory_bytes (.*)`)
	waittest.Eventually(c.t, fmt.Sprintf("requests hold from %v to %v MiB", least, most), func() bool {
		_, metrics := c.send(call{path: "/metrics"})
		found := gauge.FindStringSubmatch(metrics)
		if found == nil {
			return false
		}
		held, _ := strconv.ParseFloat(found[1], 64)
		held = (held - 2<<20 - 32<<10) / (1 << 20)
		return least <= held && held <= most+0.001
	})
}

func jobs(minutes int64, more string) string {
	return fmt.Sprintf("metric=jobs&from=%d&to=%d&%s", minute(0), minute(minutes), more)
}

func repeated(item string, n int) string { return strings.Repeat(item+",", n-1) + item }

func TestWhatANodeCanNeverHoldIsRefusedWithTheLimit(t *testing.T) {
	c := startSmallNodes(t)
	pattern := func(n int) string { return url.QueryEscape(`{os=~"` + strings.Repeat(".{1000}", n) + `"}`) }
	huge := pattern(200)
	const memory = "limit on this node is 48 MiB"
	for _, r := range []struct {
		call
		limit string
	}{
		{call{"/v1/query", jobs(700, "step=1m&by=machine")}, memory},
		{call{"/v1/query", jobs(1, "match="+huge)}, memory},
		{call{"/v1/query", jobs(1, "match="+pattern(300))}, "250000 characters"},
		{call{"/v1/readings", jobs(1, "match="+huge)}, memory},
		{call{"/v1/machines?match=" + huge, ""}, memory},
		{call{"/v1/labels?match=" + huge, ""}, memory},
		{call{"/v1/machines", `{"machines":[` + repeated("{}", 200_000) + "]}"}, memory},
		{call{"/v1/machines", strings.Repeat(" ", 20<<20)}, memory},
		{call{"/v1/write", `{"runs":[{"values":[` + repeated("0", 2_000_000) + "]}]}"}, memory},
		{call{"/v1/tokens", `{"sites":[` + repeated(`""`, 1_300_000) + "]}"}, memory},
		{call{"/ui/charts", `{"series":{"lower":[` + repeated("0", 1_000_000) + "]}}"}, memory},
		{call{"/api/v1/series", "match[]=" + huge}, memory},
		{call{"/api/v1/labels", "match[]=" + huge}, memory},
		{call{"/api/v1/query", "query=jobs" + huge}, memory},
	} {
		if status, reply := c.send(r.call); status != 413 || !strings.Contains(reply, r.limit) {
			t.Errorf("%.60s %.60s: %d %.300s", r.path, r.body, status, reply)
		}
	}
	c.awaitHeld(0, 0)
}

func TestEveryEndpointServesACrowdOrSaysToWaitAndKeepsNothing(t *testing.T) {
	c := startSmallNodes(t)
	column := "[" + repeated("1", 1000) + "]"
	calls := []call{
		{path: "/"}, {path: "/metrics"}, {path: "/v1/cluster"}, {path: "/v1/nodes"}, {path: "/v1/tokens"},
		{path: "/v1/machines"}, {path: "/v1/labels"}, {path: "/v1/openapi.yaml"}, {path: "/debug/pprof/"},
		{path: "/api/v1/labels"}, {path: "/api/v1/label/machine/values"}, {path: "/api/v1/metadata"},
		{"/api/v1/series", "match[]=jobs"},
		{"/api/v1/query", fmt.Sprint("query=jobs[1h]&time=", minute(60)/1000)},
		{"/api/v1/query_range", fmt.Sprint("query=jobs&step=60&start=", minute(1)/1000, "&end=", minute(20)/1000)},
		{"/v1/query", jobs(100, "step=1m&by=machine")},
		{"/v1/query", jobs(1, "match="+url.QueryEscape(`machine=~"(?:.?){100}7"`))},
		{"/v1/readings", jobs(100, "")},
		{"/v1/machines", `{"machines":[{"name":"m1"}]}`},
		{"/v1/write", fmt.Sprintf(`{"runs":[{"machine":"m1","metric":"jobs","seq":1,"time":%d,"values":%s}]}`,
			origin, column)},
		{"/ui/charts", fmt.Sprintf(`{"from":0,"to":1000,"step":1,"width":500,"height":200,"series":{"observed":%s,`+
			`"lower":%[1]s,"upper":%[1]s,"stored":%[1]s,"missing":%[1]s,"in_tail":%[1]s}}`, column)},
	}
	var crowd sync.WaitGroup
	for i := range 10 * len(calls) {
		crowd.Go(func() {
			if status, reply := c.send(calls[i%len(calls)]); status != 200 && status != 429 {
				t.Errorf("%s in a crowd: %d %.300s", calls[i%len(calls)].path, status, reply)
			}
		})
	}
	crowd.Wait()
	c.awaitHeld(0, 0)
	for _, r := range calls {
		if status, reply := c.send(r); status != 200 {
			t.Errorf("%s by itself: %d %.300s", r.path, status, reply)
		}
	}
}

// stall sends some text from another address, which makes it another asker's, and reads nothing.
func (c smallNodes) stall(text string) net.Conn {
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, 9)}}
	conn, err := dialer.Dial("tcp", strings.TrimPrefix(c.URL(0), "http://"))
	must(c.t, err)
	c.t.Cleanup(func() { conn.Close() })
	_, err = io.WriteString(conn, text)
	must(c.t, err)
	return conn
}

func TestAStalledClientKeepsItsMemoryOnlyUntilOthersNeedIt(t *testing.T) {
	c := startSmallNodes(t)
	large := call{"/v1/machines", `{"machines":[]}` + strings.Repeat(" ", 11<<20)}
	for _, stalled := range []string{
		"GET /v1/query?" + jobs(640, "step=1m&by=machine") + " HTTP/1.1\r\nHost: localhost\r\n\r\n",
		"POST /v1/machines HTTP/1.1\r\nHost: localhost\r\nContent-Length: 8000000\r\n\r\n{",
	} {
		conn := c.stall(stalled)
		c.awaitHeld(15, 48)
		if status, reply := c.send(call{"/v1/query", jobs(1, "")}); status != 200 {
			t.Errorf("a small query beside it: %d %.300s", status, reply)
		}
		waittest.Eventually(t, "a large request is served", func() bool {
			status, _ := c.send(large)
			return status == 200
		})
		if resp, err := http.ReadResponse(bufio.NewReader(conn), nil); err == nil {
			if _, err := io.Copy(io.Discard, resp.Body); err == nil && resp.StatusCode == 200 {
				t.Error("the client that was cut off has what looks like a whole answer")
			}
			resp.Body.Close()
		}
		c.awaitHeld(0, 0)
	}
}

func TestWorkEndsWhenItsClientLeaves(t *testing.T) {
	c := startSmallNodes(t)
	// Each of the machines takes some milliseconds, and all of them seconds.
	slow := url.QueryEscape(`{machine!~"` + strings.Repeat("(?:.?){1000}", 20) + `x"}`)
	for _, path := range []string{"/v1/query?" + jobs(1, "match="), "/v1/machines?match=", "/api/v1/series?match[]="} {
		conn := c.stall("GET " + path + slow + " HTTP/1.1\r\nHost: localhost\r\n\r\n")
		c.awaitHeld(20, 48)
		conn.Close()
		c.awaitHeld(0, 0)
	}
	for _, route := range []string{"/v1/query", "/v1/machines", "/api/v1/"} {
		waittest.Eventually(t, "the request for "+route+" counts as given up", func() bool {
			_, metrics := c.send(call{path: "/metrics"})
			return strings.Contains(metrics, fmt.Sprintf(`lacuna_http_requests_total{route=%q,status="499"} 1`+"\n", route))
		})
	}
}

func TestAQueryOfEndlessWorkIsRefused(t *testing.T) {
	c := startSmallNodes(t)
	c.declare(500, 2500)
	// A node that has yet to hear of those machines refuses the query for its memory instead.
	if status, reply := c.send(call{path: "/v1/machines"}); status != 200 {
		t.Fatalf("%d %.300s", status, reply)
	}
	status, reply := c.send(call{"/v1/query", jobs(10_000_000, "step=1m")})
	if status != 413 || !strings.Contains(reply, "product") {
		t.Errorf("%d %.300s", status, reply)
	}
}
