package inventory

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"
)

// What it costs, counted in machines, to put a site's slice beside another of the same site.
const (
	sameShardCost = 4 * SliceSize
	sameNodeCost  = SliceSize / 2
)

// slicesTogether is how many slices of a site may share a shard. Each further shard costs every
// question and write about the site a request of its own, which is worth it only for much work.
const slicesTogether = 4

// siteInRegion is what the machines of one slice share.
type siteInRegion struct{ name, region string }

// place gives each new machine of a change its id and slice, adding slices as needed. The
// machines are in the order of names and terms.
func (s *Snapshot) place(c *Change) {
	load := s.loads()
	bySite := map[siteInRegion][]*Machine{}
	var later []int
	for i, m := range c.Machines {
		switch {
		case m.ID != 0:
		case i > 0 && c.Machines[i-1].Name == m.Name || s.hasOtherTerm(m):
			later = append(later, i)
		default:
			site := siteInRegion{m.Site, load.regionOf(m)}
			bySite[site] = append(bySite[site], m)
		}
	}
	// Large sites go first, so that small ones can level what they leave.
	for _, site := range slices.SortedFunc(maps.Keys(bySite), func(a, b siteInRegion) int {
		return cmp.Or(len(bySite[b])-len(bySite[a]), strings.Compare(a.name, b.name), strings.Compare(a.region, b.region))
	}) {
		left := bySite[site]
		fill := func(slice uint32, shard, n int) {
			for _, m := range left[:n] {
				m.Slice, m.Shard = slice, shard
			}
			left = left[n:]
			load.add(shard, site.region, n)
		}
		existing := slices.DeleteFunc(s.SiteSlices(site.name), func(slice *Slice) bool { return slice.Region != site.region })
		slices.SortStableFunc(existing, func(a, b *Slice) int { return load.shards[a.Shard] - load.shards[b.Shard] })
		var used []int
		for _, slice := range existing {
			fill(slice.ID, slice.Shard, min(len(left), SliceSize-len(slice.Machines)))
			used = append(used, slice.Shard)
		}
		for n := (len(left) + SliceSize - 1) / SliceSize; n > 0; n-- {
			shard := load.shardForSlice(used, load.cellsFor(site.region))
			used = append(used, shard)
			fill(uint32(len(s.slices)+len(c.Slices)), shard, len(left)/n)
			c.Slices = append(c.Slices, SlicePlan{site.name, shard, site.region})
		}
	}
	if len(later) > 0 {
		s.placeTerms(c, later)
	}
	s.number(c)
}

func (s *Snapshot) hasOtherTerm(m *Machine) bool {
	return slices.ContainsFunc(s.Terms(m.Name), func(other *Machine) bool { return other.Term() != m.Term() })
}

// placeTerms puts those of a change's machines that have some indexes on the shard of their other
// terms. A write over a seam, and a question about both sides of it, then go to one replica.
func (s *Snapshot) placeTerms(c *Change, indexes []int) {
	added := map[uint32]int{}       // machines, by slice
	fresh := map[SlicePlan]uint32{} // the last slice that the change adds there
	for i, m := range c.Machines {
		_, unplaced := slices.BinarySearch(indexes, i)
		added[m.Slice] += one(m.ID == 0 && !unplaced)
	}
	for i, plan := range c.Slices {
		fresh[SlicePlan{Site: plan.Site, Shard: plan.Shard}] = uint32(len(s.slices) + i)
	}
	room := func(plan SlicePlan) uint32 {
		for _, slice := range s.SiteSlices(plan.Site) {
			if slice.Shard == plan.Shard && len(slice.Machines)+added[slice.ID] < SliceSize {
				return slice.ID
			}
		}
		if id, ok := fresh[plan]; !ok || added[id] == SliceSize {
			fresh[plan], c.Slices = uint32(len(s.slices)+len(c.Slices)), append(c.Slices, plan)
		}
		return fresh[plan]
	}
	for _, i := range indexes {
		m := c.Machines[i]
		other := s.Machine(m.Name)
		if other == nil {
			other = c.Machines[i-1]
		}
		m.Slice, m.Shard = room(SlicePlan{Site: m.Site, Shard: other.Shard}), other.Shard
		added[m.Slice]++
	}
}

// loads counts the machines on each shard and node.
type loads struct {
	cluster       *Cluster
	regions       map[string][]int // the cells that hold each
	shards, nodes []int
	seats         []int           // by node
	holders       [][Replicas]int // by shard
}

func (s *Snapshot) loads() *loads {
	l := &loads{
		cluster: s.Cluster, regions: map[string][]int{}, shards: make([]int, len(s.Shards)), nodes: make([]int, len(s.Nodes)),
		seats: make([]int, len(s.Nodes)), holders: make([][Replicas]int, len(s.Shards)),
	}
	for i := range s.Shards {
		for j, seat := range s.Shards[i].Seats {
			l.holders[i][j], _ = s.nodeIndex(seat.Node)
			l.seats[l.holders[i][j]]++
		}
	}
	for _, slice := range s.slices {
		l.add(slice.Shard, slice.Region, len(slice.Machines))
	}
	return l
}

func (l *loads) add(shard int, region string, machines int) {
	if cell := l.cluster.Shards[shard].Cell; region != "" && !slices.Contains(l.regions[region], cell) {
		l.regions[region] = append(l.regions[region], cell)
	}
	l.shards[shard] += machines
	for _, node := range l.holders[shard] {
		l.nodes[node] += machines
	}
}

// shardForSlice returns a lightly loaded shard on lightly loaded nodes, away from the shards that
// hold the site already. A node's load counts by the seat, since moves even out the seats. If cells
// is not nil, the shard is in one of those.
func (l *loads) shardForSlice(used, cells []int) int {
	held := map[int]int{}
	for _, shard := range used {
		held[shard]++
	}
	if i := slices.IndexFunc(used, func(shard int) bool { return held[shard] < slicesTogether }); i >= 0 {
		return used[i]
	}
	cost, onNode := slices.Clone(l.shards), make([]int, len(l.nodes))
	for _, shard := range used {
		cost[shard] += sameShardCost
		for _, node := range l.holders[shard] {
			onNode[node] += sameNodeCost
		}
	}
	for i, holders := range l.holders {
		for _, node := range holders {
			cost[i] += onNode[node] + l.nodes[node]*shardsPerFounder/l.seats[node]
		}
		if cells != nil && !slices.Contains(cells, l.cluster.Shards[i].Cell) {
			cost[i] = math.MaxInt
		}
	}
	return slices.Index(cost, slices.Min(cost))
}
