package query

import (
	"math"
	"math/rand/v2"
	"time"

	"github.com/lacuna-archive/lacuna/internal/placement"
)

// Each node that a question asks costs a request, a reply and a barrier, which can be more than its share of the scan. If every
// replica has the files cached, a third of the nodes can answer for all shards. See journal/even-load.md.

const (
	// shardWorth is added to the cost of each shard, since even the cheapest may take a further node.
	shardWorth = time.Millisecond
	// selfAppeal speaks for the node that was asked, which needs no request.
	selfAppeal = 4
	// zoneAppeal speaks for the zone of the first node chosen. A zone holds one copy of each shard, so its nodes do not overlap.
	zoneAppeal = 2
	// loadPower is how steeply appeal falls with load. A node that is busier by half is then replaced even by several.
	loadPower = 6
)

// isScattered tells whether a question would give many homes a small share each.
func isScattered(cluster *placement.Cluster, shards int, whole time.Duration) bool {
	homes := min(len(cluster.Nodes), shards)
	return homes > placement.Replicas && shards > mostHotShards && whole <= smallShare*time.Duration(homes)
}

// holder is a node that can answer for some of a question's shards.
type holder struct {
	node, zone string
	shards     []int
	// open is the worth of those shards that have no node yet, and appeal what that worth counts for.
	open   time.Duration
	appeal float64
}

// cover is homes for a question that any of the first so many replicas of each shard can answer. It takes few nodes, and the
// less busy ones: each time the one that can do most of what is left, for its appeal.
func (v *survey) cover(cluster *placement.Cluster, shards []int, costs map[int]time.Duration, places int) map[int]string {
	all, byShard := v.holders(cluster, shards, costs, places)
	leaning := make(map[int]string, len(shards))
	for len(leaning) < len(byShard) {
		best := mostAppealing(all)
		if len(leaning) == 0 && places == placement.Replicas {
			favourZone(all, best.zone)
		}
		for _, shard := range best.shards {
			if leaning[shard] != "" {
				continue
			}
			leaning[shard] = best.node
			for _, h := range byShard[shard] {
				h.open -= costs[shard] + shardWorth
			}
		}
	}
	return leaning
}

// holders returns the nodes without a handicap among the first so many replicas of some shards, and those of each shard that has any.
func (v *survey) holders(
	cluster *placement.Cluster, shards []int, costs map[int]time.Duration, places int,
) (all []*holder, byShard map[int][]*holder) {
	byNode, byShard := map[*candidate]*holder{}, make(map[int][]*holder, len(shards))
	for _, shard := range shards {
		replicas := v.replicas(&cluster.Shards[shard])
		for _, r := range replicas[:places] {
			if r.candidate == nil || r.handicap > 0 {
				continue
			}
			h := byNode[r.candidate]
			if h == nil {
				member, _ := cluster.Node(r.node)
				h = &holder{node: r.node, zone: member.Zone, appeal: v.appeal(r.candidate)}
				byNode[r.candidate], all = h, append(all, h)
			}
			h.shards, h.open = append(h.shards, shard), h.open+costs[shard]+shardWorth
			byShard[shard] = append(byShard[shard], h)
		}
	}
	return all, byShard
}

// appeal weighs a node's load and lag. Chance is part of it, or all askers would turn to the same nodes at once.
func (v *survey) appeal(c *candidate) float64 {
	appeal := (1 + rand.Float64()) / math.Pow(c.load, loadPower) / (1 + float64(c.lag)/float64(homePatience))
	if c.node == v.router.self {
		appeal *= selfAppeal
	}
	return appeal
}

// mostAppealing returns the holder to choose next. One must have an open shard.
func mostAppealing(all []*holder) (best *holder) {
	most := 0.0
	for _, h := range all {
		merit := float64(h.open) * h.appeal
		if merit > most {
			best, most = h, merit
		}
	}
	return best
}

func favourZone(all []*holder, zone string) {
	for _, h := range all {
		if h.zone == zone {
			h.appeal *= zoneAppeal
		}
	}
}
