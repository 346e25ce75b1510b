package query

import (
	"cmp"
	"math/bits"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/internal/query/subanswer"
)

// machineOrder knows each machine's place in the order of names, so that putting an answer's
// reports in order compares no strings. New machines are merged in as large answers meet them, and
// so are those that have been renamed or renumbered. The zero value is ready.
type machineOrder struct {
	known atomic.Pointer[ranking]

	mu sync.Mutex // held while learning
}

// ranking has machines in the order of names, and their places there, by ID and from 1. It never changes.
type ranking struct {
	sorted []namedMachine
	places []uint32
	// openings has the JSON with which each machine's reports begin, side by side. That of a place ends at its index in ends.
	openings string
	ends     []openingEnd
	// naming is that of the catalogs for which it holds.
	naming uint64
}

// openingEnd repeats the machine of an opening, so that reports in order need no look at the places.
type openingEnd struct{ id, at uint32 }

type namedMachine struct {
	name string
	term int32 // as reports give it
	id   uint32
}

func named(m *catalog.Machine) namedMachine {
	return namedMachine{name: m.Name, term: int32(m.ReportedTerm()), id: m.ID}
}

func compareNames(a, b namedMachine) int {
	return cmp.Or(strings.Compare(a.name, b.name), cmp.Compare(a.term, b.term))
}

// place returns 0 for a machine that has none.
func (r *ranking) place(id uint32) uint32 {
	if int(id) >= len(r.places) {
		return 0
	}
	return r.places[id]
}

func (o *machineOrder) ranking(snapshot *inventory.Snapshot) *ranking {
	if r := o.known.Load(); r != nil && r.naming == snapshot.Naming() {
		return r
	}
	return new(ranking)
}

// directory names the machines of a snapshot for [render.Answer].
type directory struct {
	*inventory.Snapshot
	known *ranking
}

func (o *machineOrder) directory(snapshot *inventory.Snapshot) *directory {
	return &directory{snapshot, o.ranking(snapshot)}
}

func (d *directory) Name(id uint32) (name string, term int) {
	if place := d.known.place(id); place > 0 {
		m := &d.known.sorted[place-1]
		return m.name, int(m.term)
	}
	m := d.MachineByID(id)
	return m.Name, m.ReportedTerm()
}

func (d *directory) Openings(texts []string, of []subanswer.Report) {
	known, place := d.known, uint32(0)
	for i, r := range of {
		place++
		if int(place) >= len(known.ends) || known.ends[place].id != r.Machine {
			place = known.place(r.Machine)
		}
		if place > 0 {
			texts[i] = known.opening(place)
		}
	}
}

func (r *ranking) opening(place uint32) string {
	return r.openings[r.ends[place-1].at:r.ends[place].at]
}

// byName appends items to sorted, in the order of their machines' names and terms. No two may have
// the same term of a machine.
func byName[T any](sorted []T, o *machineOrder, snapshot *inventory.Snapshot, items []T, machine func(*T) uint32) []T {
	sorted = slices.Grow(sorted, len(items))
	if all, ok := byPlace(sorted, o.ranking(snapshot), items, machine); ok {
		return all
	}
	if len(items) < snapshot.MachineCount()/32 { // cheaper than a pass over every machine
		return byComparison(sorted, snapshot, items, machine)
	}
	sorted, _ = byPlace(sorted, o.learn(snapshot), items, machine)
	return sorted
}

var (
	slotLists buffers.Of[uint32]
	placeSets buffers.Of[uint64]
)

// byPlace is byName, unless some machine has no place.
func byPlace[T any](sorted []T, known *ranking, items []T, machine func(*T) uint32) (_ []T, ok bool) {
	places := len(known.sorted) + 1
	// A bit tells that a place is taken, and then its slot has the item's index.
	slots, taken := slotLists.Get(places)[:places], placeSets.Get(places/64 + 1)[:places/64+1]
	defer slotLists.Put(slots)
	defer placeSets.Put(taken)
	clear(taken)
	if len(items) > places/8 { // in order they come from memory many times as quickly
		vector.Prefetch(known.places)
		vector.Prefetch(slots)
	}
	for i := range items {
		place := known.place(machine(&items[i]))
		slots[place] = uint32(i)
		taken[place/64] |= 1 << (place % 64)
	}
	for i, word := range taken {
		for ; word != 0; word &= word - 1 {
			sorted = append(sorted, items[slots[64*i+bits.TrailingZeros64(word)]])
		}
	}
	return sorted, taken[0]&1 == 0
}

// byComparison is byName for machines that have no places.
func byComparison[T any](sorted []T, snapshot *inventory.Snapshot, items []T, machine func(*T) uint32) []T {
	names := make([]namedMachine, len(items))
	for i := range items {
		names[i] = named(snapshot.MachineByID(machine(&items[i])))
		names[i].id = uint32(i)
	}
	slices.SortFunc(names, compareNames)
	for _, m := range names {
		sorted = append(sorted, items[m.id])
	}
	return sorted
}

// learn adds the machines of a snapshot, and returns the new ranking.
func (o *machineOrder) learn(snapshot *inventory.Snapshot) *ranking {
	o.mu.Lock()
	defer o.mu.Unlock()
	old := cmp.Or(o.known.Load(), new(ranking))
	// With the same naming, questions on earlier snapshots may need the machines that have left, unless those are most.
	keepsAll := old.naming == snapshot.Naming() && len(old.sorted) <= 2*snapshot.MachineCount()
	stays := make([]bool, len(old.sorted))
	var added []namedMachine
	for m := range snapshot.Machines() {
		place := old.place(m.ID)
		if place > 0 && (keepsAll || old.sorted[place-1] == named(m)) {
			stays[place-1] = true
		} else {
			added = append(added, named(m))
		}
	}
	rest := make([]namedMachine, 0, len(old.sorted))
	for i, m := range old.sorted {
		if keepsAll || stays[i] {
			rest = append(rest, m)
		}
	}
	slices.SortFunc(added, compareNames)
	packNames(added)
	merged := make([]namedMachine, 0, len(rest)+len(added))
	for _, m := range added {
		n, _ := slices.BinarySearchFunc(rest, m, compareNames)
		merged, rest = append(append(merged, rest[:n]...), m), rest[n:]
	}
	r := &ranking{sorted: append(merged, rest...), naming: snapshot.Naming()}
	var lastID uint32
	for _, m := range r.sorted {
		lastID = max(lastID, m.id)
	}
	r.places, r.ends = make([]uint32, lastID+1), make([]openingEnd, len(r.sorted)+1)
	openings := make([]byte, 0, len(old.openings))
	for i, m := range r.sorted {
		was := old.place(m.id)
		if was > 0 && old.sorted[was-1] == m {
			openings = append(openings, old.opening(was)...)
		} else {
			openings = render.AppendOpening(openings, m.name, int(m.term))
		}
		r.places[m.id], r.ends[i+1] = uint32(i+1), openingEnd{m.id, uint32(len(openings))}
	}
	r.openings = string(openings)
	if known := o.known.Load(); known == nil || known.naming <= r.naming {
		o.known.Store(r)
	}
	return r
}

// packNames puts the names side by side, so that writing reports in order reads memory in order.
func packNames(machines []namedMachine) {
	var all strings.Builder
	for i := range machines {
		all.WriteString(machines[i].name)
	}
	packed := all.String()
	for i := range machines {
		m := &machines[i]
		m.name, packed = packed[:len(m.name)], packed[len(m.name):]
	}
}
