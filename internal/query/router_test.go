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
	"github.com/lacuna-archive/lacuna/internal/query/scan"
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

func TestOnlySmallPartsAreGatheredAndAlwaysOnTheSameWarmReplicas(t *testing.T) {
	r := newRouter("n0", func(node string) bool { return node != "n1" }, new(gauge.Gauge))
	homes := func(cost time.Duration) (map[int]string, int) {
		cluster, costs := scattered(cost)
		homes := r.survey(costs, nil).homes(cluster, slices.Collect(maps.Keys(costs)), costs)
		for shard := range costs {
			if seat := cluster.Shards[shard].SeatOf(homes[shard]); seat < 0 || seat >= scan.WarmReplicas || homes[shard] == "n1" {
				t.Errorf("shard %d leans to %q", shard, homes[shard])
			}
		}
		return homes, len(slices.Compact(slices.Sorted(maps.Values(homes))))
	}
	first, few := homes(time.Millisecond)
	if again, _ := homes(time.Millisecond); !maps.Equal(first, again) {
		t.Error("the same shards lean to other replicas the second time")
	}
	if _, many := homes(time.Second); few > many*3/4 {
		t.Errorf("small shares go to %d nodes, and large ones to %d", few, many)
	}
}

func TestNoShardLeansToANodeThatFallsSilentMeanwhile(t *testing.T) {
	cluster, costs := scattered(time.Millisecond)
	for _, seenUp := range []int{0, 1, 60} {
		up := map[string]bool{"": true}
		r := newRouter("", func(node string) bool { up[node] = len(up) <= seenUp; return up[node] }, new(gauge.Gauge))
		leaning := false
		for shard, home := range r.survey(costs, nil).homes(cluster, slices.Collect(maps.Keys(costs)), costs) {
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

func TestALargeQuestionInALargeClusterAsksFewNodesAndStaysHeavy(t *testing.T) {
	cluster, costs := scattered(2 * time.Millisecond)
	r := newRouter("n0", func(string) bool { return true }, new(gauge.Gauge))
	chosen, left, _ := r.assign(cluster, slices.Collect(maps.Keys(costs)), costs, 0, nil)
	if len(left) > 0 || len(chosen) > len(cluster.Nodes)*3/4 {
		t.Errorf("%d nodes are asked, and %d shards left", len(chosen), len(left))
	}
	for _, a := range chosen {
		if a.rank <= sched.LightCost {
			t.Errorf("%s's %s of the question would run beside light questions", a.node, a.cost)
		}
	}
}

func TestASmallQuestionAsksFewNodesAndOnlyWarmOnes(t *testing.T) {
	cluster, r := &placement.Cluster{Shards: foundedOn(6)}, newRouter("n1", func(string) bool { return true }, new(gauge.Gauge))
	const rounds = 200
	asked := 0
	for range rounds {
		shards, costs := rand.Perm(len(cluster.Shards))[:13], map[int]time.Duration{}
		for _, shard := range shards {
			costs[shard] = 400 * time.Microsecond
		}
		chosen, _, _ := r.assign(cluster, shards, costs, summaryBonus, nil)
		for _, a := range chosen {
			if slices.ContainsFunc(a.shards, func(s int) bool { return cluster.Shards[s].SeatOf(a.node) >= scan.WarmReplicas }) {
				t.Fatalf("%s is asked for %v, and does not keep all of them warm", a.node, a.shards)
			}
			r.finished(a, false)
		}
		asked += len(chosen)
	}
	if t.Log(asked); asked > 4.5*rounds { // their homes are on 5.5 nodes
		t.Errorf("%.1f nodes are asked for 13 shards", float64(asked)/rounds)
	}
}
