package ingest

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// successors remembers, by machine id, which machine came next the last time. Producers send their
// machines in the same order at every tick, so that usually saves the look-up of a name, and its
// chain of cache misses. It is only a guess, so ids may share a place.
type successors [1 << 19]atomic.Uint32

// finder finds the machines of one write.
type finder struct {
	successors *successors
	snapshot   *inventory.Snapshot
	last       *catalog.Machine
	// id is that of last, but taken from the guess. So the next guess need not wait for a machine to come from
	// memory, and the processor fetches several at once.
	id uint32
}

// find returns the latest term of a name, or nil.
func (f *finder) find(name string) *catalog.Machine {
	if f.last != nil && f.last.Name == name {
		return f.last
	}
	guess := &f.successors[int(f.id)%len(f.successors)]
	id := guess.Load()
	m := f.snapshot.MachineByID(id)
	if m == nil || m.Name != name || m.End != catalog.NoEnd { // a term that has ended may not be the latest
		if m = f.snapshot.Machine(name); m != nil {
			if id = m.ID; f.last != nil {
				guess.Store(id)
			}
		}
	}
	f.last, f.id = m, id
	return m
}

// neighboursTogether yields the indexes of a write's facts, given their machines or nil. If those
// jump about, it goes by machine instead: sorting once costs less than the cache misses of three
// replicas. The facts of one machine keep their order.
func neighboursTogether(machines []*catalog.Machine) iter.Seq[int] {
	order := make([]uint64, len(machines))
	jumps, last := 0, uint32(0)
	for i, m := range machines {
		if m != nil {
			if m.ID-last > 1 {
				jumps++
			}
			last = m.ID
		}
		order[i] = uint64(last)<<32 | uint64(i)
	}
	if jumps > len(machines)/4 {
		slices.Sort(order)
	}
	return func(yield func(int) bool) {
		for _, key := range order {
			if !yield(int(uint32(key))) {
				return
			}
		}
	}
}
