package placement

import (
	"fmt"
	"slices"
	"testing"
)

func threeZones(nodes int) []string { return slices.Repeat([]string{"a", "b", "c"}, nodes)[:nodes] }

func (w *world) wantShardsInTheirCells() {
	w.t.Helper()
	for _, s := range w.cluster.Shards {
		for _, name := range s.Holders() {
			if n, _ := w.cluster.Node(name); n.Cell != s.Cell || w.down[name] {
				w.t.Fatalf("%+v is held by %+v", s, n)
			}
		}
	}
	w.wantThreeZones()
}

func TestFoundersAreDealtIntoCellsThatNeedNoMoves(t *testing.T) {
	for nodes, want := range map[int]int{3: 1, 11: 1, 12: 2, 21: 3, 27: 4, 96: 16} {
		s := inCells(nodes)
		w := worldOf(t, s)
		if w.wantShardsInTheirCells(); len(s.DescribeCells(nil)) != want || w.step() {
			t.Errorf("%d nodes make the cells %+v, want %d and no moves", nodes, s.DescribeCells(nil), want)
		}
	}
	if cells := founded(threeZones(24)...).DescribeCells(nil); cells != nil {
		t.Errorf("without a label there are the cells %+v", cells)
	}
}

func TestValuesPastTheLimitOfRegionsShareSlices(t *testing.T) {
	l := inCells(12).Loads(nil)
	for i := range maxRegions + 1 {
		value := fmt.Sprint(i)
		got := l.Region(value)
		if (got == value) != (i < maxRegions) {
			t.Fatalf("value %d has the region %q", i, got)
		}
	}
}

func TestCellsOutlastChangesOfMembers(t *testing.T) {
	w := worldOf(t, inCells(12))
	first, second := w.cluster.cellMembers()[1], w.cluster.cellMembers()[2]
	w.down[second[0].Name] = true
	w.settle()
	w.wantShardsInTheirCells()

	// The replacement enters the first cell, which then has a node to spare for the second.
	w.join("new", second[0].Zone)
	w.settle()
	w.cluster, _ = w.cluster.SetState(second[0].Name, Leaving)
	w.wantEven(12)
	w.wantShardsInTheirCells()

	// With a cell's whole zone dead, its replicas go to that zone elsewhere, until the nodes return.
	for _, n := range w.cluster.cellMembers()[1] {
		w.down[n.Name] = n.Zone == first[1].Zone
	}
	if seats := w.settle(); len(seats) != 10 {
		t.Errorf("seats %v", seats)
	}
	w.wantThreeZones()
	clear(w.down)
	w.wantEven(12)
	w.wantShardsInTheirCells()
}

// inCells founds a cluster with the cell label "grid" and nodes in three zones.
func inCells(nodes int) *Cluster { return Found("test", founders(threeZones(nodes)...), "grid") }

func worldOf(t *testing.T, c *Cluster) *world {
	w := newWorld(t, 1, "", "", "")
	w.cluster = c
	return w
}

func TestTheReplicasOfARegionThatSpreadsFollowIt(t *testing.T) {
	w := worldOf(t, inCells(18))
	var held []Slice
	for _, s := range w.cluster.Shards {
		if s.Cell == 1 && len(held) < 36 {
			held = append(held, Slice{Site: fmt.Sprint("site", s.ID), Region: "hot", Shard: s.ID, Machines: 10})
		}
	}
	for _, cells := range []int{2, 3, 1} {
		var err error
		if w.cluster, err = w.cluster.Spread(held, "hot", cells); err != nil {
			t.Fatal(err)
		}
		w.settle()
		w.wantShardsInTheirCells()
	}
}
