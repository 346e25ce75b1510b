package inventory

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/wire"
)

// inCells founds a cluster with the cell label "grid" and nodes in three zones.
func inCells(nodes int) *Snapshot {
	return Empty().Apply(FoundInCells("test", founded(threeZones(nodes)...).Nodes, NoHorizon, "grid"))
}

func threeZones(nodes int) []string { return slices.Repeat([]string{"a", "b", "c"}, nodes)[:nodes] }

func worldOf(t *testing.T, s *Snapshot) *world {
	w := newWorld(t, 1, "", "", "")
	w.cluster = s.Cluster
	return w
}

// withGrid declares machines at some sites, whose names all grids share. An empty grid gives them no label.
func withGrid(t *testing.T, s *Snapshot, grid string, sites, each int) *Snapshot {
	t.Helper()
	var d wire.Declaration
	for i := range sites * each {
		m := wire.Machine{
			Name: fmt.Sprint("m", s.MachineCount()+i), Site: fmt.Sprint("site", i%sites),
			Streams: map[string]wire.Stream{"load": {Period: wire.Minute}},
		}
		if grid != "" {
			m.Labels = map[string]string{"grid": grid}
		}
		d.Machines = append(d.Machines, m)
	}
	draft := s.Draft(0)
	if err := draft.Declare(&d); err != nil {
		t.Fatal(err)
	}
	return s.Apply(draft.Change())
}

// gridByCell counts a grid's machines in each cell.
func gridByCell(s *Snapshot, grid string) map[int]int {
	counts := map[int]int{}
	for m := range s.Machines() {
		if m.Label("grid") == grid {
			counts[s.Shards[m.Shard].Cell]++
		}
	}
	return counts
}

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
		if w.wantShardsInTheirCells(); len(s.Cells()) != want || w.step() {
			t.Errorf("%d nodes make the cells %+v, want %d and no moves", nodes, s.Cells(), want)
		}
	}
	if cells := founded(threeZones(24)...).Cells(); cells != nil {
		t.Errorf("without a label there are the cells %+v", cells)
	}
}

func TestEachRegionStaysInACellOfItsOwn(t *testing.T) {
	s, grids := inCells(18), []string{"north", "south", "west"}
	for _, each := range []int{1, 300} {
		for _, grid := range grids {
			s = withGrid(t, s, grid, 5, each)
		}
		s = Empty().Apply(reread(t, s.Whole().Encode()))
	}
	s = withGrid(t, s, "", 90, 30)
	for i, cell := range s.Cells() {
		if got := gridByCell(s, grids[i]); got[cell.ID] != 1505 || !slices.Equal(cell.Regions, grids[i:i+1]) {
			t.Errorf("%s lies in %v, and cell %d lists %v", grids[i], got, cell.ID, cell.Regions)
		}
	}
	if got := gridByCell(s, ""); len(got) != 3 {
		t.Errorf("machines without the label lie in %v, want all cells", got)
	}
}

func TestSelectingByTheCellLabelFindsMachinesWhereverTheyLie(t *testing.T) {
	s := withGrid(t, withGrid(t, inCells(12), "north", 3, 2), "", 2, 2)
	count := func(text string) int {
		matchers, err := ParseMatchers(text)
		if err != nil {
			t.Fatal(err)
		}
		return len(s.SelectMachines(matchers))
	}
	before := count(`{grid="north"}`)
	relabelled, change := *s.Machine("m0"), s.Next()
	relabelled.Labels, change.Machines = []Label{{Name: "grid", Value: "south"}}, []*Machine{&relabelled}
	s = s.Apply(change)
	got := []int{before, count(`{grid="north"}`), count(`{grid="south"}`), count(`{grid=""}`),
		count(`{grid=~"south|"}`)}
	if want := []int{6, 5, 1, 4, 5}; !slices.Equal(got, want) {
		t.Errorf("the selections have %v machines, want %v", got, want)
	}
}

func TestValuesPastTheLimitOfRegionsShareSlices(t *testing.T) {
	l := inCells(12).loads()
	for i := range maxRegions + 1 {
		value := fmt.Sprint(i)
		got := l.regionOf(&Machine{Labels: []Label{{Name: "grid", Value: value}}})
		if (got == value) != (i < maxRegions) {
			t.Fatalf("value %d has the region %q", i, got)
		}
	}
}

func TestARegionSpreadsOverCellsAndComesBack(t *testing.T) {
	s := withGrid(t, withGrid(t, inCells(18), "hot", 36, 10), "cold", 36, 20)
	for _, want := range []map[int]int{{1: 180, 3: 180}, {1: 120, 2: 120, 3: 120}, {1: 360}} {
		change, err := s.SpreadRegion("hot", len(want))
		if err != nil {
			t.Fatal(err)
		}
		s = s.Apply(change)
		w := worldOf(t, s)
		w.settle()
		w.wantShardsInTheirCells()
		s.Cluster = w.cluster
		if got := gridByCell(s, "hot"); !maps.Equal(got, want) || len(gridByCell(s, "cold")) != 1 {
			t.Fatalf("hot lies in %v, want %v; cold in %v", got, want, gridByCell(s, "cold"))
		}
		if again, err := s.SpreadRegion("hot", len(want)); again != nil || err != nil {
			t.Errorf("asking again gives %v, %v", again, err)
		}
		if got := gridByCell(withGrid(t, s, "hot", 200, 5), "hot"); len(got) != len(want) {
			t.Errorf("with new machines, hot lies in %v", got)
		}
	}
	for region, cells := range map[string]int{"hot": 4, "cold": 0, "none": 1, "": 1} {
		if _, err := s.SpreadRegion(region, cells); err == nil {
			t.Errorf("%q was given %d cells", region, cells)
		}
	}
	if _, err := withGrid(t, founded("", "", ""), "hot", 1, 1).SpreadRegion("hot", 1); err == nil {
		t.Error("a cluster without cells spread a region")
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
