package level

import (
	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// gapBins is the [model.Bins] of some panes. It unpacks the gaps of many sources before it counts any, so that the
// loop which does that is long.
type gapBins struct {
	panes  *panes
	counts *slotCounts
	within []int64 // the slots of gaps that lie in one bucket, and so in the pane of its whole slots
	others []model.Span
	n      int
	gaps   [binnedAtOnce + vector.GapsAtOnce]vector.Span // in slots, from the panes' first
}

// binnedAtOnce gaps stay in a core's first cache. Panes of mostBinnedSlots are too long for 32 bits.
const binnedAtOnce, mostBinnedSlots = 512, 1 << 30

// binnedSlots is the fewest slots of a bucket with which most gaps lie in one.
const binnedSlots = 24

func (b *gapBins) begin(p *panes, counts *slotCounts) {
	b.panes, b.counts, b.n, b.within = p, counts, 0, b.within[:0]
}

func (b *gapBins) Skip(packed []byte, room int64) (n int, slots int64) {
	n, _, end := b.unpack(packed, 0, int32(min(room, mostBinnedSlots-1)))
	return n, int64(end)
}

func (b *gapBins) Add(packed []byte, end, limit int64) (n int, hidden, passed int64) {
	origin := b.panes.cuts[0]
	n, length, last := b.unpack(packed, int32(end-origin), int32(limit-origin))
	if b.n += n; b.n > binnedAtOnce {
		b.flush()
	}
	return n, int64(length), origin + int64(last)
}

func (b *gapBins) unpack(packed []byte, end, limit int32) (n int, length, last int32) {
	dst := (*[vector.GapsAtOnce]vector.Span)(b.gaps[b.n:])
	if n, length = vector.UnpackGaps(dst, packed, end, limit); n > 0 {
		end = dst[n-1].To
	}
	return n, length, end
}

// flush counts the gaps that have been unpacked.
func (b *gapBins) flush() {
	p, gaps := b.panes, b.gaps[:b.n]
	if p.grid.Partitions() && !p.last && p.grid.Step >= binnedSlots*p.period {
		buckets := vector.Bins{Unit: p.period, Begin: p.grid.From - p.times[0], Width: p.grid.Step}
		gaps = buckets.AddLengths(filled(&b.within, len(p.buckets)), gaps)
	}
	others, origin := buffers.Sized(b.others, len(gaps)), p.cuts[0]
	for i, gap := range gaps {
		others[i].From, others[i].To = origin+int64(gap.From), origin+int64(gap.To)
	}
	b.counts.add(p, others...)
	b.n, b.others = 0, others
}

// finish leaves all the gaps in the counts.
func (b *gapBins) finish() {
	if b.n > 0 {
		b.flush()
	}
	if len(b.within) == 0 {
		return
	}
	b.counts.fill(b.panes)
	slots, buckets := b.counts.slots, b.panes.buckets
	for i, n := range b.within {
		if n > 0 {
			slots[int(buckets[i].first)+index(buckets[i].head > 0)] += n
		}
	}
	b.within = b.within[:0]
}
