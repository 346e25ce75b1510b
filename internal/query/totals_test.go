package query

import (
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// expectLevels compares some reductions over a range with the twin, at a step that fits no slot.
func (c *testCluster) expectLevels(from, to int64, step wire.Duration, thens ...string) {
	c.t.Helper()
	for _, then := range thens {
		r := levelHours(1, then)
		r.From, r.To, r.Step = start+from, start+to, step
		c.expectTwin(r)
	}
}

func TestTotalsOfAFullSliceThatFallsSilentAtOnce(t *testing.T) {
	c := newCluster(t, 3)
	var machines []wire.Machine
	for i := range catalog.SliceSize {
		machines = append(machines, held(fmt.Sprint("m", i), "ayr", 10*minute, 1, 0, 9))
	}
	c.declare(machines...)
	if slices := c.latest().SiteSlices("ayr"); len(slices) != 1 {
		t.Fatalf("the site has %d slices, so no count spans all of one", len(slices))
	}
	for _, m := range machines {
		c.save(c.run(m.Name, 1, 2, 3), c.run(m.Name, 5, 9, 4))
	}
	c.expectLevels(7, 2*model.Hour, 13*wire.Minute, "avg")
}

func TestTotalsOfTheFinestPeriod(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(held("steady", "ayr", 5*second, 1, 0, 9), held("other", "ayr", 5*second, 1, 0, 9))
	c.save(c.run("steady", 1, 600, 3), c.run("steady", 611, 1400, 4), c.run("other", 1, 1400, 1))
	for i, name := range []string{"relayed", "slower", "slowest"} {
		c.declare(held(name, "troon", 5*second, 9, 0, 9))
		run := c.run(name, 1, 100, 0)
		for j := range run.Values {
			run.Values[j] = float64(j % 7)
		}
		run.Step = []int64{30_011, 44 * second, 55 * second}[i]
		c.save(run)
	}
	for range 2 {
		c.expectLevels(7, 2*model.Hour-7, 451*wire.Second, "avg", "min")
		c.flush()
		c.save(c.run("steady", 603, 603, 9))
	}
}

func TestReportsOfALongRangeAtTheFinestPeriod(t *testing.T) {
	const days, slots = 125, model.Day / (5 * second)
	c := newCluster(t, 3)
	c.declare(held("a", "ayr", 5*second, 1, 0, 9))
	c.save(c.run("a", 1, 1, 2), c.run("a", days*slots, days*slots, 2))
	r := levelHours(days*24, "avg")
	r.Step = 0
	a := c.nodes[0].answer(t, r, JSON)
	got := a.Sources[0]
	if got.Stored != 2 || got.InGaps != days*slots-2 || len(got.Gaps) != 1 || a.Series[0].Missing[0] != got.InGaps {
		t.Errorf("got %+v and %+v, want one gap of %d", got, a.Series[0], days*slots-2)
	}
}
