package query

import (
	"context"
	"fmt"
	"math"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestUpgradedNodesSettleWhatRoundingLeavesOpen(t *testing.T) {
	c := newCluster(t, 5)
	for i := range 24 {
		c.declare(held(fmt.Sprint("m", i), fmt.Sprint("site", i), minute, 1, math.Inf(-1), math.Inf(1)))
		c.save(c.run(fmt.Sprint("m", i), 1, 5, float64(i)-11.5))
	}
	c.latest().Features = placement.ToldFeatures - 1
	for old, n := range append(c.nodes, nil) {
		for _, q := range []wire.Query{{Over: "sum"}, {Then: "avg"}, {Then: "max"}} {
			q.Metric, q.From, q.To, q.Step = "load", start, start+5*minute, wire.Minute
			a, err := c.nodes[4].Answer(t.Context(), Request{Query: q})
			if old >= placement.Replicas && wire.HasCode(err, wire.CodeUnavailable) {
				continue
			}
			must(t, err)
			if lower, upper := a.Series[0].Lower[0], a.Series[0].Upper[0]; lower != 0 || upper != 0 {
				t.Errorf("with %d nodes of the last release, %+v gives %v to %v", old, q, lower, upper)
			}
		}
		if n != nil {
			withoutExactScans(n.Service)
		}
	}
}

// withoutExactScans makes a node reply as the last release does.
func withoutExactScans(n *Service) {
	n.Transport.Handle(methodExactScan, func(context.Context, string, []byte) ([]byte, error) { return nil, peer.ErrUnreachable })
}
