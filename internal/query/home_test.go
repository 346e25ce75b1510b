package query

import (
	"fmt"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/inventory"
)

func TestHomesAreSpreadOverTheNodes(t *testing.T) {
	for _, size := range []int{3, 4, 5, 6, 9, 12, 24} {
		nodes := make([]inventory.Node, size)
		for i := range nodes {
			nodes[i].Name = fmt.Sprint("n", i+1)
		}
		shards := inventory.Found("id", nodes, inventory.NoHorizon).Cluster.Shards
		homes, r := map[string]int{}, newRouter("n1", func(string) bool { return true })
		for i := range shards {
			homes[r.home(&shards[i], nil)]++
		}
		for _, n := range nodes {
			if got, fair := homes[n.Name], len(shards)/size; 2*got < fair || 2*got > 3*fair {
				t.Errorf("of %d nodes, %s is home to %d shards, and its share is %d", size, n.Name, got, fair)
			}
		}
	}
}
