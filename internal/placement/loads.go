package placement

import (
	"math"
	"slices"
)

// What it costs, counted in machines, to put a site's slice beside another of the same site.
const (
	sameShardCost = 4 * SliceSize
	sameNodeCost  = SliceSize / 2
)

// slicesTogether is how many slices of a site may share a shard. Each further shard costs every
// question and write about the site a request of its own, which is worth it only for much work.
const slicesTogether = 4

// What a home's machines and heat count for, beside the machines on each of a shard's three nodes. More of either
// evens out the questions no further, and makes the disks uneven; see journal/growth.md.
const homeWeight, heatWeight = 2, 0.5

// Slice is some machines of one site that live together on a shard.
type Slice struct {
	Site string
	// Region is the value of the cell label by which it was placed, if any.
	Region   string
	Shard    int
	Machines int
}

// SliceSize is the most machines in a slice.
const SliceSize = 256

// Loads counts what the slices put on each shard and node.
type Loads struct {
	cluster *Cluster
	regions map[string][]int // the cells that hold each
	shards  []int            // machines
	nodes   []nodeLoad
	holders [][Replicas]*nodeLoad // by shard
	// machines and heat are those of all nodes.
	machines, heat float64
}

// nodeLoad is what a node holds. Every replica takes disk and writes, but questions go to a shard's first seat,
// its home. Large sites are asked about most, so a machine's heat is the size of its site.
type nodeLoad struct {
	seats, machines     int
	homes, homeMachines int
	heat                float64
}

// Loads returns what some slices put on the cluster.
func (c *Cluster) Loads(held []Slice) *Loads {
	l := &Loads{
		cluster: c, regions: map[string][]int{}, nodes: make([]nodeLoad, len(c.Nodes)),
		shards: make([]int, len(c.Shards)), holders: make([][Replicas]*nodeLoad, len(c.Shards)),
	}
	for i := range c.Shards {
		for j, seat := range c.Shards[i].Seats {
			at, _ := c.nodeIndex(seat.Node)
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
		l.Add(slice.Shard, slice.Region, slice.Machines, sizes[slice.Site])
	}
	return l
}

// Add counts machines of a site that has siteSize in all.
func (l *Loads) Add(shard int, region string, machines, siteSize int) {
	if cell := l.cluster.Shards[shard].Cell; region != "" && !slices.Contains(l.regions[region], cell) {
		l.regions[region] = append(l.regions[region], cell)
	}
	l.shards[shard] += machines
	for _, node := range l.holders[shard] {
		node.machines += machines
	}
	home, heat := l.holders[shard][0], float64(machines)*float64(siteSize)
	home.homeMachines, home.heat = home.homeMachines+machines, home.heat+heat
	l.machines, l.heat = l.machines+float64(machines), l.heat+heat
}

// Machines returns how many a shard has.
func (l *Loads) Machines(shard int) int { return l.shards[shard] }

// ShardForSlice returns a lightly loaded shard on lightly loaded nodes, away from the shards that hold the site
// already. A node's load counts by the seat, since moves even out the seats. The shard is in a cell of the region.
func (l *Loads) ShardForSlice(used []int, region string, siteSize int) int {
	held := map[int]int{}
	for _, shard := range used {
		held[shard]++
	}
	if i := slices.IndexFunc(used, func(shard int) bool { return held[shard] < slicesTogether }); i >= 0 {
		return used[i]
	}
	onNode := map[*nodeLoad]int{}
	for _, shard := range used {
		for _, node := range l.holders[shard] {
			onNode[node] += sameNodeCost
		}
	}
	// Heat is counted in machines of a site of the usual size, and matters more, the hotter the new slice is.
	usual := max(1, l.heat/max(1, l.machines))
	heatCost := heatWeight * float64(siteSize) / (usual * usual)
	best, least, cells := 0, math.MaxInt, l.cellsFor(region)
	for i, holders := range l.holders {
		home := holders[0]
		cost := l.shards[i] + held[i]*sameShardCost +
			int(homeWeight*float64(home.homeMachines)+heatCost*home.heat)*shardsPerFounder/home.homes
		for _, node := range holders {
			cost += onNode[node] + node.machines*shardsPerFounder/node.seats
		}
		if cost < least && (cells == nil || slices.Contains(cells, l.cluster.Shards[i].Cell)) {
			best, least = i, cost
		}
	}
	return best
}
