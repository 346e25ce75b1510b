package query

import (
	"cmp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// machineOrder knows each machine's place in the order of names, so that putting an answer's
// reports in order compares no strings. A machine's name never changes, so new machines are merged
// in as large answers meet them. The zero value is ready.
type machineOrder struct {
	known atomic.Pointer[ranking]

	mu     sync.Mutex // held while learning
	sorted []namedMachine
	places []uint32
}

// ranking has the places of so many machines, by ID and from 1. It never changes.
type ranking struct {
	places []uint32
	count  int
}

type namedMachine struct {
	name string
	term int
	id   uint32
}

func named(m *inventory.Machine) namedMachine { return namedMachine{m.Name, m.Term(), m.ID} }

func compareNames(a, b namedMachine) int {
	return cmp.Or(strings.Compare(a.name, b.name), a.term-b.term)
}

func hasPlace(places []uint32, id uint32) bool { return int(id) < len(places) && places[id] != 0 }

// byName returns pointers to items, in the order of their machines' names and terms. No two may have
// the same term of a machine.
func byName[T any](o *machineOrder, snapshot *inventory.Snapshot, items []T, machine func(*T) uint32) []*T {
	var known ranking
	if r := o.known.Load(); r != nil {
		known = *r
	}
	placed := true
	for i := 0; i < len(items) && placed; i++ {
		placed = hasPlace(known.places, machine(&items[i]))
	}
	sorted := make([]*T, 0, len(items))
	compare := func(a, b *T) int { return cmp.Compare(known.places[machine(a)], known.places[machine(b)]) }
	switch {
	case placed:
	case len(items) < snapshot.MachineCount()/32: // cheaper than a pass over every machine
		compare = func(a, b *T) int {
			return compareNames(named(snapshot.MachineByID(machine(a))), named(snapshot.MachineByID(machine(b))))
		}
	default:
		known, placed = o.learn(snapshot), true
	}
	if !placed || len(items) < known.count/32 {
		for i := range items {
			sorted = append(sorted, &items[i])
		}
		slices.SortFunc(sorted, compare)
		return sorted
	}
	slots := make([]int32, known.count+1) // an item's index plus one
	for i := range items {
		slots[known.places[machine(&items[i])]] = int32(i + 1)
	}
	for _, slot := range slots {
		if slot > 0 {
			sorted = append(sorted, &items[slot-1])
		}
	}
	return sorted
}

// learn adds the machines of a snapshot, and returns the new ranking.
func (o *machineOrder) learn(snapshot *inventory.Snapshot) ranking {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.sorted) > 2*snapshot.MachineCount() {
		o.sorted, o.places = nil, nil // most have left the inventory
	}
	var added []namedMachine
	size := len(o.places)
	for m := range snapshot.Machines() {
		if !hasPlace(o.places, m.ID) {
			added = append(added, named(m))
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
	r := ranking{o.places, len(o.sorted)}
	o.known.Store(&r)
	return r
}
