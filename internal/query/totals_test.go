package query

import (
	"errors"
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/vfs/memfs"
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

// That is more readings than a lane's packed sums hold, in more days than one entry of the cache does.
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

// With the disk failing, an hour that is derived again fails the question.
func TestAReadingOutdatesOnlyTheTotalsOfItsOwnSlice(t *testing.T) {
	fs := memfs.New()
	c := newClusterOn(t, 3, fs, "/data", nil)
	c.declare(held("a", "ayr", minute, 1, 0, 9))
	neighbour := ""
	for i := 0; neighbour == ""; i++ {
		name := fmt.Sprint("b", i)
		if c.declare(held(name, name, minute, 1, 0, 9)); c.source(name).Machine.Shard == c.source("a").Machine.Shard {
			neighbour = name
		}
	}
	c.save(c.run("a", 1, 90, 2))
	c.flush()
	for _, n := range c.nodes {
		warmer := n.scanner.NewWarmer()
		for range 2 { // days are derived once they have settled
			n.warm(t.Context(), warmer, start+2*model.Hour)
		}
	}
	r := levelHours(2, "avg")
	r.Match, r.CellsOnly = `{site="ayr"}`, true
	fs.SetFault(func(memfs.Op, string) error { return errors.New("the disk was read") })
	c.save(c.run(neighbour, 1, 90, 5))
	if got := c.nodes[0].answer(t, r, Binary).Series[0].Observed; got[0] != 2 || got[1] != 1 {
		t.Errorf("after a neighbour's readings: got %v, want 2 and 1", got)
	}
	fs.SetFault(nil)
	c.save(c.run("a", 91, 120, 4))
	if got := c.nodes[0].answer(t, r, Binary).Series[0].Observed; got[0] != 2 || got[1] != 3 {
		t.Errorf("after its own: got %v, want 2 and 3", got)
	}
}
