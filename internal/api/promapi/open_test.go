package promapi_test

import (
	"cmp"
	"fmt"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/wire"
)

// unless returns an error that tells what was got, unless that is right.
func unless(right bool, got any) error {
	if right {
		return nil
	}
	return fmt.Errorf("got %+v", got)
}

func TestOpenAVoidedReadingStillBreaksItsLimit(t *testing.T) {
	t.Parallel()
	a := startArchive(t)
	a.declareAll(t, wire.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: map[string]wire.Stream{
		"jobs": {Period: wire.Minute, Hold: wire.Minute, Min: new(wire.Float(0)), Max: new(wire.Float(64))},
	}})
	a.send(t, "m", "jobs", 0, wire.Minute, 8, 9000, 8)
	_, voiding := a.native.Void(t.Context(), wire.Void{Match: `{machine="m"}`, From: *minuteAt(1), To: *minuteAt(2), Reason: "a slip"})
	answer, err := a.native.Query(t.Context(), wire.Query{Metric: "jobs", From: *minuteAt(3), To: *minuteAt(4)})
	if err := cmp.Or(voiding, err); err != nil {
		t.Fatal(err)
	}
	knowntest.Open(t, `got \[\+Inf\]`, unless(answer.Series[0].Upper[0] == 64, answer.Series[0].Upper))
}

// An evaluator asks 20 s into each minute, and compares the answer with 50 itself. The reading of 60 comes just after that.
func TestOpenAnEvaluatorThatGivesNoSignPassesOverALateBreach(t *testing.T) {
	t.Parallel()
	var behind atomic.Int64
	setClock := func(to int64) { behind.Store(int64(time.Since(time.UnixMilli(to)))) }
	setClock(*minuteAt(3) + 20_000)
	cluster := nodetest.Start(t, 3, func(cfg *node.Config) {
		cfg.Now = func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
	})
	a := &archive{url: cluster.URL(0), native: cluster.Client()}
	a.declare(t, wire.Machine{Name: "m", Site: "ayr", Start: minuteAt(0), Streams: everyMinute("jobs")})
	readings := []float64{10, 10, 10, 60, 10, 10, 10}
	var seen string
	for i, sent := range []int{3, 5, 6, 7} {
		now := *minuteAt(3 + i) + 20_000
		setClock(now)
		a.send(t, "m", "jobs", 0, wire.Minute, readings[:sent]...)
		_, body := a.post(t, "query", fmt.Sprint("query=sum(jobs)&time=", now/1000))
		seen += regexp.MustCompile(`"\d+"`).FindString(body)
	}
	knowntest.Open(t, `got ("10"){4}$`, unless(strings.Contains(seen, "60"), seen))
}
