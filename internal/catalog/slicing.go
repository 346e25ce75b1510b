package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
)

// siteInRegion is what the machines of one slice share.
type siteInRegion struct{ name, region string }

// place gives each new machine of a change its id and slice, adding slices as needed. The
// machines are in the order of names and terms.
func (s *Catalog) place(c *Change) {
	load := s.cluster.Loads(s.Placed())
	bySite, weights := map[siteInRegion][]*Machine{}, map[siteInRegion]int{}
	var later []int
	for i, m := range c.Machines {
		switch {
		case m.ID != 0:
		case i > 0 && c.Machines[i-1].Name == m.Name || s.keepsTermOf(m.Name, c):
			later = append(later, i)
		default:
			site := siteInRegion{m.Site, load.Region(m.Label(s.cluster.CellLabel))}
			weight := m.weight()
			bySite[site], weights[site], load.Total = append(bySite[site], m), weights[site]+weight, load.Total+weight
		}
	}
	// Heavy sites go first, so that light ones can level what they leave.
	for _, site := range slices.SortedFunc(maps.Keys(bySite), func(a, b siteInRegion) int {
		return cmp.Or(weights[b]-weights[a], cmp.Compare(a.name, b.name), cmp.Compare(a.region, b.region))
	}) {
		left := bySite[site]
		size, each := len(left), weights[site]/len(left)
		capacity := load.Capacity(each)
		for _, slice := range s.SiteSlices(site.name) {
			size += len(slice.Machines)
		}
		fill := func(slice uint32, shard, n int) {
			for _, m := range left[:n] {
				m.Slice, m.Shard = slice, shard
			}
			load.Add(shard, site.region, weightOf(left[:n]), size)
			left = left[n:]
		}
		existing := slices.DeleteFunc(s.SiteSlices(site.name), func(s *Slice) bool { return s.Region != site.region })
		slices.SortStableFunc(existing, func(a, b *Slice) int { return load.Weight(a.Shard) - load.Weight(b.Shard) })
		var used []int
		for _, slice := range existing {
			fill(slice.ID, slice.Shard, min(len(left), max(capacity-len(slice.Machines), 0)))
			used = append(used, slice.Shard)
		}
		for n := (len(left) + capacity - 1) / capacity; n > 0; n-- {
			shard := load.ShardForSlice(used, site.region, size, each)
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

// keepsTermOf tells whether a name has a term that a change does not drop.
func (s *Catalog) keepsTermOf(name string, c *Change) bool {
	return slices.ContainsFunc(s.Terms(name), func(m *Machine) bool { return !slices.Contains(c.Dropped, m.ID) })
}

// placeTerms puts those of a change's machines that have some indexes on the shard of their other
// terms. A write over a seam, and a question about both sides of it, then go to one replica.
func (s *Catalog) placeTerms(c *Change, indexes []int) {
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

// Placed returns what the placement needs to know of each slice.
func (s *Catalog) Placed() []placement.Slice {
	placed := make([]placement.Slice, len(s.slices))
	for i, slice := range s.slices {
		slice.weightOnce.Do(func() { slice.weight = weightOf(slice.Machines) })
		placed[i] = placement.Slice{Site: slice.Site, Region: slice.Region, Shard: slice.Shard, Machines: len(slice.Machines), Weight: slice.weight}
	}
	return placed
}
