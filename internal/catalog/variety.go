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
		switch alike := s.Slice.partition(labels); {
		case len(alike) == 1 && len(s.Sources) > 0:
			yield(s.Sources[0].Machine)
		case alike != nil && len(s.Sources) == len(s.Slice.Machines):
			for i := range alike {
				if !yield(s.Slice.Machines[alike[i].first()]) {
					return
				}
			}
		default:
			for i, like := range s.Likes(labels) {
				if like == i && !yield(s.Sources[i].Machine) {
					return
				}
			}
		}
	}
}

// Likes yields for each source, in order, an earlier one whose machine agrees with its own in some labels, or else
// itself. Both are indexes. It looks at no machine, and so may miss a likeness.
func (s *Selected) Likes(labels []string) iter.Seq2[int, int] {
	return func(yield func(source, like int) bool) {
		var setOf [SliceSize]uint8
		alike := s.Slice.partition(labels)
		for set := range alike {
			for i, word := range alike[set] {
				for ; word != 0; word &= word - 1 {
					setOf[64*i+bits.TrailingZeros64(word)] = uint8(set)
				}
			}
		}
		var seen members
		var first [SliceSize]uint8
		place := 0
		for i := range s.Sources {
			for s.Slice.Machines[place] != s.Sources[i].Machine {
				place++
			}
			set := int(setOf[place])
			if alike == nil || !seen.has(set) {
				seen.add(set)
				first[set] = uint8(i)
			}
			if !yield(i, int(first[set])) {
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
