package tile

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/dayfile"
)

// A list of scattered machines wants a lane or two of each page. Where it has an edge in most hours, those lanes are read
// alone, from all the tiles in a row. See journal/questions-by-labels.md.

// spanned returns the rows from the first edge to the last.
func (w *walk) spanned() stretch {
	rows := stretch{0, w.rows}
	if w.ground.opens {
		rows.from = w.cuts[0].row
	}
	if w.ground.closes {
		rows.to = w.cuts[len(w.cuts)-1].row + 1
	}
	return rows
}

// isQuickerAlone tells whether some lanes of a page are, than on the route.
func (w *walk) isQuickerAlone(lanes uint64) bool {
	// In the time that one lane takes in a tile: reading a tile, and a leg with cuts.
	const tileCost, legCost = 2, 12
	n, rows := bits.OnesCount64(lanes), w.spanned()
	return n <= dayfile.FewLanes && len(w.decoded) > 0 && (tileCost+n)*(rows.to-rows.from) <= legCost*tileRows*len(w.decoded)
}

// addAlone adds the wanted lanes of the page in hand.
func (m *MemberSums) addAlone() error {
	s, rows := &m.sheet, m.spanned()
	all, err := s.group.Heights(s.index, m.wanted, dayfile.Stretch{From: rows.from, To: rows.to})
	if err != nil || s.err != nil {
		return cmp.Or(err, s.err)
	}
	for lane := range eachLane(m.wanted) {
		member := slices.IndexFunc(m.members, func(own Member) bool { return own.Lanes[s.index]>>lane&1 != 0 })
		cells, from := m.cells[member*m.buckets:][:m.buckets], rows.from
		for i := range len(m.cuts) + 1 {
			to := rows.to
			if i < len(m.cuts) {
				c := &m.cuts[i]
				to = c.row + int(uint64(min(c.offset, 1))&(c.early>>lane))
			}
			bucket := m.edge + i - 1
			if uint(bucket) < uint(len(cells)) {
				sum, readings := vector.SumPresent(all[0][from:to])
				cells[bucket].readings += readings
				cells[bucket].sum += sum + readings*m.bases[lane]
			}
			from = to
		}
		all = all[1:]
	}
	return nil
}
