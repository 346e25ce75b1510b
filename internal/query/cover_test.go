package query

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// wideQuestions routes questions about every shard of 24 nodes in three zones.
type wideQuestions struct {
	*placement.Cluster
	*router
	costs map[int]time.Duration
}

func newWideQuestions(each time.Duration, down string) wideQuestions {
	nodes := make([]placement.Node, 24)
	for i := range nodes {
		nodes[i] = placement.Node{Name: fmt.Sprint("n", i), Zone: fmt.Sprint(i % 3)}
	}
	w := wideQuestions{
		inventory.Found("id", nodes, placement.NoHorizon).Cluster,
		newRouter("asked", func(node string) bool { return node != down }, new(gauge.Gauge)), map[int]time.Duration{},
	}
	for shard := range w.Shards {
		w.costs[shard] = each
	}
	return w
}

// ask returns the mean number of nodes for a question, and how many shards each node and each place in a shard's order got.
func (w wideQuestions) ask(t *testing.T, cached caching) (nodes int, byNode map[string]int, byPlace [placement.Replicas]int) {
	const rounds = 400
	byNode = map[string]int{}
	all := slices.Sorted(maps.Keys(w.costs))
	for range rounds {
		chosen, _, _ := w.assign(w.Cluster, all, w.costs, cached, nil)
		var given []int
		for _, a := range chosen {
			for _, shard := range a.shards {
				order := w.Shards[shard].Ordered()
				byPlace[slices.Index(order[:], a.node)]++
			}
			given, byNode[a.node] = append(given, a.shards...), byNode[a.node]+len(a.shards)
			w.finished(a, false)
		}
		if !slices.Equal(slices.Sorted(slices.Values(given)), all) {
			t.Fatalf("the shards that are asked for are %v", given)
		}
		nodes += len(chosen)
	}
	return nodes / rounds, byNode, byPlace
}

func TestAScatteredQuestionAboutSharedFilesTakesFewNodesAndEachInTurn(t *testing.T) {
	w := newWideQuestions(100*time.Microsecond, "")
	nodes, byNode, _ := w.ask(t, sharedFiles)
	given := slices.Sorted(maps.Values(byNode))
	if nodes > 13 || len(given) != 24 || given[23] > 2*given[0] {
		t.Errorf("a question takes %d nodes, which get %v shards", nodes, byNode)
	}
}

func TestAWideQuestionKeepsToTheReplicasThatAreReadyForIt(t *testing.T) {
	for _, c := range []struct {
		each   time.Duration
		cached caching
		places int
	}{
		{100 * time.Microsecond, homeFiles, 1},
		{100 * time.Microsecond, familyTotals, 1},
		{100 * time.Microsecond, sharedFiles | familyTotals, 2},
		{100 * time.Microsecond, sharedFiles, 3},
		{2 * time.Millisecond, sharedFiles, 1},
	} {
		_, _, byPlace := newWideQuestions(c.each, "").ask(t, c.cached)
		if slices.Contains(byPlace[:c.places], 0) || slices.ContainsFunc(byPlace[c.places:], func(n int) bool { return n > 0 }) {
			t.Errorf("%+v: the replicas get %v shards", c, byPlace)
		}
	}
}

func TestAScatteredQuestionSparesABusyNodeAndAvoidsADeadOne(t *testing.T) {
	w := newWideQuestions(100*time.Microsecond, "n5")
	for _, n := range w.Nodes {
		w.gauge.Loaded(n.Name, 0.2)
	}
	w.gauge.Loaded("n7", 0.3)
	_, byNode, _ := w.ask(t, sharedFiles)
	if usual := slices.Sorted(maps.Values(byNode))[len(byNode)/2]; byNode["n5"] > 0 || byNode["n7"] > usual/2 {
		t.Errorf("the nodes get %v shards", byNode)
	}
}

func TestASmallQuestionAboutSharedFilesGoesToTheLeastBusyReplica(t *testing.T) {
	w := newWideQuestions(time.Millisecond, "")
	w.costs = map[int]time.Duration{0: time.Millisecond}
	order := w.Shards[0].Ordered()
	for i, load := range []float64{0.4, 0.3, 0.2} {
		w.gauge.Loaded(order[i], load)
	}
	_, byNode, _ := w.ask(t, sharedFiles)
	if len(byNode) != 1 || byNode[order[2]] == 0 {
		t.Errorf("of %v, these are asked: %v", order, byNode)
	}
}
