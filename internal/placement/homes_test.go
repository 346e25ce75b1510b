package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
)

// grown returns a cluster of three founders in three zones, to which nodes have been added one by one or all at once.
func grown(t *testing.T, size int, singly bool) *world {
	w := newWorld(t, 1, "a", "b", "c")
	w.cluster.Features = DatedFeatures
	for i := 3; i < size; i++ {
		w.join(fmt.Sprint("new", i), "abc"[i%3:i%3+1])
		if singly {
			w.settle()
		}
	}
	w.settle()
	return w
}

// places counts the shards in whose order each node has some place.
func (c *Cluster) places(place int) []int {
	counts := map[string]int{}
	for _, name := range c.Holders() {
		counts[name] = 0
	}
	for _, s := range c.Shards {
		counts[s.Ordered()[place]]++
	}
	return slices.Sorted(maps.Values(counts))
}

func TestHomesAreLevelAfterGrowth(t *testing.T) {
	for size, singly := range map[int]bool{4: false, 7: true, 12: true, 24: false, 48: false} {
		c := grown(t, size, singly).cluster
		homes, standIns := c.places(0), c.places(1)
		if homes[size-1]-homes[0] > 1 || size%3 == 0 && standIns[size-1] > homes[size-1]+2 {
			t.Errorf("%d nodes are home to %v shards, and stand in for %v", size, homes, standIns)
		}
	}
}

func TestAFoundedClusterHasLevelHomes(t *testing.T) {
	for _, size := range []int{3, 4, 6, 12, 24, 96} {
		w := newWorld(t, 1, make([]string, size)...)
		w.cluster.Features = DatedFeatures
		w.settle()
		if homes := w.cluster.places(0); homes[0] != homes[size-1] {
			t.Errorf("%d founders are home to %v shards", size, homes)
		}
	}
}

func TestANodeWithFewSeatsIsHomeToAllOfThem(t *testing.T) {
	w := onDisks(t, "abcabc", 1e5, 8e6, 8e6, 8e6, 8e6, 8e6)
	w.cluster.Features, w.shardBytes = DatedFeatures, 1e4
	seats := w.settle()
	if homes := w.cluster.places(0); homes[0] != seats["n00"] || homes[5]-homes[1] > 1 {
		t.Errorf("the seats are %v, and the homes %v", seats, homes)
	}
}

func TestHomesStayFirstSeatsWhileAnEarlierProgramMayRun(t *testing.T) {
	w := newWorld(t, 1, "a", "b", "c")
	w.join("new", "a")
	if w.settle(); slices.ContainsFunc(w.cluster.Shards, func(s Shard) bool { return s.Home != 0 || s.Backwards }) {
		t.Error("a shard has a field that earlier programs refuse")
	}
}
