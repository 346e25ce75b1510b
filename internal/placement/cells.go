package placement

import (
	"cmp"
	"maps"
	"net/http"
	"slices"

	"github.com/lacuna-archive/lacuna/wire"
)

// A cluster that is founded with a cell label is divided into cells: groups of nodes with shards of their
// own. The machines that share a value of that label are a region, and go to one cell, so that a question
// about them involves a few nodes however large the cluster is. Cells decide only where things are put. No
// question or write relies on them, so a machine that lies outside its region's cell costs only time.

const (
	// cellSize is the fewest founders of a cell. With two nodes in each of three zones, a dead one can be replaced.
	cellSize = 6
	// maxRegions bounds the slices that a label with ever new values can cause. Further values get no cell.
	maxRegions = 1000
)

// cellCount returns the number of cells, which are numbered from 1. It is fixed at formation.
func (c *Cluster) cellCount() (n int) {
	for _, node := range c.Nodes {
		n = max(n, node.Cell)
	}
	for i := range c.Shards {
		n = max(n, c.Shards[i].Cell)
	}
	return n
}

// cellMembers returns the nodes of each cell, but for those that are leaving.
func (c *Cluster) cellMembers() map[int][]Node {
	members := map[int][]Node{}
	for cell := range c.cellCount() {
		members[cell+1] = nil
	}
	for _, n := range c.Nodes {
		if n.Cell != 0 && n.State != Leaving {
			members[n.Cell] = append(members[n.Cell], n)
		}
	}
	return members
}

// cellForNewcomer returns the cell that a new node enters, or 0 if there are none: that with the fewest nodes
// of its zone, so that zones stay level within a cell, and of those the smallest.
func (c *Cluster) cellForNewcomer(n Node) int {
	members := c.cellMembers()
	if len(members) == 0 {
		return 0
	}
	return slices.MinFunc(slices.Sorted(maps.Keys(members)), func(a, b int) int {
		inZone := zoneSizes(members[a])[n.domain()] - zoneSizes(members[b])[n.domain()]
		return cmp.Or(inZone, len(members[a])-len(members[b]))
	})
}

// refillCells gives a cell that has fallen below cellSize a node from one that has it to spare. That happens
// when a node is added first, and the one that it replaces is removed from another cell afterwards.
func (m *mover) refillCells() {
	members := m.cellMembers()
	for _, cell := range slices.Sorted(maps.Keys(members)) {
		have, best, bestMerit := len(members[cell]), -1, []int(nil)
		if have >= cellSize {
			continue
		}
		for i, n := range m.Nodes {
			from := members[n.Cell]
			if len(from) <= min(cellSize, have+1) || !m.up(n.Name) || m.evicts(n.Name) {
				continue
			}
			merit := []int{zoneSizes(from)[n.domain()] - zoneSizes(members[cell])[n.domain()], len(from)}
			if best < 0 || slices.Compare(merit, bestMerit) > 0 {
				best, bestMerit = i, merit
			}
		}
		if best >= 0 {
			m.Nodes[best].Cell = cell
			return
		}
	}
}

// Region returns the region of a new machine with some value of the cell label, or "" if it may go to any cell.
func (l *Loads) Region(region string) string {
	if _, known := l.regions[region]; !known && region != "" {
		if len(l.regions) >= maxRegions {
			return ""
		}
		l.regions[region] = nil
	}
	return region
}

// cellsFor returns the cells in which a region's next slice may lie, or nil for any. Those are the cells that
// hold it already. A new region gets the one with the fewest machines for each node.
func (l *Loads) cellsFor(region string) []int {
	if region == "" || len(l.regions[region]) > 0 {
		return l.regions[region]
	}
	machines, members := map[int]int{}, l.cluster.cellMembers()
	for shard, n := range l.shards {
		machines[l.cluster.Shards[shard].Cell] += n
	}
	return []int{slices.MinFunc(slices.Sorted(maps.Keys(machines)), func(a, b int) int {
		return machines[a]*len(members[b]) - machines[b]*len(members[a])
	})}
}

// Spread returns the cluster that has dealt a region's shards over so many cells, or nil if it lies on that many.
// Rebalance then moves their replicas. Whatever else those shards hold goes with them.
func (c *Cluster) Spread(held []Slice, region string, cells int) (*Cluster, error) {
	if c.CellLabel == "" {
		return nil, conflictf("this cluster has no cells, since it was founded without --cell-label")
	}
	ours, others := map[int]int{}, map[int]int{} // machines: the region's by shard, and all others by cell
	holds := map[int]bool{}
	for _, slice := range held {
		if cell := c.Shards[slice.Shard].Cell; slice.Region == region && region != "" {
			ours[slice.Shard], holds[cell] = ours[slice.Shard]+slice.Machines, true
		} else {
			others[cell] += slice.Machines
		}
	}
	switch most := min(c.cellCount(), len(ours)); {
	case len(ours) == 0:
		return nil, wire.Errorf(http.StatusNotFound, wire.CodeNotFound,
			"no machine was placed by %s=%.100q; lacuna status lists the regions", c.CellLabel, region)
	case cells < 1 || cells > most:
		return nil, wire.Invalidf("%.100q has %d shards and the cluster %d cells, so give it from 1 to %d, not %d",
			region, len(ours), c.cellCount(), most, cells)
	case cells == len(holds):
		return nil, nil
	}
	chosen := slices.SortedFunc(maps.Keys(c.cellMembers()), func(a, b int) int {
		return cmp.Or(one(holds[b])-one(holds[a]), others[a]-others[b], a-b)
	})[:cells]
	next, dealt := c.Clone(), map[int]int{}
	largestFirst := func(a, b int) int { return cmp.Or(ours[b]-ours[a], a-b) }
	for _, id := range slices.SortedFunc(maps.Keys(ours), largestFirst) {
		shard := &next.Shards[id]
		shard.Cell = slices.MinFunc(chosen, func(a, b int) int {
			return cmp.Or(dealt[a]-dealt[b], one(b == shard.Cell)-one(a == shard.Cell))
		})
		dealt[shard.Cell] += max(1, ours[id])
	}
	return next, nil
}

// DescribeCells says which of some slices each cell holds, or returns nil if there are none.
func (c *Cluster) DescribeCells(held []Slice) []wire.NodeCell {
	var cells []wire.NodeCell
	for i := range c.cellCount() {
		cells = append(cells, wire.NodeCell{ID: i + 1, Nodes: []string{}, Regions: []string{}})
	}
	if cells == nil {
		return nil
	}
	for _, n := range c.Nodes {
		cells[n.Cell-1].Nodes = append(cells[n.Cell-1].Nodes, n.Name)
	}
	for _, shard := range c.Shards {
		cells[shard.Cell-1].Shards++
	}
	for _, slice := range held {
		cell := &cells[c.Shards[slice.Shard].Cell-1]
		cell.Machines += slice.Machines
		if i, listed := slices.BinarySearch(cell.Regions, slice.Region); !listed && slice.Region != "" && slice.Machines > 0 {
			cell.Regions = slices.Insert(cell.Regions, i, slice.Region)
		}
	}
	return cells
}
