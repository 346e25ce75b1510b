package tile

import "math/bits"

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
