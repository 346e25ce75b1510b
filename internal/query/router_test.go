package query

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
)

// scattered returns a cluster of 96 nodes, and a question with one cost on each of 240 of its shards.
func scattered(cost time.Duration) (*placement.Cluster, map[int]time.Duration) {
	nodes := make([]placement.Node, 96)
	for i := range nodes {
		nodes[i].Name = fmt.Sprint("n", i)
	}
	cluster := inventory.Found("id", nodes, placement.NoHorizon).Cluster
	costs := map[int]time.Duration{}
	for _, shard := range rand.New(rand.NewPCG(1, 2)).Perm(len(cluster.Shards))[:240] {
		costs[shard] = cost
	}
	return cluster, costs
}

func TestNoShardLeansToANodeThatFallsSilentMeanwhile(t *testing.T) {
	cluster, costs := scattered(time.Millisecond)
	for _, seenUp := range []int{0, 1, 60} {
		up := map[string]bool{"": true}
		r := newRouter("", func(node string) bool { up[node] = len(up) <= seenUp; return up[node] }, new(gauge.Gauge))
		leaning := false
		for shard, home := range r.survey(costs, nil).homes(cluster, slices.Collect(maps.Keys(costs))) {
			if !up[home] {
				t.Errorf("shard %d leans to %s", shard, home)
			}
			leaning = leaning || home != ""
		}
		if leaning != (seenUp > 0) {
			t.Errorf("with %d nodes up, some shard has a home: %t", seenUp, leaning)
		}
	}
}

func TestALargeQuestionInALargeClusterGoesToTheHomesAndStaysHeavy(t *testing.T) {
	cluster, costs := scattered(2 * time.Millisecond)
	r := newRouter("n0", func(string) bool { return true }, new(gauge.Gauge))
	chosen, left, _ := r.assign(cluster, slices.Collect(maps.Keys(costs)), costs, homeFiles, nil)
	if len(left) > 0 {
		t.Errorf("%d shards are left", len(left))
	}
	for _, a := range chosen {
		if slices.ContainsFunc(a.shards, func(s int) bool { return cluster.Shards[s].Ordered()[0] != a.node }) {
			t.Errorf("%s is asked for %v, and is not home to all of them", a.node, a.shards)
		}
		if a.rank <= sched.LightCost {
			t.Errorf("%s's %s of the question would run beside light questions", a.node, a.cost)
		}
	}
}

func TestABusyHomePassesItsShardToTheStandIn(t *testing.T) {
	cluster := &placement.Cluster{Shards: foundedOn(3)}
	order := cluster.Shards[0].Ordered()
	r := newRouter(order[2], func(string) bool { return true }, new(gauge.Gauge))
	r.load(order[0]).heavy = time.Minute
	chosen, _, _ := r.assign(cluster, []int{0}, map[int]time.Duration{0: 2 * sched.LightCost}, homeFiles, nil)
	if chosen[0].node != order[1] {
		t.Errorf("%s is asked, of %v", chosen[0].node, order)
	}
}

func TestAQuestionThatCutsSlicesGoesToTheThirdChoiceOnlyIfNoOtherIsSound(t *testing.T) {
	cluster := &placement.Cluster{Shards: foundedOn(3)}
	order := cluster.Shards[0].Ordered()
	for _, c := range []struct {
		down []string
		want string
	}{{nil, order[0]}, {order[:1], order[1]}, {order[1:2], order[0]}, {order[:2], order[2]}} {
		r := newRouter(order[2], func(node string) bool { return !slices.Contains(c.down, node) }, new(gauge.Gauge))
		r.load(order[0]).heavy, r.load(order[1]).heavy = time.Minute, time.Minute
		chosen, _, _ := r.assign(cluster, []int{0}, map[int]time.Duration{0: 2 * sched.LightCost}, familyTotals, nil)
		if chosen[0].node != c.want {
			t.Errorf("without %v, %s is asked, of %v", c.down, chosen[0].node, order)
		}
	}
}

func TestASmallQuestionAsksFewNodesUnlessOnlyTheHomesHaveItsFiles(t *testing.T) {
	const rounds = 200
	for _, c := range []struct {
		nodes  int
		cached caching
		most   float64
	}{{3, sharedFiles, 1}, {6, sharedFiles, 3.5}, {6, homeFiles, 6}} {
		cluster, r := &placement.Cluster{Shards: foundedOn(c.nodes)}, newRouter("n1", func(string) bool { return true }, new(gauge.Gauge))
		asked := 0
		for range rounds {
			shards, costs := rand.Perm(len(cluster.Shards))[:13], map[int]time.Duration{}
			for _, shard := range shards {
				costs[shard] = 400 * time.Microsecond
			}
			chosen, _, _ := r.assign(cluster, shards, costs, c.cached, nil)
			for _, a := range chosen {
				if c.cached == homeFiles && slices.ContainsFunc(a.shards, func(s int) bool { return cluster.Shards[s].SeatOf(a.node) != 0 }) {
					t.Fatalf("%s is asked for %v, and is not home to all of them", a.node, a.shards)
				}
				if c.nodes == placement.Replicas && a.node != r.self {
					t.Fatalf("%s is asked, although the question's own node has every shard", a.node)
				}
				r.finished(a, false)
			}
			asked += len(chosen)
		}
		mean := float64(asked) / rounds
		if t.Log(c, mean); mean > c.most {
			t.Errorf("%.1f of %d nodes are asked for 13 shards", mean, c.nodes)
		}
	}
}
