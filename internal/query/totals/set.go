package totals

import (
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
)

// Lanes is a set of a roster's sources.
type Lanes = tile.Set

func both(a, b Lanes) Lanes { return Lanes{a[0] & b[0], a[1] & b[1], a[2] & b[2], a[3] & b[3]} }

// Either returns the lanes of two sets.
func Either(a, b Lanes) Lanes  { return Lanes{a[0] | b[0], a[1] | b[1], a[2] | b[2], a[3] | b[3]} }
func without(a, b Lanes) Lanes { return Lanes{a[0] &^ b[0], a[1] &^ b[1], a[2] &^ b[2], a[3] &^ b[3]} }
func isEmpty(a Lanes) bool     { return a[0]|a[1]|a[2]|a[3] == 0 }

func count(a Lanes) int {
	return bits.OnesCount64(a[0]) + bits.OnesCount64(a[1]) + bits.OnesCount64(a[2]) + bits.OnesCount64(a[3])
}

// lowest returns the first lane of a set that is not empty.
func lowest(a Lanes) (lane int) {
	for a[lane/64] == 0 {
		lane += 64
	}
	return lane + bits.TrailingZeros64(a[lane/64])
}

func include(a *Lanes, lane int) { a[uint8(lane)/64] |= 1 << (uint8(lane) % 64) }
