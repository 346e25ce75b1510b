package catalog

import (
	"iter"
	"math/bits"
	"slices"
)

// Variety yields at least one of the selected machines for each combination of values that they have for some labels.
// Where the slice's index can tell, it looks at no others, each of which would be several waits for memory.
func (s *Selected) Variety(labels []string) iter.Seq[*Machine] {
	return func(yield func(*Machine) bool) {
		sources, alike := s.Sources, s.Slice.partition(labels)
		switch {
		case len(alike) == 1:
			sources = sources[:min(len(sources), 1)]
		case alike != nil && len(sources) == len(s.Slice.Machines):
			for i := range alike {
				if !yield(s.Slice.Machines[alike[i].first()]) {
					return
				}
			}
			return
		}
		for i := range sources {
			if !yield(sources[i].Machine) {
				return
			}
		}
	}
}

// partition returns the sets of machines that agree in some labels, or nil if it cannot tell cheaply.
func (s *Slice) partition(labels []string) []members {
	if slices.Contains(labels, MachineLabel) {
		return nil
	}
	sets := []members{firstMembers(len(s.Machines))}
	for _, label := range labels {
		postings := s.postings(label) // there are none for the site, which is the slice's
		if len(postings) <= 1 {
			continue
		}
		if len(sets)*len(postings) > SliceSize {
			return nil
		}
		var finer []members
		for _, set := range sets {
			for i := range postings {
				if both := set.common(&postings[i].members); both != (members{}) {
					finer = append(finer, both)
				}
			}
		}
		sets = finer
	}
	return sets
}

// first returns the least member of a set that is not empty.
func (m *members) first() int {
	word := slices.IndexFunc(m[:], func(word uint64) bool { return word != 0 })
	return 64*word + bits.TrailingZeros64(m[word])
}
