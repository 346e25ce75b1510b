package query

import (
	"cmp"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

// survey is the state of the nodes as one question finds it. It looks at each node once.
type survey struct {
	router *router
	tried  []string
	// whole is the cost of the question, of which a hedge is for only some shards.
	whole   time.Duration
	nodes   map[string]*candidate
	shunned []string
}

// candidate is a node that may be asked, with what it has been given so far.
type candidate struct {
	assignment
	// unfit is 0 for a sound node, and otherwise what puts it behind those.
	unfit    time.Duration
	starting bool
	// wait is how long it would take to get to one more shard, once it is weighed.
	wait    time.Duration
	weighed bool
	lag     time.Duration
	// load is what it has told, or else this node's own. It is never 0.
	load float64
}

// replica is a candidate for one shard. Its handicap is 0 if it is sound, and near enough.
type replica struct {
	*candidate
	handicap time.Duration
}

func (r *router) survey(costs map[int]time.Duration, tried []string) *survey {
	v := &survey{router: r, tried: tried, nodes: map[string]*candidate{}}
	for _, cost := range costs {
		v.whole += cost
	}
	return v
}

func (v *survey) look(node string) *candidate {
	c := v.nodes[node]
	if c != nil {
		return c
	}
	c = &candidate{assignment: assignment{node: node, kind: kindOf(v.whole), distance: v.router.gauge.Distance(node)}}
	c.load = cmp.Or(v.router.gauge.Load(node), v.router.gauge.Load(v.router.self), 1)
	if v.whole > smallQuestion {
		c.lag = v.router.lag(node)
	}
	switch v.nodes[node] = c; {
	case !v.router.up(node):
		c.unfit = suspectCost
	case v.router.gauge.Shunned(node, c.kind):
		c.unfit, v.shunned = shunCost, append(v.shunned, node)
	default:
		c.starting = v.router.starting(node)
	}
	return c
}

// replicas returns a shard's replicas, the home first. A replica that has been tried has no candidate.
func (v *survey) replicas(shard *placement.Shard) (all [placement.Replicas]replica) {
	nearest, anyReady := farCost, false
	for i, node := range shard.Ordered() {
		if !slices.Contains(v.tried, node) {
			c := v.look(node)
			all[i], anyReady = replica{c, c.unfit}, anyReady || c.unfit == 0 && !c.starting
		}
	}
	for i, r := range all {
		if r.candidate == nil {
			continue
		}
		if r.starting && anyReady {
			all[i].handicap = shunCost
		}
		nearest = min(nearest, r.distance+all[i].handicap)
	}
	if v.whole > smallQuestion {
		nearest += homeReach
	}
	for i, r := range all {
		if r.candidate != nil && !gauge.Near(r.distance, nearest) {
			all[i].handicap += farCost + r.distance
		}
	}
	return all
}

// favourWideHolders puts first the nodes that can answer for most of some shards.
func (v *survey) favourWideHolders(cluster *placement.Cluster, shards []int, bonus time.Duration) {
	for _, shard := range shards {
		for _, r := range v.replicas(&cluster.Shards[shard]) {
			if r.candidate != nil {
				r.wait -= bonus
			}
		}
	}
}

// warmReplicas is how many of a shard's replicas may come to cache its files: its home, and the one that stands in for that.
const warmReplicas = 2

// warm returns those of them that have no handicap, the home first.
func (v *survey) warm(shard *placement.Shard) (nodes []string) {
	all := v.replicas(shard)
	for _, r := range all[:warmReplicas] {
		if r.candidate != nil && r.handicap == 0 {
			nodes = append(nodes, r.node)
		}
	}
	return nodes
}

// home returns the first of a shard's warm replicas, if there is one, or the second if the first lags.
func (v *survey) home(shard *placement.Shard) string {
	switch warm := v.warm(shard); {
	case len(warm) > 1 && relieves(shard.ID, v.nodes[warm[0]].lag, v.nodes[warm[1]].lag):
		return warm[1]
	case len(warm) > 0:
		return warm[0]
	}
	return ""
}

// homes returns the replica that each shard leans to.
func (v *survey) homes(cluster *placement.Cluster, shards []int) map[int]string {
	homes := make(map[int]string, len(shards))
	for _, shard := range shards {
		homes[shard] = v.home(&cluster.Shards[shard])
	}
	return homes
}
