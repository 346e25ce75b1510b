package relay

import (
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/feed/feedtest"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// A relay drops the series jobs, loses its link, and gets jobs as a sum in step 16. It then lacks six scrapes.
func TestOpenASumThatWasSeriesCountsAsNothingBeforeItsFirstReading(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		const step = 2000
		archive, dir := feedtest.StartSecured(t), t.TempDir()
		var forwarder *feedtest.Forwarder
		var handler *Relay
		start := func(rules []Rule, series ...string) {
			if forwarder != nil {
				forwarder.Stop()
			}
			limits := map[string]spool.Limits{}
			for _, rule := range rules {
				limits[rule.As] = spool.Limits{}
			}
			forwarder = feedtest.Forward(t, spool.Config{Dir: dir, Limits: limits}, archive.Writer)
			cfg := Config{MachineLabel: "instance", Interval: step, Log: feedtest.Log(t), Rules: rules, Spool: forwarder.Spool}
			cfg.Series, _ = selection.ParseAll(series)
			handler = New(cfg)
		}
		start(nil, "jobs", "load")
		sender, began := selector{&site{t: t}, "n1"}, time.Now().UnixMilli()/step*step+step
		for i := range int64(45) {
			at := began + i*step + 100
			time.Sleep(time.Until(time.UnixMilli(at)))
			archive.Link.Down.Store(14 <= i && i < 30)
			switch i {
			case 2:
				start(nil, "load")
			case 16:
				start([]Rule{{Name: "jobs", As: "jobs"}}, "load")
			}
			if i < 16 || i >= 22 {
				for _, ts := range sender.scrape(at, `rack="1"`, "jobs 7", "load 1") {
					expectReply(t, handler, post(ts), http.StatusNoContent, "")
				}
			}
			handler.tick()
		}
		answer, err := archive.Admin.Query(t.Context(), client.Query{Metric: "jobs", From: began + 19*step, To: began + 20*step, Step: step})
		if err != nil {
			t.Fatal(err)
		}
		var found error
		if len(answer.Series) == 0 || answer.Series[0].Upper[0] < 7 {
			found = fmt.Errorf("the hole counts as nothing: %v", answer.Series)
		}
		knowntest.Open(t, "counts as nothing", found)
	})
}
