package query

import (
	"fmt"
	"slices"
	"testing"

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
