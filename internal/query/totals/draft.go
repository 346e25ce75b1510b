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
	// branches has the levels of each but the first, hour by hour. Of each hour, opened has a bit for the families that it has.
	branches []int64
	loaded   [][]int64
	opened   [dayHours]uint64

	contours contour.Writer
	codes    []byte
	narrow   []int32
	silences []silence
}

func (d *draft) reset(p pace, families int) {
	d.hourSlots, d.open = p.hourSlots(), [dayHours]bool{}
	d.levels = buffers.Sized(d.levels, dayHours*d.hourSlots)
	d.branches, d.opened = buffers.Sized(d.branches, (families-1)*dayHours*d.shape().Stride()), [dayHours]uint64{}
}

func (d *draft) shape() contour.Shape { return contour.Shape(d.hourSlots) }

// openBranch returns the room for the levels of a family's branch in an hour. But for the first, it has the stride of a contour.
func (d *draft) openBranch(family, h int) []int64 {
	if family == 0 {
		return d.levelsOf(h)
	}
	stride := d.shape().Stride()
	d.opened[h] |= 1 << family
	return d.branches[((family-1)*dayHours+h)*stride:][:stride]
}

// loadBranches opens an hour as a record has it, for the branches that have a lane. It returns their levels until the next call.
func (d *draft) loadBranches(r *record, lane, h int) [][]int64 {
	d.load(r, h)
	d.loaded = append(d.loaded[:0], d.levelsOf(h))
	for family := r.families.familyOf(lane); family > 0; family = r.families.parent(family) {
		open := d.opened[h]>>family&1 != 0
		levels := d.openBranch(family, h)
		if !open {
			tier, index := r.families.contourOf(family)
			r.contours[tier].Levels(levels, d.shape(), index, h)
		}
		d.loaded = append(d.loaded, levels)
	}
	return d.loaded
}

// finishTier is finish for the contours of a tier.
func (d *draft) finishTier(r, earlier *record, tier int) {
	first, end := r.families.tier(tier)
	if first == end {
		r.contours[tier] = contour.Day{}
		return
	}
	isOpened := func(families uint64) bool { return families>>first&(1<<(end-first)-1) != 0 }
	if earlier != nil && earlier.place == nil && !slices.ContainsFunc(d.opened[:], isOpened) { // bytes in the heap never change
		r.contours[tier] = earlier.contours[tier]
		return
	}
	var before *contour.Day
	if earlier != nil {
		before = &earlier.contours[tier]
	}
	d.contours.Begin(end - first)
	for family := first; family < end; family++ {
		done := 0
		for h, opened := range d.opened {
			if opened>>family&1 != 0 {
				d.contours.Copy(before, h-done)
				d.contours.Add(d.openBranch(family, h)[:d.hourSlots])
				done = h + 1
			}
		}
		d.contours.Copy(before, dayHours-done)
	}
	r.contours[tier] = d.contours.Finish()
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
	for tier := range tiers {
		d.finishTier(r, earlier, tier)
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
