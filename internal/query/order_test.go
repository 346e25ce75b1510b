package query

import (
	"fmt"
	"reflect"
	"slices"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestOnlyALargeAnswerPaysForRankingNewMachines(t *testing.T) {
	c := newCluster(t, 3)
	var all []wire.Machine
	for i := range 200 {
		all = append(all, machine(fmt.Sprint("m", i*7%200), fmt.Sprint("site", i%3), minute, 0, 1))
	}
	c.declare(all...)
	snapshot := c.nodes[0].Inventory.Current()
	var order machineOrder
	for _, step := range []struct {
		size   int
		ranked bool
	}{{5, false}, {200, true}, {5, true}} {
		var ids []uint32
		for _, m := range all[:step.size] {
			ids = append(ids, snapshot.Machine(m.Name).ID)
		}
		var names []string
		for _, id := range byName(nil, &order, snapshot, ids, func(id *uint32) uint32 { return *id }) {
			names = append(names, snapshot.MachineByID(id).Name)
		}
		if ranked := order.known.Load() != nil; len(names) != step.size || !slices.IsSorted(names) || ranked != step.ranked {
			t.Errorf("%+v: got %v, ranked %v", step, names, ranked)
		}
	}
}

func TestTheOrderOfMachinesFollowsARename(t *testing.T) {
	c := newCluster(t, 3)
	retired := machine("a", "site", minute, 0, 1)
	retired.End = new(*retired.Start + 60_000)
	c.declare(retired, machine("b", "site", minute, 0, 1))
	before := c.nodes[0].Inventory.Current()
	draft := before.Draft(0)
	if err := draft.Declare(&wire.Declaration{Backdate: true, Restore: &wire.Restore{Renamed: map[string]string{"a": "c"}}}); err != nil {
		t.Fatal(err)
	}
	after := before.Apply(before.With(draft.Change()))
	var order machineOrder
	ids := []uint32{before.Machine("a").ID, before.Machine("b").ID}
	for i, snapshot := range []*inventory.Snapshot{before, after, before} {
		var names string
		for _, id := range byName(nil, &order, snapshot, ids, func(id *uint32) uint32 { return *id }) {
			name, _ := order.directory(snapshot).Name(id)
			names += name
		}
		if want := []string{"ab", "bc", "ab"}[i]; names != want {
			t.Errorf("question %d names %s, want %s", i, names, want)
		}
	}
}

func TestARankingThatFollowsRenamesIsThatOfAFreshNode(t *testing.T) {
	c := newCluster(t, 3)
	var all []wire.Machine
	for i := range 20 {
		m := machine(fmt.Sprint("m", i*7%20), "site", minute, 0, 1)
		m.End = new(*m.Start + 60_000)
		all = append(all, m)
	}
	c.declare(all...)
	snapshot := c.nodes[0].Inventory.Current()
	var order machineOrder
	for i, m := range all {
		draft, renamed := snapshot.Draft(0), map[string]string{m.Name: fmt.Sprint("m", i*3, "b")}
		must(t, draft.Declare(&wire.Declaration{Backdate: true, Restore: &wire.Restore{Renamed: renamed}}))
		snapshot = snapshot.Apply(snapshot.With(draft.Change()))
		got, want := order.learn(snapshot), new(machineOrder).learn(snapshot)
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("after %v:\n got %+v\nwant %+v", renamed, got, want)
		}
	}
}
