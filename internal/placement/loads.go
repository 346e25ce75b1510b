package placement

import (
	"math"
	"slices"
)

// Loads are counted by weight. A machine with a few streams weighs 1.

// What it costs, counted in such slices, to put a site's slice beside another of the same site.
const sameShardCost, sameNodeCost = 4, 0.5

// slicesTogether is how many slices of a site may share a shard. Each further shard costs every
// question and write about the site a request of its own, which is worth it only for much work.
// But a site that many ask about keeps its shards' nodes busy while the others idle, so beyond nodesTogether they part sooner.
const slicesTogether, nodesTogether = 4, 12

// leastCapacity keeps a slice of heavy machines large enough for pages and totals.
const leastCapacity = 64

// What a home's weight and heat count for, beside the weight on each of a shard's three nodes. More of either
// evens out the questions no further, and makes the disks uneven; see journal/growth.md.
const homeWeight, heatWeight = 2, 0.5

// Slice is some machines of one site that live together on a shard.
type Slice struct {
	Site string
	// Region is the value of the cell label by which it was placed, if any.
	Region   string
	Shard    int
	Machines int
	Weight   int
}

// SliceSize is the most machines in a slice.
const SliceSize = 256

// Loads counts what the slices put on each shard and node.
type Loads struct {
	cluster *Cluster
	regions map[string][]int // the cells that hold each
	shards  []int            // their weights
	nodes   []nodeLoad
	holders [][Replicas]*nodeLoad // by shard, the home first
	// weight and heat are those of all nodes.
	weight, heat float64
	// Total is the weight once all that is being placed has been.
	Total int
}

// nodeLoad is what a node holds. Every replica takes disk and writes, but questions go to a shard's
// home. Large sites are asked about most, so a machine's heat is the size of its site.
type nodeLoad struct {
	seats, weight     int
	homes, homeWeight int
	heat              float64
}

// Loads returns what some slices put on the cluster.
func (c *Cluster) Loads(held []Slice) *Loads {
	l := &Loads{
		cluster: c, regions: map[string][]int{}, nodes: make([]nodeLoad, len(c.Nodes)),
		shards: make([]int, len(c.Shards)), holders: make([][Replicas]*nodeLoad, len(c.Shards)),
	}
	for i := range c.Shards {
		for j, node := range c.Shards[i].Ordered() {
			at, _ := c.nodeIndex(node)
			l.holders[i][j] = &l.nodes[at]
			l.nodes[at].seats++
			l.nodes[at].homes += one(j == 0)
		}
	}
	sizes := map[string]int{}
	for _, slice := range held {
		sizes[slice.Site] += slice.Machines
	}
	for _, slice := range held {
		l.Add(slice.Shard, slice.Region, slice.Weight, sizes[slice.Site])
		l.Total += slice.Weight
	}
	return l
}

// Add counts some weight of a site that has siteSize machines.
func (l *Loads) Add(shard int, region string, weight, siteSize int) {
	if cell := l.cluster.Shards[shard].Cell; region != "" && !slices.Contains(l.regions[region], cell) {
		l.regions[region] = append(l.regions[region], cell)
	}
	l.shards[shard] += weight
	for _, node := range l.holders[shard] {
		node.weight += weight
	}
	home, heat := l.holders[shard][0], float64(weight)*float64(siteSize)
	home.homeWeight, home.heat = home.homeWeight+weight, home.heat+heat
	l.weight, l.heat = l.weight+float64(weight), l.heat+heat
}

// Weight returns that of a shard.
func (l *Loads) Weight(shard int) int { return l.shards[shard] }

// lump returns how much of one site a shard may take, so that others can still level it.
func (l *Loads) lump() int { return max(slicesTogether*SliceSize, l.Total/len(l.shards)/2) }

// Capacity returns how many machines of some weight a slice should have.
func (l *Loads) Capacity(each int) int {
	return min(max(l.lump()/each/leastCapacity, 1)*leastCapacity, SliceSize)
}

// ShardForSlice returns a lightly loaded shard on lightly loaded nodes, away from the shards that hold the site
// already. A node's load counts by the seat, since moves even out the seats. The shard is in a cell of the region.
// Each is the weight of the site's machines.
func (l *Loads) ShardForSlice(used []int, region string, siteSize, each int) int {
	cells, homes := l.cellsFor(region), map[*nodeLoad]bool{}
	eligible := func(shard int) bool { return cells == nil || slices.Contains(cells, l.cluster.Shards[shard].Cell) }
	for i, holders := range l.holders {
		if eligible(i) {
			homes[holders[0]] = true
		}
	}
	held, full := map[int]int{}, each*l.Capacity(each)
	together := min(slicesTogether, slicesTogether*nodesTogether/len(homes), l.lump()/full)
	for _, shard := range used {
		held[shard]++
	}
	if i := slices.IndexFunc(used, func(shard int) bool { return held[shard] < together }); i >= 0 {
		return used[i]
	}
	onNode := map[*nodeLoad]int{}
	for _, shard := range used {
		for _, node := range l.holders[shard] {
			onNode[node] += int(sameNodeCost * float64(full))
		}
	}
	// Heat is counted in machines of a site of the usual size, and matters more, the hotter the new slice is.
	usual := max(1, l.heat/max(1, l.weight))
	heatCost := heatWeight * float64(siteSize) / (usual * usual)
	best, least := 0, math.MaxInt
	for i, holders := range l.holders {
		home := holders[0]
		cost := l.shards[i] + held[i]*sameShardCost*full +
			int(homeWeight*float64(home.homeWeight)+heatCost*home.heat)*shardsPerFounder/home.homes
		for _, node := range holders {
			cost += onNode[node] + node.weight*shardsPerFounder/node.seats
		}
		if cost < least && eligible(i) {
			best, least = i, cost
		}
	}
	return best
}
