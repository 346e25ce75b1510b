package level

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// assemble returns a day that has the draft's hours, with their levels, and the other hours of an old one.
// Sums is memory to work in.
func (d *draft) assemble(old *day, levels *curve, sums *[tile.MaxColumns]int64) *day {
	slots := int(model.Hour / d.period)
	first, end := d.first/slots, d.first/slots+int(d.Length()/model.Hour)
	d.levelCodes, d.countCodes, d.presence = d.levelCodes[:0], d.countCodes[:0], d.presence[:0]
	var present tile.Set
	var counts [countColumns]int32
	d.hours[0], d.levels = hour{}, [dayHours][levelColumns]hourLevel{}
	for i := range dayHours {
		h, next := &d.hours[i], &d.hours[i+1]
		if at := (i - first) * slots; i >= first && i < end {
			d.packLevels(i, levels, at, slots)
			d.packCounts(i, &counts, at, slots)
			d.presence, h.listed = appendPresence(d.presence, &present, d.flips[at:at+slots], len(d.byLane))
		} else {
			d.copyHour(i, old)
		}
		next.levelsAt, next.countsAt = uint32(len(d.levelCodes)), uint32(len(d.countCodes))
		next.presenceAt = uint32(len(d.presence))
	}
	d.presence = slices.Grow(d.presence, 8*len(present)) // for readSet
	d.phases.widen(d.byLane, &old.phases)
	next := &day{
		slots: slots, hours: d.hours[:], levelCodes: d.levelCodes, countCodes: d.countCodes, presence: d.presence,
		phases: d.phases, census: d.census, stamps: old.stamps,
	}
	d.keepColumns(next)
	if !slices.Contains(old.stamps[:first], stamp{}) && !slices.Contains(old.stamps[end:], stamp{}) {
		next.census.sums = sums[:next.lanes()]
		clear(next.census.sums)
		next.addPacked(sums, 0, dayHours*slots, 0, dayHours*slots)
	}
	next.seal()
	return next
}

// packLevels packs an hour, which is some slots of a curve.
func (d *draft) packLevels(hour int, levels *curve, at, slots int) {
	for k := range levelColumns {
		if sums := &levels.columns[k]; len(sums.Units) > 0 {
			d.levelCodes, d.levels[hour][k] = packHour(d.levelCodes, sums, at, at+slots)
		}
	}
}

// packCounts packs an hour, which is some of the draft's slots. It moves the counts on to the hour's end.
func (d *draft) packCounts(i int, counts *[countColumns]int32, at, slots int) {
	h, next := &d.hours[i], &d.hours[i+1]
	for k := range counts {
		column := d.changes[k][at : at+slots]
		n, sum, least, greatest := counts[k], int32(0), int32(math.MaxInt32), int32(0)
		for slot, change := range column {
			n += change
			column[slot], sum, least, greatest = n, sum+n, min(least, n), max(greatest, n)
		}
		counts[k], next.before[k] = n, h.before[k]+uint32(sum)
		h.base[k], h.width[k] = uint16(least), uint8((bits.Len32(uint32(greatest-least))+7)/8)
		begin := len(d.countCodes)
		d.countCodes = append(d.countCodes, make([]byte, slots*int(h.width[k]))...)
		switch codes := d.countCodes[begin:]; h.width[k] {
		case 1:
			for slot, n := range column[:len(codes)] {
				codes[slot] = byte(n - least)
			}
		case 2:
			for slot, n := range column {
				binary.LittleEndian.PutUint16(codes[2*slot:], uint16(n-least))
			}
		}
	}
}

func (d *draft) copyHour(i int, old *day) {
	h, from := &d.hours[i], &old.hours[i]
	h.base, h.width, h.listed = from.base, from.width, from.listed
	for k := range h.before {
		d.hours[i+1].before[k] = h.before[k] + old.hours[i+1].before[k] - from.before[k]
	}
	levels, codes := old.levelsOf(i)
	for j := range levels {
		d.levels[i][old.kept[j]] = levels[j]
	}
	d.levelCodes, d.countCodes = append(d.levelCodes, codes...), append(d.countCodes, old.countCodesOf(i)...)
	d.presence = append(d.presence, old.presenceOf(i)...)
}

// keepColumns gives a day those columns of levels that are not 0 throughout. The others have no codes.
func (d *draft) keepColumns(next *day) {
	for k := range levelColumns {
		if slices.ContainsFunc(d.levels[:], func(hour [levelColumns]hourLevel) bool { return !hour[k].empty() }) {
			next.kept[next.columns], next.columns = column(k), next.columns+1
		}
	}
	d.kept = d.kept[:0]
	for hour := range d.levels {
		for _, k := range next.kept[:next.columns] {
			d.kept = append(d.kept, d.levels[hour][k])
		}
	}
	next.levels, next.sums = d.kept, make([]exact.Sum, next.columns)
	next.addHours(next.sums, 0, dayHours)
}
