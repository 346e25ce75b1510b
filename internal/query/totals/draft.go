package totals

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/query/totals/contour"
)

// draft is some hours of a record that is being made. It reuses its memory.
type draft struct {
	hourSlots int
	open      [dayHours]bool
	levels    []int64 // by the slot of the day
	pieces    [dayHours][]piece
	held      [dayHours][]heldLevel
	// byFamily has the levels of each family, hour by hour. Of each hour, opened has a bit for the families that it has.
	byFamily []int64
	opened   [dayHours]uint64

	contours contour.Writer
	codes    []byte
	narrow   []int32
	silences []silence
}

func (d *draft) reset(p pace, families int) {
	d.hourSlots, d.open = p.hourSlots(), [dayHours]bool{}
	d.levels = buffers.Sized(d.levels, dayHours*d.hourSlots)
	d.byFamily, d.opened = buffers.Sized(d.byFamily, max(families, 1)*dayHours*d.shape().Stride()), [dayHours]uint64{}
}

func (d *draft) shape() contour.Shape { return contour.Shape(d.hourSlots) }

// openFamily returns the room for a family's levels in an hour, with the stride of a contour.
func (d *draft) openFamily(family, h int) []int64 {
	stride := d.shape().Stride()
	d.opened[h] |= 1 << family
	return d.byFamily[(family*dayHours+h)*stride:][:stride]
}

// loadFamily opens a family's hour as a record has it, unless it is open.
func (d *draft) loadFamily(r *record, family, h int) []int64 {
	open := d.opened[h]>>family&1 != 0
	levels := d.openFamily(family, h)
	if !open && r.families == (division{}) {
		clear(levels)
	} else if !open {
		r.contours.Levels(levels, d.shape(), family, h)
	}
	return levels
}

// finishFamilies is finish for the contours.
func (d *draft) finishFamilies(r, earlier *record) {
	d.contours.Begin(r.families.count())
	for h, opened := range d.opened {
		for family := range r.families.count() {
			if opened>>family&1 == 0 {
				d.contours.Copy(&earlier.contours)
				continue
			}
			levels := d.openFamily(family, h)[:d.hourSlots]
			least, _ := vector.Bounds(levels)
			r.depth = max(r.depth, float64(-least)*float64(r.families.count()))
			d.contours.Add(levels)
		}
	}
	r.contours = d.contours.Finish()
}

func (d *draft) levelsOf(h int) []int64 { return d.levels[h*d.hourSlots:][:d.hourSlots] }

// load opens an hour as a record has it, unless it is open.
func (d *draft) load(r *record, h int) {
	if d.open[h] {
		return
	}
	d.open[h], d.pieces[h], d.held[h] = true, append(d.pieces[h][:0], r.piecesOf(h)...), append(d.held[h][:0], r.heldOf(h)...)
	codes, head, levels := r.codesOf(h), &r.hours[h], d.levelsOf(h)
	for i := range levels {
		levels[i] = head.least + code(codes, head.width, i)
	}
}

// finish gives a record, which has its cast, the open hours of the draft and the other hours of an earlier record.
// Intricate tells whether any of its lanes may be.
func (d *draft) finish(r, earlier *record, intricate bool) {
	var pieces, held int
	var from [dayHours + 1]int
	d.codes, r.counts = d.codes[:0], make([]uint16, dayCounts*len(r.earliest))
	if earlier != nil {
		copy(r.counts, earlier.counts)
	}
	for h, open := range d.open {
		if open {
			d.encode(r, h)
			pieces, held = pieces+len(d.pieces[h]), held+len(d.held[h])
		} else {
			r.hours[h].least, r.hours[h].width = earlier.hours[h].least, earlier.hours[h].width
			pieces, held = pieces+len(earlier.piecesOf(h)), held+len(earlier.heldOf(h))
		}
		from[h+1] = len(d.codes)
		r.hours[h+1].codes = r.hours[h].codes + uint32(int(r.hours[h].width)*d.hourSlots)
	}
	r.pieces, r.held = make([]piece, 0, pieces+vector.Block), make([]heldLevel, 0, held)
	r.codes = make([]byte, 0, int(r.hours[dayHours].codes)+vector.Overread)
	for h, open := range d.open {
		next := &r.hours[h+1]
		next.before = r.hours[h].before
		if open {
			r.pieces, r.held, r.codes = append(r.pieces, d.pieces[h]...), append(r.held, d.held[h]...), append(r.codes, d.codes[from[h]:from[h+1]]...)
			d.total(r, earlier, h)
		} else {
			r.pieces, r.held, r.codes = append(r.pieces, earlier.piecesOf(h)...), append(r.held, earlier.heldOf(h)...), append(r.codes, earlier.codesOf(h)...)
			next.before.addTimes(&earlier.hours[h+1].before, 1)
			next.before.addTimes(&earlier.hours[h].before, -1)
		}
		next.pieces, next.held = uint32(len(r.pieces)), uint32(len(r.held))
	}
	if r.families != (division{}) {
		d.finishFamilies(r, earlier)
	}
	if intricate {
		d.listSilences(r)
	}
}

// encode appends the codes of an open hour.
func (d *draft) encode(r *record, h int) {
	levels, head := d.levelsOf(h), &r.hours[h]
	least, greatest := vector.Bounds(levels)
	r.size, head.least = max(r.size, r.limitSize, float64(max(greatest, -least))), least
	switch spread := bits.Len64(uint64(greatest - least)); {
	case spread == 0:
		head.width = 0
		return
	case spread <= 16:
		head.width = uint8(spread+7) / 8
	case spread < 32:
		head.width = 4
	default:
		head.width = 8
		for _, level := range levels {
			d.codes = binary.LittleEndian.AppendUint64(d.codes, uint64(level-least))
		}
		return
	}
	at, size := len(d.codes), int(head.width)*len(levels)
	d.narrow, d.codes = buffers.Sized(d.narrow, len(levels)), slices.Grow(d.codes, size)[:at+size]
	vector.Narrow(d.narrow, levels, 1, least)
	vector.Pack(d.codes[at:], d.narrow, 0, 8*int(head.width))
}

// total adds an open hour, whose codes the record has, to the totals after it and to the counts.
func (d *draft) total(r, earlier *record, h int) {
	head, total := &r.hours[h], &r.hours[h+1].before
	total.level += head.least*int64(d.hourSlots) + sumCodes(r.codesOf(h), head.width, 0, d.hourSlots)
	total.dark += int64(len(r.laneOf)*d.hourSlots) * second
	for _, p := range d.pieces[h] {
		w := &weights[p.kind()]
		total.add(w, &r.classes[r.classOf[p.rank()]][w.doubt&3], int64(p.to()-p.from()))
	}
	for _, held := range d.held[h] {
		total.observed += held.value * int64(held.to()-held.from())
		r.size = max(r.size, float64(max(held.value, -held.value))*float64(len(r.laneOf)))
	}
	r.count(d.pieces[h], 1)
	if earlier != nil {
		r.count(earlier.piecesOf(h), 1<<16-1)
	}
}

// count adds some pieces to the counts of their lanes, or with a sign that wraps around takes them away.
func (r *record) count(pieces []piece, sign uint16) {
	counts, stride := r.counts, len(r.earliest)
	for _, p := range pieces {
		k, rank, slots := int(p.kind()), int(p.rank()), sign*uint16(p.to()-p.from())
		if p.kind().lacksReading() {
			counts[unreadSlots*stride+rank] += slots
		}
		if p.kind() <= beginsTail {
			counts[(gapSlots+k/2)*stride+rank] += slots
			counts[(gapsBegun+k/2)*stride+rank] += sign * uint16(k%2)
		}
	}
}
