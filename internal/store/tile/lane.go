package tile

import (
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/model"
)

// Readings is some readings of one lane, in time order.
type Readings struct {
	// Before is how many the lane has in the page before them.
	Before int64
	Times  []int64
	Values []float64
	// Unfolded may be nil. Whoever reads several pages in turn is quicker with one for each.
	Unfolded *Unfolded
}

// Unfolded keeps a page's blocks decoded, for one lane after another. They take up to 6 MB, for a day at a period of 4 s.
type Unfolded struct{ blocks [32]*block }

var spareUnfolded = sync.Pool{New: func() any { return new(Unfolded) }}

func (u *Unfolded) open(p *Page, i int, source Blocks) *block {
	b := &u.blocks[min(i, len(u.blocks)-1)]
	if *b == nil {
		*b = new(block)
	}
	(*b).open(p, i, source)
	return *b
}

// Readings decodes at least those of a lane that lie in a span. It reuses the memory of out.
func (p *Page) Readings(out *Readings, blocks Blocks, lane int, span model.Span) error {
	u := out.Unfolded
	if u == nil {
		u = spareUnfolded.Get().(*Unfolded)
		defer spareUnfolded.Put(u)
	}
	size := 0
	for i := range p.blocks {
		if h := &p.blocks[i]; h.has(lane) && !h.span().Intersect(span).Empty() {
			size += int(min(max(p.readings(h, lane), 0), looseReadings))
		}
	}
	out.Before, out.Times, out.Values = 0, slices.Grow(out.Times[:0], size), slices.Grow(out.Values[:0], size)
	for i := range p.blocks {
		h := &p.blocks[i]
		if !h.has(lane) || h.first >= span.To {
			continue
		}
		if h.last < span.From {
			out.Before += p.readings(h, lane)
			continue
		}
		b := u.open(p, i, blocks)
		if b.load() {
			b.appendLane(out, lane)
		}
		if b.err != nil {
			return b.err
		}
	}
	return nil
}

// appendLane appends all that a lane has in a block that is loaded.
func (b *block) appendLane(out *Readings, lane int) {
	if b.loose != nil {
		at, n := 0, b.loose[b.rank(lane)].count
		for _, l := range b.loose[:b.rank(lane)] {
			at += l.count
		}
		out.Times, out.Values = append(out.Times, b.looseTimes[at:at+n]...), append(out.Values, b.looseValues[at:at+n]...)
		return
	}
	offsets := noOffsets[:]
	if b.jittering>>lane&1 != 0 {
		offsets = b.offsets(lane)
	}
	times, values, base, start := out.Times, out.Values, b.bases.At(lane), b.start+int64(b.phase[lane])
	for r, offset := range offsets[:b.rows] {
		if height := b.room[1+r][lane]; height != 0 {
			times, values = append(times, start+int64(r)*b.width+int64(offset)), append(values, b.value(base, height))
		}
	}
	out.Times, out.Values = times, values
}

var noOffsets [blockRows]int32
