package query

import (
	"context"
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Pair is a node for tests of expressions. Its machines a and b have a load of 1000 for five days.
type Pair struct {
	*testNode
	voids []wire.Correction
}

var pairNames = []string{"a", "b"}

const pairSlots = 5 * model.Day / minute

func PairMinute(n int64) int64 { return start + n*minute }

func NewPair(t *testing.T) *Pair {
	p := &Pair{testNode: newCluster(t, 3).nodes[0]}
	for _, name := range pairNames {
		p.Import(name)
	}
	return p
}

func (p *Pair) Current() *inventory.Snapshot { return p.testNode.Current().Counted() }

func (p *Pair) Import(name string) {
	p.Declare(name)
	p.Send(name, 1, pairSlots)
}

func (p *Pair) Declare(name string) { p.cluster.declare(held(name, "ayr", minute, 1, 0, 5000)) }

// Send saves the readings with some numbers.
func (p *Pair) Send(name string, first, last int64) {
	p.cluster.save(p.cluster.run(name, first, last, 1000))
}

func (p *Pair) Retire(name string, n int64) {
	p.cluster.declare(wire.Machine{Name: name, End: new(PairMinute(n))})
}

func (p *Pair) Void() { p.void(false) }

// Replace makes both loads 1.
func (p *Pair) Replace() { p.void(true) }

func (p *Pair) void(replaces bool) {
	c := p.cluster
	id := fmt.Sprintf("%016x", c.latest().Revision)
	p.voids = nil
	for _, name := range pairNames {
		void := wire.Correction{ID: id, Kind: wire.Voided, Machine: name, Metric: "load", To: wire.MaxTime, Reason: "a test"}
		if replaces {
			void.By = wire.ReplacementPrefix + id
			stream := held("", "", minute, 1, 0, 5000).Streams["load"]
			stream.Start = new(start)
			c.declare(wire.Machine{Name: name, Streams: map[string]wire.Stream{void.By: stream}})
			source, _ := c.latest().Source(name, void.By)
			fact := c.run(name, 1, pairSlots, 1)
			fact.Source = source.ID
			c.save(fact)
		}
		p.voids = append(p.voids, void)
	}
	c.declare(wire.Correcting(p.voids).Machines...)
}

// Reverse undoes the latest void or replacement.
func (p *Pair) Reverse() {
	entries, err := p.cluster.latest().PlanReversal(&wire.Reversal{ID: p.voids[0].ID})
	must(p.cluster.t, err)
	p.cluster.declare(wire.Correcting(entries).Machines...)
}

func (p *Pair) RetractMinute(name string, n int64) {
	p.cluster.retract(name, PairMinute(n), PairMinute(n+1))
}

func (p *Pair) Retract() {
	for _, name := range pairNames {
		p.cluster.retract(name, start, PairMinute(60))
	}
}

func (p *Pair) TakeBack() {
	latest := p.cluster.latest()
	declaration := &wire.Declaration{Backdate: true, Seen: latest.Version}
	for _, name := range pairNames {
		declaration.Machines = append(declaration.Machines, wire.Machine{Name: name, TakeBack: []string{"load"}})
	}
	draft := latest.Draft(PairMinute(120))
	must(p.cluster.t, draft.Declare(declaration))
	p.cluster.change(latest.With(draft.Change()))
}

// replacing is an inventory that has a replacement, and many other changes, before one pass of a question.
type replacing struct {
	*testNode
	pair   *Pair
	passes int
}

func (r *replacing) At(ctx context.Context, revision uint64, from string) (*inventory.Snapshot, error) {
	if r.passes--; r.passes == 0 {
		r.pair.Replace()
		for i := range mostBehind {
			r.cluster.declare(held(fmt.Sprint("new", i), "new", minute, 1, 0, 64))
		}
	}
	return r.testNode.At(ctx, revision, from)
}

func TestAQuestionByCalendarShowsAReplacementWhollyOrNotAtAll(t *testing.T) {
	c := newCluster(t, 4)
	p := &Pair{testNode: c.nodes[0]}
	p.Import("b")
	c.declare(held("a", "ayr", minute, 1, 0, 5000)) // whose readings only the replacement has
	shard := c.latest().Shards[c.source("a").Machine.Shard]
	for _, asked := range c.nodes {
		if shard.SeatOf(asked.name) < 0 {
			p.testNode, asked.Inventory = asked, &replacing{asked, p, 2}
		}
	}
	r := byLondonDay(3, "machine")
	r.Match = `{machine="a"}`
	a, err := p.Answer(t.Context(), r)
	if must(t, err); len(p.voids) == 0 || a.Complete != (a.Series[0].Observed[1] == 1) || a.Complete != (len(a.Corrections) > 0) {
		t.Errorf("got %+v", a)
	}
}
