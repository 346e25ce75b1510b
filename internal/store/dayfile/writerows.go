package dayfile

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model/exact"
)

const (
	// mostInteger is more than any integer of rows, so that a day's area fits 64 bits.
	mostInteger = 1 << 38
	// changeBits is those of the widest change that a tile can hold without a patch.
	changeBits = 16
)

// rowsRoom is the memory in which rows are made.
type rowsRoom struct {
	columns []int32 // a page's heights, lane by lane
	rows    [1 + TileRows]vector.Row
	tiles   vector.TileWriter
}

// chooseScale sets the scale for some lanes of one beat, marks those that then suit rows, and counts them.
// It has as many decimal places as all but an eighth of them need, or more if all then suit.
func (d *draft) chooseScale(lanes []*lane) (suited int) {
	var needing [exact.MaxPlaces + 1]int
	most := 0
	for _, l := range lanes {
		if l.heights != nil {
			needing[l.places], suited, most = needing[l.places]+1, suited+1, max(most, l.places)
		}
	}
	if all := suited; d.tryPlaces(lanes, most) < all {
		places := most
		for finer := needing[places]; places > 0 && 8*finer <= all; finer += needing[places] {
			places--
		}
		suited = d.tryPlaces(lanes, places)
	}
	return suited
}

// tryPlaces sets the scale with some places, marks the lanes that it suits, and counts them.
func (d *draft) tryPlaces(lanes []*lane, places int) (suited int) {
	var factor int64
	for _, l := range lanes {
		if l.shortWith(places) {
			factor = gcd(factor, l.multiplier(scale{places, 1}))
		}
	}
	d.scale = scale{places, max(factor, 1)}
	for _, l := range lanes {
		l.suitsRows = l.shortWith(places) && (l.multiplier(d.scale) <= 1 || l.suits(d.scale))
		if l.suitsRows {
			suited++
		}
	}
	return suited
}

// shortWith tells whether the lane's values are short decimals with some places.
func (l *lane) shortWith(places int) bool {
	return l.heights != nil && l.places <= places &&
		float64(max(-l.least, l.greatest))*float64(l.factor)*exact.Power(places-l.places) < mostDigits
}

// multiplier returns what turns the lane's own integers into those of a scale, or 0 if they are all 0.
func (l *lane) multiplier(s scale) int64 {
	if l.least == 0 && l.greatest == 0 {
		return 0
	}
	return l.factor * int64(exact.Power(s.places-l.places)) / s.factor
}

// suits tells whether a lane can lie in rows of some scale.
func (l *lane) suits(s scale) bool {
	if !l.shortWith(s.places) {
		return false
	}
	by := l.multiplier(s)
	top := (l.greatest-l.least)*by + 1
	if max(-l.least, l.greatest)*by >= mostInteger || top >= int64(math.MaxInt32/blockRowsOf(l.beat.Width)) {
		return false
	}
	// Patches hold any change, so an estimate of their number will do.
	const half = 1 << (changeBits - 1)
	patches, stride := 0, l.readings/256|1
	for i := 1; i < l.readings && top >= half; i += stride {
		if change := int64(l.heights[i]-l.heights[i-1]) * by; change < -half || change >= half {
			patches += stride
		}
	}
	return patches <= fewAmong(l.readings)
}

// rescale gives the lane's heights a scale that suits it.
func (l *lane) rescale(s scale) {
	by := l.multiplier(s)
	for i := 0; i < l.readings && by > 1; i++ {
		l.heights[i] = int32(int64(l.heights[i]-1)*by) + 1
	}
	l.scale, l.least, l.greatest = s, l.least*by, l.greatest*by
}

func (l *lane) base() int64 { return l.least - 1 }

// chooseSteps finds the commonest changes that fit a byte, from a sample.
func (d *draft) chooseSteps() {
	const sample = 1 << 13
	var often [256]int
	stride := int(d.entry.Readings/sample) | 1
	for i, l := range d.lanes {
		for j := 1 + i%stride; j < l.readings; j += stride {
			if change := l.heights[j] - l.heights[j-1]; change == int32(int8(change)) {
				often[uint8(change)]++
			}
		}
	}
	often[0] = -1
	for i := range d.head.Steps {
		best := slices.Index(often[:], slices.Max(often[:]))
		d.head.Steps[i], often[best] = int8(best), -1
	}
}

// writeRows writes the figures, the checkpoints and the tiles.
func (d *draft) writeRows() {
	h := &d.head
	for _, f := range [...]Figure{Sums, Greatest, Least} {
		d.figures[f] = buffers.Sized(d.figures[f], h.Blocks*h.Lanes)
		clear(d.figures[f])
	}
	for i, l := range d.lanes {
		for block := range h.Blocks {
			if from, to := d.inBlock(i, block); from < to {
				at := block*h.Lanes + i
				d.figures[Least][at], d.figures[Greatest][at], d.figures[Sums][at] = vector.Describe(l.heights[from:to])
			}
		}
	}
	for f := range figureCount {
		d.writeFigure(f)
	}
	d.chooseSteps()
	d.rows.tiles.Reset(&h.Steps)
	for page := range h.Pages {
		d.writeTiles(d.page(page))
	}
}

// writeTiles writes the checkpoints and tiles of a page.
func (d *draft) writeTiles(lanes []*lane) {
	h, room := &d.head, &d.rows
	stride := (h.Rows+4+15)&^15 | 16 // an odd number of cache lines, so that the lanes do not push each other out
	room.columns = buffers.Sized(room.columns, ceilDiv(len(lanes), vector.Block)*vector.Block*stride)
	clear(room.columns[len(lanes)*stride:])
	clear(room.rows[:])
	for i, l := range lanes {
		column, rest, done := room.columns[i*stride:][:stride], l.heights, 0
		for _, s := range l.filled {
			clear(column[done:s.From])
			rest, done = rest[copy(column[s.From:s.To], rest):], s.To
		}
		clear(column[done:])
		room.rows[0][i] = column[0]
	}
	for tile := 0; ; tile++ {
		if h.HasCheckpoint(tile) {
			d.out = vector.AppendLanes(d.out, room.rows[0][:len(lanes)])
			d.seal()
		}
		if tile == h.Tiles {
			return
		}
		first, n := h.RowsOf(tile)
		vector.Transpose(room.rows[1:1+n], room.columns[first:], stride, len(lanes))
		d.out = room.tiles.Append(d.out, room.rows[:1+n], len(lanes))
		d.seal()
		room.rows[0] = room.rows[n]
	}
}

// writeDailyRows adds a page's bases, and its figures for the whole day, to the head.
func (d *draft) writeDailyRows(page int) {
	var bases [PageLanes]int64
	var low, high, greatest, least vector.Row
	lanes := d.page(page)
	for i, l := range lanes {
		var sum int64
		for block := range d.head.Blocks {
			sum += int64(d.figures[Sums][block*d.head.Lanes+page*PageLanes+i])
		}
		bases[i], low[i], high[i] = l.base(), int32(sum&(1<<lowBits-1)), int32(sum>>lowBits)
		greatest[i], least[i] = int32(l.greatest-l.base()), int32(l.least-l.base())
	}
	d.heads = codec.AppendList(d.heads, bases[:len(lanes)])
	for _, numbers := range [...]*vector.Row{&low, &high, &greatest, &least} {
		d.heads = vector.AppendLanes(d.heads, numbers[:len(lanes)])
	}
}
