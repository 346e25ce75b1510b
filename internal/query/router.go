package query

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/scan"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
)

// What choosing a node costs, in the same coin as the work that it has in hand.
const (
	// remoteCost makes a small query stay on the node that was asked.
	remoteCost = 500 * time.Microsecond
	// chance is the most that is added at random, to break ties.
	chance = 300 * time.Microsecond
	// gatheredCost is how much work a node that is asked anyway gets before another is involved. Its cores share
	// that, while each further node costs half a millisecond of messages, barriers and waking.
	gatheredCost = 4 * time.Millisecond
	// How many times a shard's cost its summaries or totals, and its cached pages, are worth waiting for.
	summaryBonus, pageBonus = 25, 8
	// smallQuestion is the cost up to which the number of nodes matters more than an even spread.
	smallQuestion = 3 * gatheredCost
	// heavyWeight divides the heavy work in hand for a light request, which runs ahead of it.
	heavyWeight = 20
	// suspectCost puts a node that misses heartbeats last.
	suspectCost = time.Hour
	// failureCost is added for each refusal, and for each race lost to a hedge. It then fades.
	failureCost     = 100 * time.Millisecond
	failureHalfLife = 500 * time.Millisecond
)

// In a large cluster a question falls into many small shares.
const (
	// rankedShares keeps the shares of a large question behind small questions, however many nodes
	// share it: none counts as smaller than if there were this many.
	rankedShares = 2
	// wantedNodes is how many nodes are worth asking, since each costs a request and a barrier. A
	// node that is asked anyway gets more shards until it has that share.
	wantedNodes = 24
	// smallShare is the mean cost below which shares are gathered.
	smallShare = 10 * time.Millisecond
)

// Hedges against slow nodes may add a tenth to the light work and a fortieth to the heavy, and a
// second's worth of either at once. Without a limit they would double the load just when every node
// is slow because of it.
const (
	lightHedgeShare = 10
	heavyHedgeShare = 40
	hedgeBurst      = time.Second
	// hedgeCost is charged for each of a hedge's shards on top of its work, or tiny ones would be free.
	hedgeCost = time.Millisecond
)

// router chooses replicas. It is safe for concurrent use.
type router struct {
	self    string
	healthy func(node string) bool

	mu                       sync.Mutex
	nodes                    map[string]*nodeLoad
	lightCredit, heavyCredit time.Duration
}

// nodeLoad is what this node knows of another's state.
type nodeLoad struct {
	light, heavy time.Duration // the expected cost of our requests that it has not answered
	penalty      time.Duration
	punished     time.Time
}

func (l *nodeLoad) inHand(a *assignment) *time.Duration {
	if a.rank <= sched.LightCost {
		return &l.light
	}
	return &l.heavy
}

func (l *nodeLoad) penaltyAt(now time.Time) time.Duration {
	return time.Duration(float64(l.penalty) * math.Exp2(-float64(now.Sub(l.punished))/float64(failureHalfLife)))
}

func newRouter(self string, healthy func(string) bool) *router {
	return &router{self: self, healthy: healthy, nodes: map[string]*nodeLoad{}, lightCredit: hedgeBurst, heavyCredit: hedgeBurst}
}

func (r *router) up(node string) bool { return node == r.self || r.healthy(node) }

func (r *router) load(node string) *nodeLoad {
	l := r.nodes[node]
	if l == nil {
		l = &nodeLoad{}
		r.nodes[node] = l
	}
	return l
}

// home returns the first replica that keeps a shard's summaries and may be asked, if there is one.
func (r *router) home(shard *inventory.Shard, tried []string) string {
	for _, seat := range shard.Seats[:scan.WarmReplicas] {
		if r.up(seat.Node) && !slices.Contains(tried, seat.Node) {
			return seat.Node
		}
	}
	return ""
}

// homes returns the replica that each shard leans to. If that makes many small shares, they are
// gathered on fewer of the warm replicas, in the same way whenever the same shards are asked for.
func (r *router) homes(cluster *inventory.Cluster, shards []int, costs map[int]time.Duration, tried []string) map[int]string {
	homes, warm, shares := make(map[int]string, len(shards)), map[string][]int{}, map[string]bool{}
	var total time.Duration
	for _, shard := range shards {
		homes[shard] = r.home(&cluster.Shards[shard], tried)
		shares[homes[shard]], total = true, total+costs[shard]
	}
	if len(shares) <= wantedNodes || total > smallShare*time.Duration(len(shares)) {
		return homes
	}
	most := 0
	for _, shard := range slices.Sorted(slices.Values(shards)) {
		for _, seat := range cluster.Shards[shard].Seats[:scan.WarmReplicas] {
			if r.up(seat.Node) && !slices.Contains(tried, seat.Node) {
				warm[seat.Node] = append(warm[seat.Node], shard)
				most = max(most, len(warm[seat.Node]))
			}
		}
	}
	clear(homes)
	nodes := slices.Sorted(maps.Keys(warm))
	for least := most; least > 0; least-- {
		for _, node := range nodes {
			left := slices.DeleteFunc(warm[node], func(shard int) bool { return homes[shard] != "" })
			if warm[node] = left; len(left) >= least {
				for _, shard := range left {
					homes[shard] = node
				}
			}
		}
	}
	return homes
}

// assignment is the shards that one node is to answer for.
type assignment struct {
	node   string
	shards []int
	cost   time.Duration
	// rank is the cost by which it is told from light work.
	rank time.Duration
	// oneOfMany tells that over half of wantedNodes nodes are asked.
	oneOfMany bool
}

// assign spreads shards over the replicas that have not been tried, the costliest first, each to
// the node that would finish soonest. It also returns the shards that have no replica left.
func (r *router) assign(cluster *inventory.Cluster, shards []int, costs map[int]time.Duration, homeBonus time.Duration, tried []string) (chosen []*assignment, left []int) {
	shards = slices.Clone(shards)
	slices.SortFunc(shards, func(a, b int) int { return cmp.Or(cmp.Compare(costs[b], costs[a]), a-b) })
	var whole time.Duration // a hedge is for only some of the shards
	for _, cost := range costs {
		whole += cost
	}
	type candidate struct {
		assignment
		wait time.Duration
	}
	var homes map[int]string
	if homeBonus > 0 {
		homes = r.homes(cluster, shards, costs, tried)
	}
	candidates, now := map[string]*candidate{}, time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, shard := range shards {
		var best *candidate
		var soonest time.Duration
		for i, seat := range cluster.Shards[shard].Seats {
			if slices.Contains(tried, seat.Node) {
				continue
			}
			c := candidates[seat.Node]
			if c == nil {
				c = &candidate{assignment{node: seat.Node}, r.wait(seat.Node, whole <= sched.LightCost, now)}
				candidates[seat.Node] = c
			}
			wait := c.wait
			// A small question takes either warm replica, and so needs fewer nodes.
			if seat.Node == homes[shard] || i < scan.WarmReplicas && whole <= smallQuestion {
				wait -= homeBonus * costs[shard]
			}
			if best == nil || wait < soonest {
				best, soonest = c, wait
			}
		}
		if best == nil {
			left = append(left, shard)
			continue
		}
		if len(best.shards) == 0 {
			chosen = append(chosen, &best.assignment)
			best.wait -= max(gatheredCost, whole/wantedNodes)
		}
		best.shards = append(best.shards, shard)
		best.cost += costs[shard]
		best.wait += costs[shard]
	}
	for _, a := range chosen {
		a.rank, a.oneOfMany = max(a.cost, whole/rankedShares), len(chosen) > wantedNodes/2
		*r.load(a.node).inHand(a) += a.cost
		if credit, share := r.credit(a); len(tried) == 0 {
			*credit = min(hedgeBurst, *credit+a.cost/share)
		}
	}
	return chosen, left
}

// wait estimates how much stands before a new request to a node. A little chance breaks ties.
func (r *router) wait(node string, light bool, now time.Time) time.Duration {
	l := r.load(node)
	wait := l.heavy
	if light {
		wait /= heavyWeight
	}
	wait += l.light + l.penaltyAt(now) + rand.N(chance)
	if node != r.self {
		wait += remoteCost
	}
	if !r.up(node) {
		wait += suspectCost
	}
	return wait
}

// finished records the end of an assignment, and whether the node let us down.
func (r *router) finished(a *assignment, badly bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.load(a.node)
	*l.inHand(a) -= a.cost
	if badly {
		now := time.Now()
		l.penalty, l.punished = l.penaltyAt(now)+failureCost, now
	}
}

func (r *router) credit(a *assignment) (credit *time.Duration, share time.Duration) {
	if a.rank <= sched.LightCost {
		return &r.lightCredit, lightHedgeShare
	}
	return &r.heavyCredit, heavyHedgeShare
}

// mayHedge reports whether a slow assignment may be given to others too.
func (r *router) mayHedge(a *assignment) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	credit, _ := r.credit(a)
	if *credit <= 0 {
		return false
	}
	*credit -= a.cost + time.Duration(len(a.shards))*hedgeCost
	return true
}
