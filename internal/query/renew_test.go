package query

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// busy is an inventory in which many machines are declared between the first two passes of a question.
type busy struct {
	*testNode
	passes int
}

func (b *busy) At(ctx context.Context, revision uint64, from string) (*inventory.Snapshot, error) {
	b.passes++
	for i := 0; i < 3*mostBehind && b.passes == 2; i++ {
		b.cluster.declare(held(fmt.Sprint("new", i), "new", minute, 1, 0, 64))
	}
	return b.testNode.At(ctx, revision, from)
}

// outlived returns a node with such an inventory. It has no replica of the one source, which is complete for three days.
func outlived(t *testing.T) *testNode {
	c := newCluster(t, 4)
	c.declare(held("old", "old", minute, 1, 0, 64))
	c.save(c.run("old", 1, 3*model.Day/minute, 5))
	shard := c.latest().Shards[c.source("old").Machine.Shard]
	asked := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return shard.SeatOf(n.name) < 0 })]
	asked.Inventory = &busy{testNode: asked}
	t.Cleanup(func() {
		if c.latest().Machine("new0") == nil {
			t.Error("nothing was declared meanwhile")
		}
	})
	return asked
}

func TestAQuestionByCalendarOutlivesItsInventory(t *testing.T) {
	for by, complete := range map[string]bool{"site": true, "none": false} {
		r := byLondonDay(3, by)
		if by == "none" {
			r.By = nil
		}
		a, err := outlived(t).Answer(t.Context(), r)
		if must(t, err); len(a.Series) != 1 || len(a.Series[0].Observed) != len(a.Edges)-1 || a.Series[0].Observed[1] != 5 || a.Complete != complete {
			t.Errorf("by %s: got %+v", by, a)
		}
	}
}

func TestAnAvailabilityReportOutlivesItsInventory(t *testing.T) {
	q := wire.AvailabilityQuery{Metric: "load", From: start, To: start + model.Day}
	report, err := outlived(t).Availability(t.Context(), "", q)
	if must(t, err); report.Total.Sources != 1 || report.Total.Reporting != 1 {
		t.Errorf("got %+v", report)
	}
}

// catchingUp is an inventory that gets many changes, but not the last, between a question's plan and its first pass.
type catchingUp struct {
	*testNode
	to   uint64
	once sync.Once
}

func (c *catchingUp) At(ctx context.Context, revision uint64, from string) (*inventory.Snapshot, error) {
	c.once.Do(func() { c.revision.Store(c.to) })
	return c.testNode.At(ctx, revision, from)
}

func TestAPlanThatIsRenewedBeforeItsFirstPassMayStillBeSentBack(t *testing.T) {
	c := newCluster(t, 4)
	c.declare(held("old", "old", minute, 1, 0, 64))
	c.save(c.run("old", 1, 60, 5))
	shard := c.latest().Shards[c.source("old").Machine.Shard]
	asked := c.nodes[slices.IndexFunc(c.nodes, func(n *testNode) bool { return shard.SeatOf(n.name) < 0 })]
	behind := asked.revision.Load()
	for i := range mostBehind + 1 {
		c.declare(held(fmt.Sprint("other", i), "other", minute, 1, 0, 64))
	}
	asked.Inventory = &catchingUp{testNode: asked, to: asked.revision.Load()}
	c.declare(held("silent", "old", minute, 1, 0, 64))
	asked.revision.Store(behind)
	q := wire.Query{Metric: "load", Match: `{site="old"}`, From: start, To: start + model.Hour}
	a, err := asked.Answer(t.Context(), Request{Query: q})
	if must(t, err); a.Complete {
		t.Errorf("a declared machine is left out: %+v", a)
	}
}
