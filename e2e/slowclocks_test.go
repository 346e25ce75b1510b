package e2e

import (
	"errors"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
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

// slowNodes is a cluster of which some nodes are a minute slow. Its one machine has reported from one time up to the true time.
type slowNodes struct {
	*client.Client
	t        *testing.T
	from, to int64
}

func startSlowNodes(t *testing.T, slow map[string]bool) *slowNodes {
	c := &slowNodes{t: t, Client: nodetest.StartInMemory(t, 3, func(cfg *node.Config) {
		if slow[cfg.Name] {
			cfg.Now = func() time.Time { return time.Now().Add(-time.Minute) }
		}
	}).Client(0)}
	c.declare("first")
	c.to = time.Now().Truncate(time.Second).UnixMilli()
	c.from = c.to - 30_000
	_, err := c.Write(t.Context(), &client.Write{Runs: []client.Run{{Machine: "first", Metric: "jobs", Seq: 1, Time: c.from, Values: make([]float64, 30)}}})
	must(t, err)
	return c
}

func (c *slowNodes) declare(name string) {
	streams := map[string]client.Stream{"jobs": {Period: client.Second, Hold: client.Second}}
	_, err := c.Declare(c.t.Context(), client.Declaration{Machines: []client.Machine{{Name: name, Site: "ayr", Streams: streams}}})
	must(c.t, err)
}

// To the nodes, that range lies in the future, and its readings came from a fast clock.
func TestOpenMissingGrowsInTimeThatSlowNodesHaveYetToReach(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		c := startSlowNodes(t, map[string]bool{"n1": true, "n2": true, "n3": true})
		c.declare("second")
		a, err := c.Query(t.Context(), client.Query{Metric: "jobs", From: c.from, To: c.to})
		if err == nil && a.Missing > 0 {
			err = errors.New("missing has grown")
		}
		knowntest.Open(t, "missing has grown", err)
	})
}

func askSlowNodes(t *testing.T, slow map[string]bool) {
	c := startSlowNodes(t, slow)
	from, to := c.from, c.to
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
		evaluated, err := c.Evaluate(t.Context(), client.Expression{Expr: "count(jobs)", Time: to - 1})
		must(t, err)
		if evaluated.Exact != complete {
			t.Errorf("the expression is exact: %v, with the warnings %q", evaluated.Exact, evaluated.Warnings)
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
	c.declare("second")
	expect(true)
}
