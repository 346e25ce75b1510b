package node

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

func TestTheToldLoadFollowsTheWorkAndIsHighAfterAFreeze(t *testing.T) {
	l := toldLoad{share: 1}
	for range 10 * toldHalfLife / tellLoadEvery {
		l.add(tellLoadEvery, tellLoadEvery/4)
	}
	if math.Abs(l.share-0.25) > 0.01 {
		t.Errorf("a quarter of the cores is told as %v", l.share)
	}
	l.add(15*time.Second, 0)
	if l.share < 0.9 {
		t.Errorf("after a freeze the load is %v", l.share)
	}
}

func TestANodeCachesAllOnlyIfItsShareOfTheFilesFitsHalfItsMemory(t *testing.T) {
	var nodes []placement.Node
	for i := range 6 {
		nodes = append(nodes, placement.Node{Name: fmt.Sprint("n", i)})
	}
	c := inventory.Found("id", nodes, placement.NoHorizon).Cluster
	const each = 1 << 20
	share := int64(len(c.Shards) / 2 * each)
	newcomer := diskUse{stored: each, serving: map[int]int64{0: each}}
	if !newcomer.fitsCache(c, 2*share) || newcomer.fitsCache(c, 2*share-each) || (diskUse{}).fitsCache(c, 2*share) {
		t.Errorf("with a share of %d bytes, the limit is not twice that", share)
	}
}
