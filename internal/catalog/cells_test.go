package catalog

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// inCells founds a cluster with the cell label "grid" and nodes in three zones.
func inCells(nodes int) *Catalog {
	return Empty().In(placement.Found("test", founded(threeZones(nodes)...).cluster.Nodes, "grid"))
}

// withGrid declares machines at some sites, whose names all grids share. An empty grid gives them no label.
func withGrid(t *testing.T, s *Catalog, grid string, sites, each int) *Catalog {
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
func gridByCell(s *Catalog, grid string) map[int]int {
	counts := map[int]int{}
	for m := range s.Machines() {
		if m.Label("grid") == grid {
			counts[s.cluster.Shards[m.Shard].Cell]++
		}
	}
	return counts
}

func TestEachRegionStaysInACellOfItsOwn(t *testing.T) {
	s, grids := inCells(18), []string{"north", "south", "west"}
	for _, each := range []int{1, 300} {
		for _, grid := range grids {
			s = withGrid(t, s, grid, 5, each)
		}
		s = Empty().In(s.cluster).Apply(s.Whole())
	}
	s = withGrid(t, s, "", 90, 30)
	for i, cell := range s.cluster.DescribeCells(s.Placed()) {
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

func TestARegionSpreadsOverCellsAndComesBack(t *testing.T) {
	s := withGrid(t, withGrid(t, inCells(18), "hot", 36, 10), "cold", 36, 20)
	for _, want := range []map[int]int{{1: 180, 3: 180}, {1: 120, 2: 120, 3: 120}, {1: 360}} {
		spread, err := s.cluster.Spread(s.Placed(), "hot", len(want))
		if err != nil {
			t.Fatal(err)
		}
		s = s.In(spread)
		if got := gridByCell(s, "hot"); !maps.Equal(got, want) || len(gridByCell(s, "cold")) != 1 {
			t.Fatalf("hot lies in %v, want %v; cold in %v", got, want, gridByCell(s, "cold"))
		}
		if again, err := s.cluster.Spread(s.Placed(), "hot", len(want)); again != nil || err != nil {
			t.Errorf("asking again gives %v, %v", again, err)
		}
		if got := gridByCell(withGrid(t, s, "hot", 200, 5), "hot"); len(got) != len(want) {
			t.Errorf("with new machines, hot lies in %v", got)
		}
	}
	for region, cells := range map[string]int{"hot": 4, "cold": 0, "none": 1, "": 1} {
		if _, err := s.cluster.Spread(s.Placed(), region, cells); err == nil {
			t.Errorf("%q was given %d cells", region, cells)
		}
	}
	s = withGrid(t, founded("", "", ""), "hot", 1, 1)
	if _, err := s.cluster.Spread(s.Placed(), "hot", 1); err == nil {
		t.Error("a cluster without cells spread a region")
	}
}

func threeZones(nodes int) []string { return slices.Repeat([]string{"a", "b", "c"}, nodes)[:nodes] }
