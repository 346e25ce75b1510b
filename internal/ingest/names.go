package ingest

import (
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// successors remembers, by machine id, which machine came next the last time. Producers send their
// machines in the same order at every tick, so that usually saves the look-up of a name, and its
// chain of cache misses. It is only a guess, so ids may share a place.
type successors [1 << 19]atomic.Uint32

// find returns the machine of a name, or nil. Previous is the machine before it in the write, or nil.
func (s *successors) find(snapshot *inventory.Snapshot, previous *inventory.Machine, name string) *inventory.Machine {
	if previous == nil {
		return snapshot.Machine(name)
	}
	if previous.Name == name {
		return previous
	}
	guess := &s[int(previous.ID)%len(s)]
	m := snapshot.MachineByID(guess.Load())
	if m == nil || m.Name != name {
		if m = snapshot.Machine(name); m != nil {
			guess.Store(m.ID)
		}
	}
	return m
}
