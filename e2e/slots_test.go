package e2e

import (
	"fmt"
	"net/http"
	"regexp"
	"strconv"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/wire"
)

// questions adds up one of the first node's metrics of slots, for the classes that match.
func (c smallNodes) questions(metric, class string) (n int) {
	_, metrics := c.send(call{path: "/metrics"})
	for _, found := range regexp.MustCompile(`\nlacuna_questions_`+metric+`\{class="`+class+`"\} (\d+)`).FindAllStringSubmatch(metrics, -1) {
		count, _ := strconv.Atoi(found[1])
		n += count
	}
	return n
}

func TestEveryWayOfAskingTakesASlotAndGivesItBack(t *testing.T) {
	t.Parallel()
	c := smallNodes{nodetest.Start(t, 3), t}
	c.declare(0, 500)
	for _, r := range []call{
		{"/v1/query", jobs(10, "")}, {"/v1/readings", jobs(10, "")}, {"/v1/availability", jobs(10, "")},
		{"/v1/eval", fmt.Sprint("expr=sum(jobs)/count(jobs)&time=", minute(5))}, {"/v1/now", "metric=jobs"},
		{"/api/v1/query", fmt.Sprint("query=rate(jobs[5m])&time=", minute(60)/1000)}, {"/api/v1/series", "match[]=jobs"},
		{"/certain/api/v1/query", fmt.Sprint("query=jobs&time=", minute(60)/1000)},
		{path: "/api/v1/labels"}, {path: "/v1/machines"}, {"/ui/charts", "{}"},
	} {
		before := c.questions("admitted_total", ".*")
		if status, reply := c.send(r); c.questions("admitted_total", ".*") == before || c.questions("working", ".*") != 0 {
			t.Errorf("%s took no slot, or kept it: %d %.300s", r.path, status, reply)
		}
	}

	t.Log("clients that do not send their question, or do not take its answer, hold none")
	large := jobs(1000, "step=1m&by=machine")
	c.stall("POST /v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/x-www-form-urlencoded\r\nContent-Length: 99\r\n\r\n")
	_, err := c.stall("GET /v1/query?" + large + " HTTP/1.1\r\nHost: localhost\r\n\r\n").Read(make([]byte, 1))
	if must(t, err); c.questions("working", ".*") != 0 {
		t.Error("one does")
	}

	t.Log("a dashboard of wide questions queues")
	before := c.questions("admitted_total", "wide")
	var panels sync.WaitGroup
	for range 50 {
		panels.Go(func() {
			if status, reply := c.send(call{"/v1/query", jobs(20_000, "step=1m&over=avg&detail=summary")}); status != http.StatusOK {
				t.Errorf("a panel got %d %.300s", status, reply)
			}
		})
	}
	panels.Wait()
	if wide := c.questions("admitted_total", "wide") - before; wide != 50 {
		t.Errorf("%d panels were wide", wide)
	}

	t.Log("a question ends at its deadline, which must be well written")
	for timeout, want := range map[string]int{"600000": 200, "9223372036854775807": 200, "1": 503, "0": 400, "-5": 400, "10s": 400} {
		req, err := http.NewRequestWithContext(t.Context(), http.MethodGet, c.URL(0)+"/v1/query?"+jobs(10_000, "step=1m&by=machine"), nil)
		must(t, err)
		req.Header.Set(wire.TimeoutHeader, timeout)
		req.Header.Set(wire.UserHeader, repeated("åsa", 1000))
		resp, err := http.DefaultClient.Do(req)
		must(t, err)
		if resp.Body.Close(); resp.StatusCode != want {
			t.Errorf("a timeout of %s got %s", timeout, resp.Status)
		}
	}
	waittest.Eventually(t, "no slot is held", func() bool { return c.questions("working", ".*") == 0 })
}
