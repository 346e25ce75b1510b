package query

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// churn declares machines of a site that all end at one time, unless that is 0.
func (c *testCluster) churn(site, prefix string, n int, end int64, rng *rand.Rand) {
	machines := make([]wire.Machine, n)
	for i := range machines {
		machines[i] = held(fmt.Sprint(prefix, i), site, 10*minute, pick[int64](rng, 1, 1, 3), 0, 64)
		machines[i].Labels = map[string]string{"gpu": pick(rng, "a100", "l4", prefix)}
		if end != 0 {
			machines[i].End = &end
		}
	}
	c.declare(machines...)
}

// scanned returns how many sources a request has the replicas look at.
func (c *testCluster) scanned(r Request) int {
	q, err := r.question()
	must(c.t, err)
	p, err := c.nodes[0].plan(c.t.Context(), "", r.Selection(), nil)
	must(c.t, err)
	s, _, err := p.scopeOf(q, r.OmitEnded)
	must(c.t, err)
	return s.sources
}

func TestSkippingEndedSourcesChangesNoAnswer(t *testing.T) {
	c, rng := newCluster(t, 3), rand.New(rand.NewPCG(1, 2))
	c.churn("cloud", "live", 10, 0, rng)
	c.churn("cloud", "old", fewEnded, start+model.Hour, rng)
	c.churn("cloud", "late", 10, start+2*model.Hour, rng)
	c.churn("closed", "gone", 300, start+model.Hour, rng)
	c.churn("ayr", "n", 10, 0, rng)
	c.churn("ayr", "retired", 1, start+model.Hour, rng)
	for _, m := range c.latest().SelectMachines(nil) {
		c.save(c.run(m.Name, 1, pick[int64](rng, 4, 6, 6), 8))
	}
	c.churn("cloud", "broken", 1, start+model.Hour, rng)
	c.save(c.run("broken0", 1, 6, 99))
	c.change(c.latest().With(c.latest().Remember([]catalog.Extremes{{Source: c.source("broken0").ID, Least: 99, Greatest: 99}})))
	c.churn("closed", "lately", 1, start+model.Hour, rng) // only its replicas know of this one
	c.save(c.run("lately0", 1, 6, 99))
	future := held("next", "closed", 10*minute, 1, 0, 64) // only the retired ones show that its site had begun
	future.Start = new(start + 160*minute)
	c.declare(future)
	c.churn("shut", "away", 2, start+model.Hour, rng)
	// The ranges begin at an end, within the holds, at their end, and just after it.
	for _, from := range []int64{60 * minute, 80*minute - 1, 80 * minute, 80*minute + 1, 140 * minute} {
		for _, by := range [][]string{nil, {"site"}, {"gpu"}, {"machine"}} {
			for _, over := range []string{"", "avg"} {
				c.expectTwin(Request{Query: wire.Query{
					Metric: "load", From: start + from, To: start + 3*model.Hour, Step: wire.Duration(30 * minute),
					Over: over, By: by, Across: pick(rng, "sum", "max", "count"),
					Detail: pick(rng, wire.DetailSources, wire.DetailSummary),
					Match:  pick(rng, "", "", `{site="closed"}`, `{gpu!="l4"}`),
				}})
			}
		}
	}
}

func TestRetiredMachinesCountAgainstNeitherLimitsNorCost(t *testing.T) {
	const live, retired = 4, 3000
	c, rng := newCluster(t, 3), rand.New(rand.NewPCG(1, 2))
	c.churn("cloud", "live", live, 0, rng)
	c.churn("cloud", "old", retired, start+model.Hour, rng)
	for _, over := range []string{"", "avg"} {
		r := Request{Query: wire.Query{Metric: "load", From: start + model.Day, To: start + 2*model.Day, Over: over}}
		if n := c.scanned(r); n != live {
			t.Errorf("over=%q: the total scans %d sources", over, n)
		}
		expect := func(what string, series int) {
			t.Helper()
			for _, format := range []Format{JSON, Binary} {
				if a := c.nodes[0].answer(t, r, format); len(a.Series) != series || a.SourceCount < retired {
					t.Errorf("over=%q, %s: %d series of %d sources", over, what, len(a.Series), a.SourceCount)
				}
			}
		}
		r.By = []string{"machine"}
		expect("within the limit", live+retired)
		r.OmitEnded = true
		expect("waived", live)
		r.OmitEnded, r.Step = false, wire.Duration(20*second)
		expect("past the limit", live)
		r.Match = `{machine=~"old.*"}`
		expect("with none left", 0)
		r.From, r.To = start, start+model.Day
		if _, err := c.nodes[0].Query(t.Context(), r, JSON); !wire.HasCode(err, wire.CodeTooLarge) {
			t.Errorf("over=%q, while they ran: %v", over, err)
		}
	}
}

func TestABrokenLimitIsReportedEvenPastTheLimitOnCells(t *testing.T) {
	c, rng := newCluster(t, 3), rand.New(rand.NewPCG(1, 2))
	c.churn("cloud", "old", 200, start+model.Hour, rng)
	c.save(c.run("old7", 1, 6, 99), c.run("old8", 1, 6, 99))
	c.change(c.latest().With(c.latest().Remember([]catalog.Extremes{{Source: c.source("old7").ID, Least: 99, Greatest: 99}})))
	a := c.nodes[0].answer(t, Request{Query: wire.Query{
		Metric: "load", From: start + model.Day, To: start + 2*model.Day, By: []string{"machine"}, Step: wire.Second,
	}}, Binary)
	if len(a.Sources) != 2 || !a.Sources[0].LimitsBroken || !a.Sources[1].LimitsBroken {
		t.Errorf("the reports are %+v", a.Sources)
	}
}

func TestAGroupThatIsNotLeftOutKeepsItsBeginning(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(held("m", "ayr", minute, 1, 0, 64))
	c.declare(wire.Machine{Name: "m", End: new(start + model.Hour)})
	c.declare(wire.Machine{Name: "m", Term: 2, Since: new(start + 3*model.Hour)})
	for _, by := range []string{"machine", "site"} {
		c.expectTwin(Request{OmitEnded: true, Query: wire.Query{
			Metric: "load", From: start + 2*model.Hour, To: start + 4*model.Hour, Step: wire.Hour,
			By: []string{by}, Detail: wire.DetailSummary,
		}})
	}
}

func TestAnAnswerWithoutSourcesStillNeedsABarrier(t *testing.T) {
	c, rng := newCluster(t, 3), rand.New(rand.NewPCG(1, 2))
	c.churn("cloud", "old", 3, start+model.Hour, rng)
	r := Request{OmitEnded: true, Query: wire.Query{
		Metric: "load", From: start + model.Day, To: start + 2*model.Day, By: []string{"machine"},
		Detail: wire.DetailSummary, Partial: true,
	}}
	before := c.latest().Revision
	c.churn("cloud", "live", 1, 0, rng)
	c.nodes[0].revision.Store(before)
	if a := c.nodes[0].answer(t, r, JSON); !slices.ContainsFunc(a.Series, func(s wire.Series) bool {
		return s.Labels["machine"] == "live0"
	}) {
		t.Errorf("a node with an old inventory answers %+v", a)
	}
	c.failBarriers()
	r.Match = `{machine=~"old.*"}`
	if _, err := c.nodes[0].Query(t.Context(), r, JSON); !wire.HasCode(err, wire.CodeUnavailable) {
		t.Errorf("with no barrier: %v", err)
	}
}

// failBarriers makes every barrier fail, and counts them.
func (c *testCluster) failBarriers() *atomic.Int64 {
	var tries atomic.Int64
	for _, n := range c.nodes {
		n.setFault(func(context.Context, int) error {
			tries.Add(1)
			return errors.New("not serving")
		})
	}
	return &tries
}

func TestAFailingQueryBacksOffWhileASeatMoves(t *testing.T) {
	c := newCluster(t, 3)
	c.declare(machine("m", "ayr", minute, 0, 9))
	moving := c.latest().Next()
	moving.Cluster = c.latest().Clone()
	moving.Cluster.Shards[0].Former = "gone"
	c.change(moving)
	tries := c.failBarriers()
	if _, err := c.nodes[0].Query(t.Context(), hours(1), JSON); !wire.HasCode(err, wire.CodeUnavailable) {
		t.Fatal(err)
	}
	// Ten pauses fill the patience. A slow machine only makes fewer rounds.
	if n := tries.Load(); n > 11*placement.Replicas {
		t.Errorf("the replicas were asked %d times", n)
	}
}
