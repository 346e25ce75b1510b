package query

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
)

// What choosing a node costs, in the same coin as the work that it has in hand.
const (
	// remoteCost makes a small question stay on the node that was asked, until each of its cores has some in hand.
	remoteCost = 3 * time.Millisecond
	// chance is the most that is added at random, to break ties.
	chance = 300 * time.Microsecond
	// loadCost is added for each doubling of a node's load. It decides among replicas that are otherwise as good.
	loadCost = 3 * chance
	// gatheredCost is how much work a node that is asked anyway gets before another is involved. Its cores share
	// that, while each further node costs half a millisecond of messages, barriers and waking.
	gatheredCost = 6 * time.Millisecond
	// coverBonus speaks for a node once for each of a question's shards that it holds, if any replica will do.
	coverBonus = 300 * time.Microsecond
	// Each node's file cache has room only for the shards to which it is home. So a question waits for a home
	// homeBonus times the shard's cost, and at least homePatience. If it is not small, it travels homeReach further to it
	// than to the nearest replica.
	homeBonus               = 8
	homePatience, homeReach = 50 * time.Millisecond, 40 * time.Millisecond
	// smallQuestion is the cost up to which the number of nodes matters more than an even spread.
	smallQuestion = 2 * gatheredCost
	// heavyWeight divides the heavy work in hand for a light request, which runs ahead of it.
	heavyWeight = 20
	// A node that is too far comes after all near ones, then one that is starting or shunned, and last one that misses heartbeats.
	farCost, shunCost, suspectCost = time.Hour, 10 * time.Hour, 100 * time.Hour
	// failureCost is added for each refusal. It then fades.
	failureCost     = 100 * time.Millisecond
	failureHalfLife = 500 * time.Millisecond
)

// In a large cluster a question falls into many small shares.
const (
	// rankedShares keeps the shares of a large question behind small questions, however many nodes
	// share it: none counts as smaller than if there were this many.
	rankedShares = 2
	// wantedNodes is how many nodes are worth asking, since each costs a request and a barrier. A
	// node that is asked anyway gets more shards until it has that share, or smallShare.
	wantedNodes, smallShare = 24, 10 * time.Millisecond
)

// Hedges against slow nodes may add a tenth to the light work and a fortieth to the heavy, and a
// second's worth of either at once. Without a limit they would double the load just when every node
// is slow because of it. A hedge that wins gets half its price back, so at worst they add twice that.
const (
	lightHedgeShare = 10
	heavyHedgeShare = 40
	hedgeBurst      = time.Second
	// hedgeCost is charged for each of a hedge's shards on top of its work, or tiny ones would be free.
	hedgeCost = time.Millisecond
	// Ordinary jitter spends all of that. So requests that are stuck have a reserve.
	reserveBurst, reservePerSecond = 500 * time.Millisecond, 50 * time.Millisecond
)

// router chooses replicas. It is safe for concurrent use.
type router struct {
	self    string
	healthy func(node string) bool
	// starting tells whether a node has yet to be ready for the first time.
	starting func(node string) bool
	gauge    *gauge.Gauge
	reserve  *rate.Limiter // for stuck requests, in nanoseconds of work
	// overhead is what sole requests take beyond their distance and their work.
	overhead gauge.Usual
	heat     heat

	mu                       sync.Mutex
	nodes                    map[string]*nodeLoad
	lightCredit, heavyCredit time.Duration
}

// nodeLoad is what this node knows of another's state.
type nodeLoad struct {
	light, heavy time.Duration // the expected cost of our requests that it has not answered
	penalty      time.Duration
	punished     time.Time
	lag          time.Duration // as of lagged; see lag.go
	lagged       time.Time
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

func newRouter(self string, healthy func(string) bool, g *gauge.Gauge) *router {
	return &router{
		self: self, healthy: healthy, gauge: g, starting: func(string) bool { return false },
		reserve: rate.NewLimiter(rate.Limit(reservePerSecond), int(reserveBurst)),
		nodes:   map[string]*nodeLoad{}, lightCredit: hedgeBurst, heavyCredit: hedgeBurst,
	}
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

// assignment is the shards that one node is to answer for.
type assignment struct {
	node   string
	shards []int
	cost   time.Duration
	// rank is the cost by which it is told from light work.
	rank time.Duration
	// oneOfMany tells that it is not worth heartbeats of its own: over half of wantedNodes nodes are asked, or
	// several in a cluster so large that few other replies would stand in for them.
	oneOfMany bool
	kind      gauge.Kind
	// distance is the node's round trip, and ahead the work that it had in hand when it was chosen.
	distance, ahead time.Duration
}

// caching says which replicas are taken to have a question's files in their caches.
type caching int

const (
	// homeFiles are cached by each shard's home.
	homeFiles caching = 0
	// All replicas cache sharedFiles, which are of the last sharedDays or of a cluster that has memory for all, and
	// hotFiles, which are of a hot site.
	sharedFiles caching = 1 << iota
	hotFiles
	// familyTotals, beside any of those, are stored only by the warm replicas. Without them, the third takes twenty times as long.
	familyTotals
)

// places returns how many of a shard's replicas, in their order, can answer from shared files at the usual cost.
func (c caching) places() int {
	if c&familyTotals != 0 {
		return warmReplicas
	}
	return placement.Replicas
}

// assign spreads shards over the replicas that have not been tried, the costliest first, each to
// the node that would finish soonest. It also returns the shards that have no replica left, and the
// nodes that it found shunned.
//
// A small or scattered question about shared files ignores the homes, and takes as few nodes as it can. A hot one takes any.
func (r *router) assign(
	cluster *placement.Cluster, shards []int, costs map[int]time.Duration, cached caching, tried []string,
) (chosen []*assignment, left []int, shunned []string) {
	shards = slices.Clone(shards)
	slices.SortFunc(shards, func(a, b int) int { return cmp.Or(cmp.Compare(costs[b], costs[a]), a-b) })
	v := r.survey(costs, tried)
	whole := v.whole
	var homes map[int]string
	switch {
	case cached&hotFiles != 0: // the same few nodes hold most of its shards each time
		v.favourWideHolders(cluster, shards, 0)
	case cached&sharedFiles != 0 && isScattered(cluster, len(shards), whole):
		homes = v.cover(cluster, shards, costs, cached.places())
	case cached&sharedFiles != 0 && whole <= smallQuestion:
		v.favourWideHolders(cluster, shards, coverBonus)
	default:
		homes = v.homes(cluster, shards)
	}
	now := time.Now()
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, shard := range shards {
		var best *candidate
		var soonest time.Duration
		replicas := v.replicas(&cluster.Shards[shard])
		bothWarm := homes != nil && !slices.ContainsFunc(replicas[:warmReplicas], func(c replica) bool { return c.candidate == nil || c.handicap > 0 })
		spared := cached&familyTotals != 0 && slices.ContainsFunc(replicas[:warmReplicas], func(c replica) bool { return c.candidate != nil && c.handicap == 0 })
		for i, c := range replicas {
			if c.candidate == nil || spared && i >= warmReplicas {
				continue
			}
			if !c.weighed {
				c.weighed, c.ahead = true, r.ahead(c.node, whole <= sched.LightCost)
				c.wait += c.ahead + r.reluctance(c.node, now) + time.Duration(math.Log2(c.load)*float64(loadCost))
			}
			wait, patience := c.wait+c.handicap, max(min(homeBonus*costs[shard], farCost/2), homePatience)
			if c.node == homes[shard] {
				wait -= max(patience, c.ahead/2) // long queues differ by chance
			} else if bothWarm && i >= warmReplicas { // it has no files cached
				wait += patience
			}
			if best == nil || wait < soonest {
				best, soonest = c.candidate, wait
			}
		}
		if best == nil {
			left = append(left, shard)
			continue
		}
		if len(best.shards) == 0 {
			chosen = append(chosen, &best.assignment)
			best.wait -= min(max(gatheredCost, whole/wantedNodes), smallShare)
		}
		best.shards = append(best.shards, shard)
		best.cost += costs[shard]
		best.wait += costs[shard]
	}
	oneOfMany := len(chosen) > wantedNodes/2 || len(chosen) > placement.Replicas && len(cluster.Nodes) > wantedNodes
	for _, a := range chosen {
		a.rank, a.oneOfMany = max(a.cost, whole/rankedShares), oneOfMany
		*r.load(a.node).inHand(a) += a.cost
		if credit, share := r.credit(a); len(tried) == 0 {
			*credit = min(hedgeBurst, *credit+a.cost/share)
		}
	}
	return chosen, left, v.shunned
}

// ahead estimates how much of this node's work stands before a new request to a node.
func (r *router) ahead(node string, light bool) time.Duration {
	l := r.load(node)
	if light {
		return l.light + l.heavy/heavyWeight
	}
	return l.light + l.heavy
}

// reluctance is what else speaks against a node. A little chance breaks ties.
func (r *router) reluctance(node string, now time.Time) time.Duration {
	wait := r.load(node).penaltyAt(now) + rand.N(chance)
	if node != r.self {
		wait += remoteCost
	}
	return wait
}

// finished records the end of an assignment, and whether the node refused it.
func (r *router) finished(a *assignment, refused bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l := r.load(a.node)
	*l.inHand(a) -= a.cost
	if refused {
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
	*credit -= a.hedgePrice()
	return true
}

// mayRescue is mayHedge for an assignment that is stuck.
func (r *router) mayRescue(a *assignment) bool {
	return r.reserve.AllowN(time.Now(), int(min(a.cost+hedgeCost, reserveBurst)))
}

// refund gives back half the price of a hedge that has won.
func (r *router) refund(a *assignment) {
	r.mu.Lock()
	defer r.mu.Unlock()
	credit, _ := r.credit(a)
	*credit = min(hedgeBurst, *credit+a.hedgePrice()/2)
}

func (a *assignment) hedgePrice() time.Duration {
	return a.cost + time.Duration(len(a.shards))*hedgeCost
}
