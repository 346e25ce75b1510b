package query

import (
	"context"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// overtaken is a shard on which something happens between the barrier and the read.
type overtaken struct {
	view.Shard
	meanwhile func()
}

func (o overtaken) Read(sources []model.SourceID, span model.Span) (*store.Reader, error) {
	o.meanwhile()
	return o.Shard.Read(sources, span)
}

func TestAScanDoubtsPausesThatWereDeclaredUnawareAfterItsBarrier(t *testing.T) {
	for name, lags := range map[string]bool{"the replica has the declaration": false, "it has only the facts": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, 3)
			m := machine("m", "ayr", minute, 0, 8)
			stream := m.Streams["load"]
			stream.Hold, stream.FormerHold = wire.Minute, 30*wire.Minute
			stream.RequireHold = new(true)
			m.Streams["load"] = stream
			c.declare(m)
			var once sync.Once
			for _, n := range c.nodes {
				write := func() {
					known := n.Durable()
					c.declare(wire.Machine{Name: "m", Unaware: map[string][]wire.Span{"load": {{From: start, To: start + 90*minute}}}})
					backlog := c.run("m", 1, 7, 8)
					backlog.Step = 10 * minute
					if c.save(backlog); lags {
						n.revision.Store(known)
					}
				}
				n.Serve(func(ctx context.Context, shards []int) []View {
					views := n.runBarrier(ctx, shards)
					for i := range views {
						views[i].Shard = overtaken{views[i].Shard, func() { once.Do(write) }}
					}
					return views
				})
			}
			a := c.nodes[0].answer(t, Request{Query: wire.Query{Metric: "load", From: start, To: start + 60*minute, Step: wire.Hour}}, Binary)
			if a.Complete || a.Stored != 6 || a.Series[0].Upper[0] != 8 {
				t.Errorf("got %+v", a)
			}
		})
	}
}
