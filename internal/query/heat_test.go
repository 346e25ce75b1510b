package query

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

func TestOnlyASiteThatMakesMuchOfTheWorkIsHot(t *testing.T) {
	const nodes, popular = 12, 1000
	var h heat
	random := rand.New(rand.NewPCG(1, 2))
	// ask returns how many of the last thousand questions were hot, about the popular site and about 300 others.
	ask := func(popularShare float64, shards int) (hot, others int) {
		for i := range 8000 {
			slice, counted := random.Uint32N(300), &others
			if random.Float64() < popularShare {
				slice, counted = popular, &hot
			}
			if h.note(slice, time.Millisecond, shards, nodes) && i >= 7000 {
				*counted++
			}
		}
		return hot, others
	}
	if hot, others := ask(0.3, 3); hot < 250 || others > 0 {
		t.Errorf("with a popular site, %d questions about it are hot, and %d others", hot, others)
	}
	if hot, others := ask(0.02, 3); hot+others > 0 {
		t.Errorf("once it has cooled, %d questions about it are hot, and %d others", hot, others)
	}
	if hot, _ := ask(1, mostHotShards+1); hot > 0 {
		t.Errorf("%d questions about a site on many shards are hot", hot)
	}
	if len(h.bySlice) > 0 {
		t.Errorf("%d slices that nobody asks about are remembered", len(h.bySlice))
	}
}

func TestAHotQuestionGoesToEachSoundReplica(t *testing.T) {
	cluster := &placement.Cluster{Shards: foundedOn(12)}
	holders, down := cluster.Shards[0].Holders(), ""
	r := newRouter("", func(node string) bool { return node != down }, new(gauge.Gauge))
	for _, down = range []string{"", holders[0]} {
		asked := map[string]int{}
		for range 900 {
			chosen, _, _ := r.assign(cluster, []int{0}, map[int]time.Duration{0: 30 * time.Millisecond}, hotFiles, nil)
			asked[chosen[0].node]++
			r.finished(chosen[0], false)
		}
		for _, node := range holders {
			if node == down && asked[node] > 0 || node != down && asked[node] < 150 {
				t.Errorf("with %q down, the replicas are asked %v times", down, asked)
			}
		}
	}
}
