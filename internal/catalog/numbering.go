package catalog

import (
	"cmp"
	"maps"
	"slices"
)

// A shard stores its sources in the order of their machines' ids, 64 to a page, and a question reads whole
// pages. So a slice takes ids in blocks, and its machines are neighbours even if they arrive one by one
// among those of other sites. See journal/machine-ids.md.
const (
	// pageOfMachines that arrive together fill a page by themselves, and leave no ids spare.
	pageOfMachines = 64
	// Only the first wholeBlockSlices take room for a whole slice at once. Later ones double, so tables
	// that are indexed by id never have room for more than a million spare ids and one for each machine.
	wholeBlockSlices = 4096
)

// SpareIDs is the rest of a slice's block: Count ids, from First on, that no machine has ever had.
type SpareIDs struct{ Slice, First, Count uint32 }

// spareList has an entry for each slice with spare ids, in the order of slices.
type spareList []SpareIDs

func (l spareList) find(slice uint32) (int, bool) {
	return slices.BinarySearchFunc(l, slice, func(s SpareIDs, slice uint32) int { return cmp.Compare(s.Slice, slice) })
}

func (l spareList) has(id uint32) bool {
	return slices.ContainsFunc(l, func(s SpareIDs) bool { return id >= s.First && id-s.First < s.Count })
}

// with returns a list in which some slices' entries are replaced.
func (l spareList) with(changed []SpareIDs) spareList {
	if len(changed) == 0 {
		return l
	}
	l = slices.Clone(l)
	for _, s := range changed {
		if i, found := l.find(s.Slice); found {
			l[i] = s
		} else {
			l = slices.Insert(l, i, s)
		}
	}
	return slices.DeleteFunc(l, func(s SpareIDs) bool { return s.Count == 0 })
}

// hasGiven tells whether a machine has, or once had, some id.
func (s *Catalog) hasGiven(id uint32) bool { return id <= s.lastMachine && !s.spare.has(id) }

// number gives ids to the machines of a change that have a slice and no id.
func (s *Catalog) number(c *Change) {
	bySlice := map[uint32][]*Machine{}
	for _, m := range c.Machines {
		if m.ID == 0 {
			bySlice[m.Slice] = append(bySlice[m.Slice], m)
		}
	}
	for _, slice := range slices.Sorted(maps.Keys(bySlice)) {
		spare := SpareIDs{Slice: slice}
		at, had := s.spare.find(slice)
		if had {
			spare = s.spare[at]
		}
		for i, m := range bySlice[slice] {
			if spare.Count == 0 {
				spare.First, spare.Count = c.LastMachine+1, uint32(s.blockSize(slice, len(bySlice[slice])-i))
				c.LastMachine += spare.Count
			}
			m.ID = spare.First
			spare.First, spare.Count = spare.First+1, spare.Count-1
		}
		if had || spare.Count > 0 {
			c.Spare = append(c.Spare, spare)
		}
	}
}

// blockSize returns how many ids a slice takes when it has none left for some machines.
func (s *Catalog) blockSize(slice uint32, machines int) int {
	switch {
	case machines >= pageOfMachines:
		return machines
	case slice < wholeBlockSlices:
		return SliceSize
	case int(slice) < len(s.slices):
		return max(machines, len(s.slices[slice].Machines))
	}
	return machines
}
