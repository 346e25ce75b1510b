package dayfile

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// lanesForTotals is the fewest lanes, for each slot of a row, for which totals are worth their room.
const lanesForTotals = 8

func suitsTotals(period int64) bool { return period >= leastTotalled && model.Hour%period == 0 }

// levels is the sum of a group's chains in each slot of some whole hours. Rows have it as integers, and columns as sums.
type levels struct {
	first, hours, hourSlots int
	ints                    []int64
	sums                    []exact.Sum
	hourly                  [dayHours]Hour

	slots   []int32   // of each reading, lane after lane
	changes []float64 // of columns, slot after slot
	places  []int32   // of the next change of each slot
}

// writeLevels writes the records that need no head, and the totals of columns. It takes the span of all chains.
func (d *draft) writeLevels(span model.Span) {
	e, v := &d.entry, &d.levels
	e.HasTotals = suitsTotals(e.Period) && int64(len(d.lanes)) >= lanesForTotals*d.head.Width/e.Period
	if e.HasTotals {
		v.first, v.hourSlots = int((span.From-d.day)/model.Hour), int(model.Hour/e.Period)
		v.hours, v.hourly = int((span.To-1-d.day)/model.Hour)+1-v.first, [dayHours]Hour{}
		if e.Kind == Rows {
			d.addUpRows()
		} else {
			d.addUpColumns()
		}
		d.writeHours()
	}
	d.seal()
	// Within an hour, a part is seldom all that a day has, and its settled figures would be most of its bytes.
	if e.HasTotals && span.Length() > model.Hour {
		d.settle()
	}
	d.seal()
	d.writeChains()
	if e.HasTotals && e.Kind == Rows {
		d.writeRowTotals()
	}
	d.seal()
	for hour := 0; hour < dayHours && e.HasTotals && e.Kind == Columns; hour++ {
		d.writeColumnTotals(hour - v.first)
		d.seal()
	}
}

// appendSlots appends the slot of each of a lane's readings, counted from the first hour, and counts them in their hours.
func (d *draft) appendSlots(dst []int32, l *lane) []int32 {
	v, period, at := &d.levels, d.entry.Period, len(dst)
	origin := d.day + int64(v.first)*model.Hour
	dst = slices.Grow(dst, len(l.values))[:at+len(l.values)]
	for i := range l.runs {
		f := &l.runs[i]
		slots := dst[at:][:f.Len()]
		if f.Times == nil && f.Step%period == 0 {
			slot, step := int32((f.Time-origin)/period), int32(f.Step/period)
			for j := range slots {
				slots[j], slot = slot, slot+step
			}
		} else {
			for j := range slots {
				slots[j] = int32(uint32(f.At(j)-origin) / uint32(period))
			}
		}
		at += len(slots)
	}
	for hour, rest := 0, dst[at-len(l.values):]; len(rest) > 0; hour++ {
		n, _ := slices.BinarySearch(rest[:min(len(rest), v.hourSlots)], int32((hour+1)*v.hourSlots))
		v.hourly[v.first+hour].Readings, rest = v.hourly[v.first+hour].Readings+int64(n), rest[n:]
	}
	return dst
}

func (d *draft) addUpRows() {
	v := &d.levels
	v.ints = buffers.Sized(v.ints, v.hours*v.hourSlots+1)
	changes := v.ints
	clear(changes)
	for _, l := range d.lanes {
		v.slots = d.appendSlots(v.slots[:0], l)
		ints, slots, factor := l.ints, v.slots, l.factor
		for _, s := range l.filled {
			n, standing := s.To-s.From, int64(0)
			for i, slot := range slots[:n] {
				changes[slot], standing = changes[slot]+(ints[i]-standing)*factor, ints[i]
			}
			changes[slots[n-1]+1] -= standing * factor
			ints, slots = ints[n:], slots[n:]
		}
	}
	var level int64
	for hour := range v.hours {
		var area int64
		for slot := hour * v.hourSlots; slot < (hour+1)*v.hourSlots; slot++ {
			level += changes[slot]
			v.ints[slot], area = level, area+level
		}
		v.hourly[v.first+hour].Area = d.scale.sum(area)
	}
}

// addUpColumns sorts the values by their slots, so that a kernel can add those of each. Where a reading may stand for
// several slots, it is added at its own, and taken off after its last.
func (d *draft) addUpColumns() {
	v, stands := &d.levels, d.entry.Bridge > 1
	n := v.hours * v.hourSlots
	v.slots = v.slots[:0]
	for _, l := range d.lanes {
		v.slots = d.appendSlots(v.slots, l)
	}
	v.places, v.sums = buffers.Sized(v.places, n+2), buffers.Sized(v.sums, n)
	clear(v.places)
	d.eachTerm(stands, func(slot int32, _ float64) { v.places[slot+1]++ })
	for i := range n + 1 {
		v.places[i+1] += v.places[i]
	}
	v.changes = buffers.Sized(v.changes, int(v.places[n+1]))
	d.eachTerm(stands, func(slot int32, term float64) {
		v.changes[v.places[slot]] = term
		v.places[slot]++
	})
	var begin int32
	for slot, end := range v.places[:n] {
		v.sums[slot], begin = exact.Total(v.changes[begin:end]), end
		if stands && slot > 0 {
			v.sums[slot] = v.sums[slot].Add(v.sums[slot-1])
		}
		hour := &v.hourly[v.first+slot/v.hourSlots]
		hour.Area = hour.Area.Add(v.sums[slot])
	}
}

func (d *draft) eachTerm(stands bool, visit func(slot int32, term float64)) {
	slots := d.levels.slots
	for _, l := range d.lanes {
		for i, value := range l.values {
			visit(slots[i], value)
		}
		for c, i := 0, 0; stands && c < len(l.filled); c, i = c+1, i+1 {
			for last := i + l.filled[c].To - l.filled[c].From - 1; i < last; i++ {
				visit(slots[i+1], -l.values[i])
			}
			visit(slots[i]+1, -l.values[i])
		}
		slots = slots[len(l.values):]
	}
}

// extremes returns the least and the greatest level of the chains, from one slot of the day to before another of the same hour.
func (d *draft) extremes(from, to int) (least, greatest exact.Sum) {
	v := &d.levels
	from, to = from-v.first*v.hourSlots, to-v.first*v.hourSlots
	switch {
	case from < 0 || to > v.hours*v.hourSlots:
		return least, greatest
	case d.entry.Kind == Rows:
		low, high := vector.Bounds(v.ints[from:to])
		return d.scale.sum(low), d.scale.sum(high)
	}
	least, greatest = v.sums[from], v.sums[from]
	for _, level := range v.sums[from+1 : to] {
		least, greatest = exact.Min(least, level), exact.Max(greatest, level)
	}
	return least, greatest
}

func (d *draft) writeHours() {
	var readings [dayHours]int64
	var areas [dayHours]exact.Sum
	var day exact.Sum
	for i, hour := range &d.levels.hourly {
		readings[i], areas[i], day = hour.Readings, hour.Area, day.Add(hour.Area)
	}
	d.out, d.entry.day = appendSums(codec.AppendList(d.out, readings[:]), areas[:]), day.Append(nil)
}

func (d *draft) writeRowTotals() {
	v := &d.levels
	d.out, d.bytes = appendUvarints(d.scale.append(d.out), v.first, v.hours), d.bytes[:0]
	var area int64
	for levels := range slices.Chunk(v.ints[:v.hours*v.hourSlots], v.hourSlots) {
		least, greatest := vector.Bounds(levels)
		width := codeWidth(greatest - least)
		for _, level := range levels {
			d.bytes, area = le.AppendUint64(d.bytes, uint64(level-least))[:len(d.bytes)+width], area+level
		}
		d.out = append(le.AppendUint64(le.AppendUint64(d.out, uint64(area)), uint64(least)), byte(width))
	}
	d.out = append(d.out, d.bytes...)
}

// codeWidth returns the bytes of codes up to some size.
func codeWidth(most int64) int {
	switch {
	case most == 0:
		return 0
	case most <= math.MaxUint8:
		return 1
	case most <= math.MaxUint16:
		return 2
	case most <= math.MaxInt32:
		return 4
	}
	return 8
}

// writeColumnTotals writes the areas from the beginning of an hour, counted from the first, to the end of each of its slots.
func (d *draft) writeColumnTotals(hour int) {
	v := &d.levels
	if hour < 0 || hour >= v.hours {
		return
	}
	var area exact.Sum
	width := 0
	d.bytes, d.ints = d.bytes[:0], append(d.ints[:0], 0)
	for _, level := range v.sums[hour*v.hourSlots:][:v.hourSlots] {
		begin := len(d.bytes)
		area = area.Add(level)
		d.bytes = area.Append(d.bytes)
		d.ints, width = append(d.ints, int64(len(d.bytes))), max(width, len(d.bytes)-begin)
	}
	for i := range v.hourSlots {
		sum := d.bytes[d.ints[i]:d.ints[i+1]]
		d.out = append(append(d.out, sum...), make([]byte, width-len(sum))...)
	}
}
