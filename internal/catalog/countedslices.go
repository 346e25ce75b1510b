package catalog

import (
	"reflect"
	"slices"
)

// applyCounting is Apply for a counting change. A slice that comes out as it did for an earlier catalog stays the same *Slice,
// with its indexes. Every term is still worked out anew and compared, so nothing has to know what a void depends on.
func (s *Catalog) applyCounting(c *Change) *Catalog {
	for i, m := range c.Machines {
		if int(m.Slice) < len(s.slices) {
			c.Machines[i] = s.slices[m.Slice].counted.Load().equalTerm(m)
		}
	}
	next := s.Apply(c)
	for id, declared := range s.slices {
		made, earlier := next.slices[id], declared.counted.Load()
		switch {
		case made == declared:
		case earlier != nil && slices.Equal(earlier.Machines, made.Machines):
			next.slices[id] = earlier
		default:
			declared.counted.Store(made)
		}
	}
	return next
}

// equalTerm returns the slice's term that equals m, or else m. The slice may be nil.
func (s *Slice) equalTerm(m *Machine) *Machine {
	if s == nil {
		return m
	}
	at, found := slices.BinarySearchFunc(s.Machines, m, byName)
	if found && reflect.DeepEqual(s.Machines[at], m) {
		return s.Machines[at]
	}
	return m
}
