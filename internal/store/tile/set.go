package tile

import (
	"iter"
	"math/bits"
)

// Set has a bit for each column of a table, or for each lane of a group.
type Set [MaxColumns / Lanes]uint64

// Flip adds a column that is absent, or removes one that is present.
func (s *Set) Flip(column int) { s[column/Lanes%len(s)] ^= 1 << (column % Lanes) }

// Has tells whether a column is in the set.
func (s *Set) Has(column int) bool { return s[column/Lanes%len(s)]>>(column%Lanes)&1 != 0 }

// add adds a column for each bit, given that of the lowest.
func (s *Set) add(column int, some uint64) {
	word, bit := uint(column)/Lanes, uint(column)%Lanes
	if s[word] |= some << bit; word+1 < uint(len(s)) {
		s[word+1] |= some >> (Lanes - bit)
	}
}

// among returns the lanes of a page whose columns are in the set.
func (s *Set) among(columns []int16) (lanes uint64) {
	for lane, column := range columns {
		if column >= 0 && s.Has(int(column)) {
			lanes |= 1 << lane
		}
	}
	return lanes
}

// pages yields those that have any lane of the set.
func (s *Set) pages() iter.Seq[int] {
	return func(yield func(int) bool) {
		for page, lanes := range s {
			if lanes != 0 && !yield(page) {
				return
			}
		}
	}
}

// All yields the set's columns in order.
func (s *Set) All(yield func(column int) bool) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(i*Lanes + bits.TrailingZeros64(word)) {
				return
			}
		}
	}
}
