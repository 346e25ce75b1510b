package vector

import (
	"math"

	"github.com/lacuna-archive/lacuna/model/exact"
)

// Means adds up the means of some lanes, and the bounds of those with missing readings, in one pass. That is the
// commonest question, and four of [Digest] give the same.
type Means struct {
	// Sums and limits are whole numbers of units, of which Power make 1. Nothing but a division may round.
	Sums, Counts, Least, Greatest *[Lanes]float64
	Power                         float64
	// Each of these lanes has readings. A holed one would have Slots of them, less one for each of Before and After that has it.
	Complete, Holed, Before, After uint64
	Slots                          float64
	// Bounded has, for the lower and the upper bound, the holed lanes to add. Their limits are finite.
	Bounded [2]uint64

	// The rest are results. Negative is the size of the most negative mean, or 0. Rounded is about the complete lanes.
	Stored, Missing, Negative float64
	Rounded                   bool

	// parts has the integers of each total, for [exact.Fixed]. They are right if nothing is left, and the largest figure
	// suits the shift, which is so much less than it might be.
	parts   [4][2]int64
	left    bool
	largest float64
	coarser int
}

// The totals of [Means].
const (
	CompleteMeans = iota
	HoledMeans
	LowerMeans
	UpperMeans
)

// Take sets the results. It fails without AVX-512, and for figures that are tiny or huge.
func (m *Means) Take() bool {
	for accelerated && hasWide {
		meansKernel(m, float64(int64(1)<<(exact.MostShift-m.coarser)), 1<<exact.FixedBits)
		needed := max(int(math.Float64bits(m.largest)>>52)-1022+exact.MostShift-exact.FixedBits, 0)
		switch {
		case needed > exact.MostShift:
			return false
		case needed == m.coarser || needed < m.coarser && !m.left:
			return !m.left
		}
		m.coarser = needed
	}
	return false
}

// Total returns one of the totals, each term as [exact.Binary] counts it.
func (m *Means) Total(which int) exact.Sum {
	return exact.Fixed(m.parts[which][0], m.parts[which][1], exact.MostShift-m.coarser)
}
