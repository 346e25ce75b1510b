package query

import (
	"cmp"
	"slices"
	"strings"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// machineOrder knows each machine's place in the order of names, so that putting an answer's
// reports in order compares no strings. A machine's name never changes, so new machines are merged
// in as answers meet them. The zero value is ready.
type machineOrder struct {
	mu     sync.Mutex
	sorted []namedMachine
	places []uint32 // by machine ID, from 1; replaced, never changed
}

type namedMachine struct {
	name string
	id   uint32
}

func compareNames(a, b namedMachine) int { return strings.Compare(a.name, b.name) }

func hasPlace(places []uint32, id uint32) bool { return int(id) < len(places) && places[id] != 0 }

// byName returns pointers to items, in the order of their machines' names. No two may have the
// same machine.
func byName[T any](o *machineOrder, snapshot *inventory.Snapshot, items []T, machine func(*T) uint32) []*T {
	o.mu.Lock()
	places, known := o.places, len(o.sorted)
	o.mu.Unlock()
	for i := range items {
		if !hasPlace(places, machine(&items[i])) {
			places, known = o.learn(snapshot)
			break
		}
	}
	sorted := make([]*T, 0, len(items))
	if len(items) < known/32 {
		for i := range items {
			sorted = append(sorted, &items[i])
		}
		slices.SortFunc(sorted, func(a, b *T) int { return cmp.Compare(places[machine(a)], places[machine(b)]) })
		return sorted
	}
	slots := make([]int32, known+1) // an item's index plus one
	for i := range items {
		slots[places[machine(&items[i])]] = int32(i + 1)
	}
	for _, slot := range slots {
		if slot > 0 {
			sorted = append(sorted, &items[slot-1])
		}
	}
	return sorted
}

// learn adds the machines of a snapshot, and returns the places and their number.
func (o *machineOrder) learn(snapshot *inventory.Snapshot) ([]uint32, int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.sorted) > 2*snapshot.MachineCount() {
		o.sorted, o.places = nil, nil // most have left the inventory
	}
	var added []namedMachine
	size := len(o.places)
	for m := range snapshot.Machines() {
		if !hasPlace(o.places, m.ID) {
			added = append(added, namedMachine{m.Name, m.ID})
			size = max(size, int(m.ID)+1)
		}
	}
	slices.SortFunc(added, compareNames)
	merged, rest := make([]namedMachine, 0, len(o.sorted)+len(added)), o.sorted
	for _, m := range added {
		n, _ := slices.BinarySearchFunc(rest, m, compareNames)
		merged, rest = append(append(merged, rest[:n]...), m), rest[n:]
	}
	o.sorted, o.places = append(merged, rest...), make([]uint32, size)
	for i, m := range o.sorted {
		o.places[m.id] = uint32(i + 1)
	}
	return o.places, len(o.sorted)
}
