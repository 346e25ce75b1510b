package catalog

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// arrive declares machines of some sites in a random order, some at a time.
func arrive(t *testing.T, s *Catalog, sites, perSite, batch int) *Catalog {
	t.Helper()
	known := s.MachineCount()
	for numbers := range slices.Chunk(rand.New(rand.NewPCG(1, 1)).Perm(sites*perSite), batch) {
		var d wire.Declaration
		for _, n := range numbers {
			d.Machines = append(d.Machines, wire.Machine{
				Name: fmt.Sprint("m", known+n), Site: fmt.Sprint("site", n/perSite),
				Streams: map[string]wire.Stream{"jobs": {Period: 30_000}},
			})
		}
		draft := s.Draft(now)
		if err := draft.Declare(&d); err != nil {
			t.Fatal(err)
		}
		s = s.Apply(draft.Change())
	}
	return s
}

// pagesPerSlice returns how many of its shard's pages the average slice lies on.
func pagesPerSlice(s *Catalog) float64 {
	touched := map[[2]int]bool{} // slice and page
	for _, shard := range s.ShardSlices() {
		var all []*Machine
		for _, slice := range shard {
			all = append(all, slice.Machines...)
		}
		slices.SortFunc(all, func(a, b *Machine) int { return int(a.ID) - int(b.ID) })
		for i, m := range all {
			touched[[2]int{int(m.Slice), i / pageOfMachines}] = true
		}
	}
	return float64(len(touched)) / float64(len(s.Slices()))
}

func TestASliceLiesOnFewPagesHoweverItsMachinesArrive(t *testing.T) {
	const sites, perSite = 300, 133
	for _, batch := range []int{30, sites * perSite} {
		s := arrive(t, founded("a", "b", "c"), sites, perSite, batch)
		pages := pagesPerSlice(s)
		t.Logf("%d at a time: %.2f pages a slice on %d shards, and %d ids", batch, pages, len(s.cluster.Shards), s.lastMachine)
		if pages > 3.1 { // what 133 neighbours need if they begin anywhere in a page
			t.Errorf("declared %d at a time, a slice lies on %.1f pages", batch, pages)
		}
	}
}

func TestManyTinySitesLeaveFewIDsSpare(t *testing.T) {
	s := arrive(t, founded("a", "b", "c"), MaxSites, 3, MaxSites/2)
	if most := wholeBlockSlices*SliceSize + 2*s.MachineCount(); int(s.lastMachine) > most {
		t.Errorf("%d machines have taken %d ids", s.MachineCount(), s.lastMachine)
	}
}

func TestNoIDIsGivenTwice(t *testing.T) {
	s, owners := founded("a", "b", "c"), map[uint32]string{}
	for round := range 12 {
		s = arrive(t, s, 3, 45, 1+17*round)
		reset := s.Machine("m0").ID
		change, err := s.Reset("m0", now, map[model.SourceID]Extent{model.NewSourceID(1, reset): {Ahead: true}}, Author{})
		if err != nil {
			t.Fatal(err)
		}
		if s = s.Apply(change); owners[s.Machine("m0").ID] != "" || !s.hasGiven(reset) {
			t.Fatalf("a reset has turned id %d into %d", reset, s.Machine("m0").ID)
		}
		switch whole := s.Whole(); round % 3 {
		case 1:
			whole.Spare = nil // as in a record of format 1
			fallthrough
		case 2:
			s = Empty().In(s.cluster).Apply(whole)
		}
		for m := range s.Machines() {
			if owner := owners[m.ID]; owner != "" && owner != m.Name || s.MachineByID(m.ID) != m {
				t.Fatalf("%s has id %d, which was %q's", m.Name, m.ID, owner)
			}
			owners[m.ID] = m.Name
		}
	}
	if s.MachineCount() != 12*3*45 {
		t.Errorf("%d machines are left", s.MachineCount())
	}
}

// A node whose inventory is behind may hold readings of a machine that it does not know yet.
func TestASpareIDIsNotTakenForAnExpiredMachine(t *testing.T) {
	behind := arrive(t, founded("a", "b", "c"), 2, 1, 1)
	id := arrive(t, behind, 1, 1, 1).Machine("m2").ID
	if id > behind.lastMachine || behind.Covers(model.NewSourceID(1, id), 0, 1) {
		t.Errorf("id %d should be spare, and its readings not yet covered", id)
	}
}
