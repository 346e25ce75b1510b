package tile

import (
	"math/bits"
	"slices"
	"unique"

	"github.com/lacuna-archive/lacuna/model"
)

// Columns says which lanes of a page are wanted, and in which column of a table each belongs.
type Columns struct {
	sources unique.Handle[string]
	lanes   uint64
	of      [Lanes]uint8
	// shifts has the lanes that lie equally far from their columns. If packed is set, they are the lanes
	// after the wanted ones were moved side by side.
	shifts []shift
	packed bool
	// bases has those of packedBases, side by side.
	bases       [Lanes]float64
	packedBases *[Lanes]float64

	// settled has the lanes that have a reading in one bucket from some time on; for Last.
	settled struct {
		bucket int
		since  int64
		lanes  uint64
	}
}

type shift struct {
	lanes uint64
	by    int
}

// maxShifts is the most sets of lanes that are quicker to add one after another than to pack.
const maxShifts = 2

// Suit tells whether the columns are set for the sources of a page, as the day before's mostly are.
func (c *Columns) Suit(p *Page) bool { return c.sources == p.sources }

// Match sets the columns for a page, given the source of each, which rise.
func (c *Columns) Match(p *Page, ids []model.SourceID) {
	c.sources, c.lanes, c.packedBases, c.settled.lanes = p.sources, 0, nil, 0
	column, _ := slices.BinarySearch(ids, p.first)
	for lane := 0; lane < p.Len() && column < len(ids); {
		switch id := p.Source(lane); {
		case id < ids[column]:
			lane++
		case id > ids[column]:
			column++
		default:
			c.lanes, c.of[lane] = c.lanes|1<<lane, uint8(column)
			lane, column = lane+1, column+1
		}
	}
	if c.findShifts(false); len(c.shifts) > maxShifts {
		c.findShifts(true)
	}
}

func (c *Columns) findShifts(packed bool) {
	c.shifts, c.packed = c.shifts[:0], packed
	for rank, lanes := 0, c.lanes; lanes != 0; rank, lanes = rank+1, lanes&(lanes-1) {
		lane := bits.TrailingZeros64(lanes) % Lanes
		column := int(c.of[lane])
		if packed {
			lane = rank
		}
		if n := len(c.shifts); n == 0 || c.shifts[n-1].by != column-lane {
			c.shifts = append(c.shifts, shift{by: column - lane})
		}
		c.shifts[len(c.shifts)-1].lanes |= 1 << lane
	}
}

// Forget prepares for other sources, or another table.
func (c *Columns) Forget() { c.sources, c.packedBases = unique.Handle[string]{}, nil }

// shifted returns some lanes as the shifts number them.
func (c *Columns) shifted(lanes uint64) uint64 {
	if c.packed {
		return packBits(lanes, c.lanes)
	}
	return lanes
}

// addTo adds the columns of some lanes to a set.
func (c *Columns) addTo(set *Set, lanes uint64) {
	lanes = c.shifted(lanes)
	for _, s := range c.shifts {
		set.add(s.by, lanes&s.lanes)
	}
}

// packBases returns the bases of the wanted lanes, side by side.
func (c *Columns) packBases(bases *[Lanes]float64) *[Lanes]float64 {
	if c.packedBases != bases {
		for i, lanes := 0, c.lanes; lanes != 0; i, lanes = i+1, lanes&(lanes-1) {
			c.bases[i] = bases[bits.TrailingZeros64(lanes)%Lanes]
		}
		c.packedBases = bases
	}
	return &c.bases
}

// add adds a column for each bit, given that of the lowest, which may be negative if that bit is not set.
func (s *Set) add(column int, some uint64) {
	if column < 0 {
		s[0] |= some >> -column
		return
	}
	word, bit := uint(column)/Lanes, uint(column)%Lanes
	if s[word] |= some << bit; word+1 < uint(len(s)) {
		s[word+1] |= some >> (Lanes - bit)
	}
}
