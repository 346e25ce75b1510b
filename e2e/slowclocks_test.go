package e2e

import (
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

func TestNoRangeIsCompleteBeforeTheClustersTimeHasReachedItsEnd(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]map[string]bool{"all": {"n1": true, "n2": true, "n3": true}, "most": {"n2": true, "n3": true}} {
		t.Run(name+" nodes are slow", func(t *testing.T) {
			t.Parallel()
			waittest.InVirtualTime(t, func(t *testing.T) { askSlowNodes(t, slow) })
		})
	}
}

func askSlowNodes(t *testing.T, slow map[string]bool) {
	c := nodetest.StartInMemory(t, 3, func(cfg *node.Config) {
		if slow[cfg.Name] {
			cfg.Now = func() time.Time { return time.Now().Add(-time.Minute) }
		}
	}).Client(0)
	declare := func(name string) {
		streams := map[string]client.Stream{"jobs": {Period: client.Second, Hold: client.Second}}
		_, err := c.Declare(t.Context(), client.Declaration{Machines: []client.Machine{{Name: name, Site: "ayr", Streams: streams}}})
		must(t, err)
	}
	declare("first")
	to := time.Now().Truncate(time.Second).UnixMilli()
	from := to - 30_000
	_, err := c.Write(t.Context(), &client.Write{Runs: []client.Run{{Machine: "first", Metric: "jobs", Seq: 1, Time: from, Values: make([]float64, 30)}}})
	must(t, err)

	expect := func(complete bool) {
		t.Helper()
		level := client.Query{Metric: "jobs", From: from, To: to}
		byDay := client.Query{Metric: "jobs", From: from, To: to, Calendar: "day"}
		for _, q := range []client.Query{level, byDay} {
			a, err := c.Query(t.Context(), q)
			must(t, err)
			if a.Complete != complete || a.Stored != 30 || a.Missing != 0 || (len(a.Warnings) == 0) != complete {
				t.Errorf("complete is %v, with %+v and the warnings %q", a.Complete, a.Counts, a.Warnings)
			}
		}
		readings, err := c.Readings(t.Context(), level.Selection())
		must(t, err)
		if readings.Complete != complete {
			t.Errorf("the readings are complete: %v", readings.Complete)
		}
	}
	expect(false)
	time.Sleep(time.Until(time.UnixMilli(to).Add(time.Minute - time.Second/2))) // the question waits for the rest
	expect(true)
	declare("second")
	expect(true)
}
