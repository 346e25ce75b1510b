package e2e

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/model"
)

// The first half of an hour is the tail of a metric that was selected before its term, and the second has its one series.
func TestAnUncountedTailMayHideSamplesOfItsTargetsSeries(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		archive := nodetest.StartInMemory(t, 3).Client()
		start := model.Floor(time.Now().UnixMilli(), model.Hour) - 2*model.Hour
		seam, end := start+model.Hour/2, start+model.Hour
		target := func(metric string) client.Stream {
			profile := []client.Rule{{Metric: metric, Min: new(0.0), Max: new(60.0), MaxSeries: 1}}
			return client.Stream{Period: 30 * client.Minute, Hold: 30 * client.Minute, Target: &client.Target{Profile: profile}}
		}
		tail := target("slots")
		tail.End = &seam
		for _, m := range []client.Machine{
			{Site: "ayr", Start: &start, Streams: map[string]client.Stream{"target/node": target("load"), "target/node/uncounted/0123abcd": tail}},
			{Term: 2, Since: &seam, Streams: map[string]client.Stream{"target/node": target("slots")}},
		} {
			m.Name = "n1"
			if _, err := archive.Declare(t.Context(), client.Declaration{Backdate: true, Machines: []client.Machine{m}}); err != nil {
				t.Fatal(err)
			}
		}
		scrape, _ := client.NewScrape(client.Sample{Metric: "slots", Value: 8}) // it is valid
		run := client.Run{Machine: "n1", Metric: "target/node", Epoch: seam, Seq: 1, Time: seam, Scrapes: client.Scrapes{scrape}}
		if result, err := archive.Write(t.Context(), &client.Write{Runs: []client.Run{run}}); err != nil || result.Err() != nil {
			t.Fatal(err, result.Err())
		}

		a, err := archive.Query(t.Context(), client.Query{Metric: "slots", From: start, To: end, Over: "max", Across: "min"})
		if err != nil || a.Series[0].Upper[0] != 60 {
			t.Errorf("the least peak is %+v, %v", a, err)
		}
		for _, text := range []string{"min(max_over_time(slots[1h]))", "min(abs(max_over_time(slots[1h])))", "min(quantile_over_time(1, slots[1h]))"} {
			e, err := archive.Evaluate(t.Context(), client.Expression{Expr: text, From: end - 1, To: end - 1, Step: client.Hour})
			if err != nil || e.Series[0].Upper[0] != 60 {
				t.Errorf("%s is %+v, %v", text, e, err)
			}
		}
	})
}
