package inventory

import (
	"cmp"
	"maps"
	"slices"
	"strings"
)

// What it costs, counted in machines, to put a site's slice beside another of the same site.
const (
	sameShardCost = 4 * SliceSize
	sameNodeCost  = SliceSize / 8
)

// place gives each new machine of a change its id and slice, adding slices as needed.
func (s *Snapshot) place(c *Change) {
	bySite := map[string][]*Machine{}
	for _, m := range c.Machines {
		if m.ID == 0 {
			bySite[m.Site] = append(bySite[m.Site], m)
		}
	}
	load := make([]int, len(s.Shards))
	for _, slice := range s.slices {
		load[slice.Shard] += len(slice.Machines)
	}
	// Large sites go first, so that small ones can level what they leave.
	for _, site := range slices.SortedFunc(maps.Keys(bySite), func(a, b string) int {
		return cmp.Or(len(bySite[b])-len(bySite[a]), strings.Compare(a, b))
	}) {
		left := bySite[site]
		fill := func(slice uint32, shard, n int) {
			for _, m := range left[:n] {
				c.LastMachine++
				m.ID, m.Slice, m.Shard = c.LastMachine, slice, shard
			}
			left = left[n:]
			load[shard] += n
		}
		existing := s.SiteSlices(site)
		slices.SortStableFunc(existing, func(a, b *Slice) int { return load[a.Shard] - load[b.Shard] })
		var used []int
		for _, slice := range existing {
			fill(slice.ID, slice.Shard, min(len(left), SliceSize-len(slice.Machines)))
			used = append(used, slice.Shard)
		}
		for n := (len(left) + SliceSize - 1) / SliceSize; n > 0; n-- {
			shard := s.shardForSlice(load, used)
			used = append(used, shard)
			fill(uint32(len(s.slices)+len(c.Slices)), shard, len(left)/n)
			c.Slices = append(c.Slices, SlicePlan{site, shard})
		}
	}
}

// shardForSlice returns a lightly loaded shard, away from those that hold the site already.
func (c *Cluster) shardForSlice(load, used []int) int {
	cost := slices.Clone(load)
	onNode := map[string]int{}
	for _, shard := range used {
		cost[shard] += sameShardCost
		for _, seat := range c.Shards[shard].Seats {
			onNode[seat.Node] += sameNodeCost
		}
	}
	for i := range c.Shards {
		for _, seat := range c.Shards[i].Seats {
			cost[i] += onNode[seat.Node]
		}
	}
	return slices.Index(cost, slices.Min(cost))
}
