package tile

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// Readings is some readings of one lane, in time order.
type Readings struct {
	// Before is how many the lane has in the page before them.
	Before int64
	Times  []int64
	Values []float64
	// Unfolded, if set, makes reading all the lanes of a page quicker, and reading a few slower.
	Unfolded *Unfolded
}

// Readings decodes at least those of a lane that lie in a span. It reuses the memory of out.
func (p *Page) Readings(out *Readings, blocks Blocks, lane int, span model.Span) error {
	var size int64
	for i := range p.blocks {
		if h := &p.blocks[i]; h.has(lane) && !h.span().Intersect(span).Empty() {
			n := p.readings(h, lane)
			if h.loose == nil {
				n = min(n, h.span().Intersect(span).Length()/h.width+2*tileRows)
			}
			size += min(max(n, 0), looseReadings)
		}
	}
	out.Before, out.Times, out.Values = 0, slices.Grow(out.Times[:0], int(size)), slices.Grow(out.Values[:0], int(size))
	l := loaders.Get().(*loader)
	defer loaders.Put(l)
	for i := range p.blocks {
		h := &p.blocks[i]
		if !h.has(lane) || h.first >= span.To {
			continue
		}
		if h.last < span.From {
			out.Before += p.readings(h, lane)
			continue
		}
		b, err := blocks.Block(i)
		if err != nil {
			return err
		}
		if h.loose != nil {
			out.addRuns(b.runs[h.rank(lane)])
			continue
		}
		l.head, l.block = h, b
		first, last := l.tilesOf(span)
		out.Before += int64(b.tiles[first].count.get(b.data, lane))
		if rows := out.Unfolded.rows(p, i, &l.cursor); rows != nil {
			l.appendUnfolded(out, rows, first, last, lane)
		} else {
			for tile := first; tile <= last; tile++ {
				l.appendLane(out, tile, lane)
			}
		}
		l.head, l.block = nil, nil
	}
	return nil
}

// tilesOf returns the first and the last tile that overlap a span, which overlaps the block.
func (c *cursor) tilesOf(span model.Span) (first, last int) {
	in := c.head.span().Intersect(span)
	return c.head.placeOf(in.From).tile, c.head.placeOf(in.To - 1).tile
}

func (out *Readings) addRuns(runs []model.Fact) {
	for i := range runs {
		out.Values = append(out.Values, runs[i].Values...)
		for j := range runs[i].Values {
			out.Times = append(out.Times, runs[i].At(j))
		}
	}
}

// appendLane appends the readings of one lane in a tile. It finds the lane's changes among those of each
// row, which takes a third of the time that decoding the rows would.
func (c *cursor) appendLane(out *Readings, tile, lane int) {
	b := c.block
	t, rows := &b.tiles[tile], c.rowsOf(tile)
	changes, masks := c.widenChanges(t, rows)
	var heights [tileRows]int32
	height, below, at := t.row.get(b.data, lane), uint64(1)<<lane-1, 0
	for r := range heights[:rows] {
		mask := binary.LittleEndian.Uint64(masks[r*b.stride:])
		height += changes[at+bits.OnesCount64(mask&below)] & -int32(mask>>(lane%Lanes)&1)
		heights[r], at = height, at+bits.OnesCount64(mask)
	}
	c.appendHeights(out, tile, lane, &heights)
}

// appendHeights appends the readings that the heights of one lane in a tile stand for.
func (c *cursor) appendHeights(out *Readings, tile, lane int, heights *[tileRows]int32) {
	h, b, rows, n := c.head, c.block, c.rowsOf(tile), len(out.Times)
	times, values := slices.Grow(out.Times, rows)[:n+rows], slices.Grow(out.Values, rows)[:n+rows]
	var offsets [tileRows]int32
	if jitter := b.jitterOf(lane); jitter != nil {
		for r := range offsets[:rows] {
			offsets[r] = b.offset(jitter, tile*tileRows+r)
		}
	}
	time, width := h.start+int64(tile*tileRows)*h.width+int64(b.phases[lane]), h.width
	first, base, factor := n, h.base[lane], h.factor
	for r, height := range heights[:rows] {
		times[n], values[n] = time+int64(offsets[r]), (float64(height)+base)*factor
		n, time = n+int(uint32(-height)>>31), time+width
	}
	for i := first; i < n && h.power != 1; i++ {
		values[i] /= h.power
	}
	out.Times, out.Values = times[:n], values[:n]
}
