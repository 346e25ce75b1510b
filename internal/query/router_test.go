package query

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
)

func TestALargeQuestionInALargeClusterAsksFewNodesAndStaysHeavy(t *testing.T) {
	nodes := make([]inventory.Node, 96)
	for i := range nodes {
		nodes[i].Name = fmt.Sprint("n", i)
	}
	cluster := inventory.Found("id", nodes, inventory.NoHorizon).Cluster
	costs := map[int]time.Duration{}
	for _, shard := range rand.New(rand.NewPCG(1, 2)).Perm(len(cluster.Shards))[:240] {
		costs[shard] = 2 * time.Millisecond
	}
	r := newRouter("n0", func(string) bool { return true })
	chosen, left := r.assign(cluster, slices.Collect(maps.Keys(costs)), costs, 0, nil)
	t.Log(len(chosen))
	if len(left) > 0 || len(chosen) > 2*len(nodes)/3 {
		t.Errorf("%d nodes are asked, and %d shards left", len(chosen), len(left))
	}
	for _, a := range chosen {
		if a.rank <= sched.LightCost {
			t.Errorf("%s's %s of the question would run beside light questions", a.node, a.cost)
		}
	}
}
