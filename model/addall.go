package model

import (
	"math/bits"
	"slices"
	"sort"
)

// AddAll is Add for several facts of the source, which it may take in any order. Runs that lie in
// neighbouring holes share one change to the tree, which is most of what a single one costs.
func (t *Timeline) AddAll(facts []Fact, added func(part Fact, changed Span)) {
	var room [2 * leafHoles]Hole
	for some := range slices.Chunk(facts, 64) {
		for left := uint64(1)<<len(some) - 1; left != 0; {
			first := bits.TrailingZeros64(left)
			t.period = some[first].Period
			h := t.After(some[first].Time)
			holes, before := t.beside(room[:0], h), left
			for rest := left; rest != 0; rest &= rest - 1 {
				i := bits.TrailingZeros64(rest)
				var filled bool
				if holes, filled = fillAmong(holes, &some[i], added); filled {
					left &^= 1 << i
				} else if i == first {
					break
				}
			}
			if left != before {
				t.replace(h, holes)
			} else {
				t.Add(&some[first], added)
				left &= left - 1
			}
		}
	}
}

// fillAmong takes in a fact if it is a run that lies wholly in one of some holes, and returns what is left of them.
func fillAmong(holes []Hole, f *Fact, added func(Fact, Span)) (left []Hole, filled bool) {
	i := sort.Search(len(holes), func(i int) bool { return holes[i].To > f.Time })
	if f.Kind != Run || i == len(holes) || f.Time < holes[i].From || f.Last() >= holes[i].To {
		return holes, false
	}
	return fill(holes, i, f, added)
}
