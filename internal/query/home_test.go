package query

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

func foundedOn(size int) []placement.Shard {
	nodes := make([]placement.Node, size)
	for i := range nodes {
		nodes[i].Name = fmt.Sprint("n", i+1)
	}
	return inventory.Found("id", nodes, placement.NoHorizon).Cluster.Shards
}

func TestHomesAreSpreadOverTheNodes(t *testing.T) {
	for _, size := range []int{3, 4, 5, 6, 9, 12, 24} {
		shards := foundedOn(size)
		homes, r := map[string]int{}, newRouter("n1", func(string) bool { return true }, new(gauge.Gauge))
		for i := range shards {
			homes[r.survey(nil, nil).home(&shards[i])]++
		}
		for i := range size {
			name := fmt.Sprint("n", i+1)
			if got, fair := homes[name], len(shards)/size; 2*got < fair || 2*got > 3*fair {
				t.Errorf("of %d nodes, %s is home to %d shards, and its share is %d", size, name, got, fair)
			}
		}
	}
}

func TestADeadHomeIsReplacedByManyNodes(t *testing.T) {
	for _, size := range []int{3, 4, 5, 6, 9, 12, 24} {
		shards := foundedOn(size)
		for dead := range size {
			name, lost := fmt.Sprint("n", dead+1), 0
			gained, r := map[string]int{}, newRouter("", func(node string) bool { return node != name }, new(gauge.Gauge))
			for i := range shards {
				if shards[i].Seats[0].Node == name {
					gained[r.survey(nil, nil).home(&shards[i])]++
					lost++
				}
			}
			if 2*slices.Max(slices.Collect(maps.Values(gained))) > lost+1 {
				t.Errorf("of %d nodes, those that stand in for %s gain %v", size, name, gained)
			}
		}
	}
}
