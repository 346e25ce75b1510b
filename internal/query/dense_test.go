package query

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/store"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// denseSource has a reading every 2 ms for two hours, whose values all differ from their neighbours'.
func denseSource(t *testing.T) (*testCluster, Request) {
	c := newCluster(t, 3)
	c.declare(held("a", "ayr", 2, 1, 0, 9))
	run := c.run("a", 1, model.Hour, 1)
	for i := range run.Values {
		run.Values[i] = float64(i % 7)
	}
	c.save(run)
	c.flush()
	return c, levelHours(2, "p50")
}

func TestThePercentileOfADenseSourceIsOnTheAccount(t *testing.T) {
	c, r := denseSource(t)
	r.Step = 0
	for _, shape := range []struct {
		across string
		by     []string
		limit  int64
	}{{"sum", []string{"machine"}, 24 << 20}, {"min", nil, 128 << 20}} {
		r.Across, r.By = shape.across, shape.by
		for _, limit := range []int64{shape.limit, 1 << 30} {
			for _, n := range c.nodes {
				n.Account = memory.NewAccount(limit)
			}
			a, err := c.nodes[0].Answer(t.Context(), r)
			if limit == shape.limit && !wire.HasCode(err, wire.CodeTooLarge) {
				t.Errorf("%+v: got %v", shape, err)
			} else if limit != shape.limit && (err != nil || a.Series[0].Observed[0] != 3) {
				t.Errorf("%+v with room: got %+v, %v", shape, a, err)
			}
		}
	}
}

// spiedShard calls a function at each read.
type spiedShard struct {
	view.Shard
	read func()
}

func (s spiedShard) Read(ids []model.SourceID, span model.Span) (*store.Reader, error) {
	s.read()
	return s.Shard.Read(ids, span)
}

func TestThePercentileOfADenseSourceIsHeavyWork(t *testing.T) {
	c, r := denseSource(t)
	c.save(c.run("a", model.Hour+1, 2*model.Hour, 1))
	r.To, r.By = start+4*model.Hour, []string{"machine"}
	var onWorker atomic.Bool
	for _, n := range c.nodes {
		idle := n.scheduler.IdleCores()
		n.Serve(func(ctx context.Context, shards []int) []View {
			views := n.runBarrier(ctx, shards)
			for i := range views {
				views[i].Shard = spiedShard{views[i].Shard, func() {
					if n.scheduler.IdleCores() < idle {
						onWorker.Store(true)
					}
				}}
			}
			return views
		})
	}
	_, err := c.nodes[0].Answer(t.Context(), r)
	if must(t, err); !onWorker.Load() {
		t.Error("it ran in the request's own goroutine, as only a light job does")
	}
}
