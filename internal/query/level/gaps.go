package level

import (
	"math/bits"

	"github.com/lacuna-archive/lacuna/model"
)

// gapBins counts the slots that gaps have in each pane, with no search for those that cross an edge. The slots before an
// edge are its distances from all earlier beginnings of gaps, less those from all earlier ends. So each beginning and
// each end is only added to the bin of the next edge.
type gapBins struct {
	// The bin of a slot, counted from the panes' first, is (slot × scale + offset) >> shift.
	scale, offset uint64
	shift         uint
	// bins has the sum of the beginnings less that of the ends, above openBits for their number less that of the ends.
	bins []int64
}

const openBits = 16

// fit prepares for some panes, and tells whether it can serve them: if they have no other cuts, and 64 bits find each bin.
func (b *gapBins) fit(p *panes) bool {
	step, slots := uint64(p.grid.Step), uint64(p.cuts[p.count()]-p.cuts[0])
	b.shift = uint(63 - bits.Len(uint(len(p.buckets)+1)))
	if !p.grid.Partitions() || p.last || p.grid.Step < p.period || slots+1 >= min(1<<b.shift/step, 1<<32) {
		return false
	}
	inSteps := func(time int64) uint64 { // rounded up, but by so little that all slots together gain under a millisecond
		quotient, _ := bits.Div64(uint64(time)>>(64-b.shift), uint64(time)<<b.shift, step)
		return quotient + 1
	}
	b.scale, b.offset = inSteps(p.period), inSteps(p.grid.Step-1-p.buckets[0].head)
	return true
}

// add adds the gaps of some trains, which lie within the buckets, to some counts.
func (b *gapBins) add(counts *slotCounts, p *panes, trains []model.Train) {
	const bucketsPerGap = 4 // a pass through more takes longer than a search for each gap's panes
	if countGaps(trains)*bucketsPerGap < len(p.buckets) || !b.fit(p) {
		for _, t := range trains {
			for _, g := range t.Gaps {
				counts.add(p, model.Span{From: t.Slot + g.From(), To: t.Slot + g.To()})
			}
		}
		return
	}
	b.bins = zeroed(b.bins, len(p.buckets)+1)
	for _, t := range trains {
		b.addTrain(t.Gaps, t.Slot-p.cuts[0])
	}
	counts.fill(p)
	b.pour(counts.slots, p)
}

func countGaps(trains []model.Train) (n int) {
	for i := range trains {
		n += len(trains[i].Gaps)
	}
	return n
}

func (b *gapBins) addTrain(gaps []model.Gap, slot int64) {
	bins, scale, offset, shift, term := b.bins, b.scale, b.offset+uint64(slot)*b.scale, b.shift%64, slot<<openBits+1
	for _, g := range gaps {
		from, to := g.From(), g.To()
		first, last := (uint64(from)*scale+offset)>>shift, (uint64(to)*scale+offset)>>shift
		if first == last { // as for most. A second write would wait for the first.
			bins[first] -= g.Length() << openBits
			continue
		}
		bins[first] += from<<openBits + term
		bins[last] -= to<<openBits + term
	}
}

// pour adds the slots of each pane.
func (b *gapBins) pour(slots []int64, p *panes) {
	var sum, poured int64
	for i, bin := range b.bins {
		last := &p.buckets[len(p.buckets)-1]
		pane, inside := int(last.last)+index(last.tail == 0), false // that the edge's slot begins
		if i < len(p.buckets) {
			pane, inside = int(p.buckets[i].first), p.buckets[i].head > 0
		}
		sum += bin
		open := sum & (1<<openBits - 1)
		before := open*(p.cuts[pane]-p.cuts[0]) - sum>>openBits
		if i > 0 {
			slots[max(pane-1, 0)] += before - poured
		}
		poured = before
		if inside {
			slots[pane] += open
			poured += open
		}
	}
}
