package tile

import (
	"math/bits"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// A bucket's last reading lies in the two rows at its end, or else ends a chain. With many cuts, nearly every one has some lane
// of the second kind, and the record of chains is cheaper than a search back through the tiles.
const cutsForChains = 8

// addChainEnds adds the last reading of each chain of some lanes. Their rows are the table's slots, and its cuts are complete.
func (f *filler) addChainEnds(columns []int16) error {
	t := f.table
	return f.group.group.Chains(func(lane int, chains []model.Chain) {
		column := int(columns[lane])
		for i := 0; i < len(chains) && column >= 0; i++ {
			slot := chains[i].To - t.Period
			bucket := t.bucketOf(slot)
			for bucket < f.buckets && t.edges[bucket+1] < chains[i].To && t.Cut[bucket+1].Late.Has(column) {
				bucket++
			}
			if at := bucket*t.Stride + column; uint(bucket) < uint(f.buckets) && slot >= t.Time[at] {
				t.Time[at], t.Value[at] = slot, chains[i].Last
			}
		}
	})
}

// pourLast finds the last readings of the lanes for which the table has no later ones.
func (f *filler) pourLast(at int, t *total, end cut) {
	times := f.table.Time[at:]
	unknown := func(r int, lanes uint64) uint64 { // the rows that one lane needs serve the others too
		for after := f.timeOf(r); lanes != 0 && times[f.columns[bits.TrailingZeros64(lanes)]] >= after; {
			lanes &= lanes - 1
		}
		return lanes
	}
	f.lastBefore(end, vector.Above(&t.Count, 0)&f.wanted, unknown, func(r int, heights *row, lanes uint64) {
		if steady := lanes &^ f.wandering; bits.OnesCount64(steady) > 2*fewLanes {
			f.pourRow(at, r, heights, steady)
			lanes &^= steady
		}
		for begins := f.timeOf(r); lanes != 0; lanes &= lanes - 1 {
			lane := bits.TrailingZeros64(lanes) % Lanes
			time, column := begins+int64(f.phase[lane]), int(f.columns[lane])
			if f.wandering>>lane&1 != 0 {
				time += int64(f.sheet.offsets(lane)[r])
			}
			if time >= times[column] {
				times[column], f.table.Value[at+column] = time, f.value(f.bases[lane], heights[lane])
			}
		}
	})
}

// pourRow keeps those of some steady lanes' readings in a row that are the latest so far.
func (f *filler) pourRow(at, r int, heights *row, lanes uint64) {
	l := &f.latest
	l.Heights = *heights
	l.Begins, l.Lanes = f.timeOf(r), lanes
	if f.squeezed != 0 {
		vector.Squeeze(&l.Heights, f.squeezed)
		l.Lanes = vector.SqueezeBits(lanes, f.squeezed)
	}
	for _, s := range f.strips {
		l.Pour(f.table.Time[at+s.column:][:s.n], f.table.Value[at+s.column:], s.first, &f.scaling)
	}
}
