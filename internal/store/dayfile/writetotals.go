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

	// steady has, for each slot of a row and then for each row and one more, the sum of the lanes that always read in that slot.
	steady []int64
	slots  []int32 // of each reading, lane after lane
	// For columns, these have the terms of each slot of an hour, and how many they are.
	terms  []float64
	counts []int32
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
	d.writePresence()
	if e.HasTotals && e.Kind == Rows {
		d.writeRowTotals()
	}
	d.seal()
	d.writeChains()
	for hour := 0; hour < dayHours && e.HasTotals && e.Kind == Columns; hour++ {
		d.writeColumnTotals(hour - v.first)
		d.seal()
	}
}

// appendSlots appends the slot of each of a lane's readings, counted from the first hour, and counts them in their hours.
func (d *draft) appendSlots(dst []int32, l *lane) []int32 {
	v, period, at := &d.levels, d.entry.Period, len(dst)
	origin := d.day + int64(v.first)*model.Hour
	dst = slices.Grow(dst, l.readings)[:at+l.readings]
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
	for hour, rest := 0, dst[at-l.readings:]; len(rest) > 0; hour++ {
		n, _ := slices.BinarySearch(rest[:min(len(rest), v.hourSlots)], int32((hour+1)*v.hourSlots))
		v.hourly[v.first+hour].Readings, rest = v.hourly[v.first+hour].Readings+int64(n), rest[n:]
	}
	return dst
}

func (d *draft) addUpRows() {
	v := &d.levels
	h, period := &d.head, int32(d.entry.Period)
	rowSlots := int(h.Width / d.entry.Period)
	v.ints, v.steady = buffers.Sized(v.ints, v.hours*v.hourSlots+rowSlots), buffers.Sized(v.steady, rowSlots*(h.Rows+1))
	clear(v.ints)
	clear(v.steady)
	changes := v.ints
	for i, l := range d.lanes {
		if d.phase[i]%period+d.reach[i] < period {
			d.addSteady(v.steady[int(d.phase[i]/period)*(h.Rows+1):], changes, l)
			continue
		}
		v.slots = d.appendSlots(v.slots[:0], l)
		done := 0
		for _, s := range l.filled {
			addChanges(changes, v.slots[done:][:s.To-s.From], l.heights[done:], l.base())
			done += s.To - s.From
		}
	}
	origin := int((h.Start-d.day)/d.entry.Period) - v.first*v.hourSlots
	for slot := range rowSlots {
		var standing int64
		for row, sum := range v.steady[slot*(h.Rows+1):][:h.Rows+1] {
			if sum != standing { // other rows may lie outside the hours
				changes[origin+slot+row*rowSlots] += sum - standing
			}
			standing = sum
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

// addSteady adds a lane whose readings all lie in the same slot of their rows to the sums of such lanes, and counts them
// in their hours. Those sums stand for a row's width, so it adds changes that cut each chain's last reading short.
func (d *draft) addSteady(sums, changes []int64, l *lane) {
	v, rest, step := &d.levels, l.heights, int(d.head.Width/d.entry.Period)
	for i, s := range l.filled {
		slot, n := int((l.chains[i].From-d.day)/d.entry.Period), s.To-s.From
		vector.AddWidened(sums[s.From:], rest[:n], l.base())
		fromLast, last := changes[slot+(n-1)*step-v.first*v.hourSlots:], l.base()+int64(rest[n-1])
		fromLast[1] -= last
		fromLast[step] += last
		rest = rest[n:]
		for hour := slot / v.hourSlots; n > 0; hour++ {
			inHour := min(n, ceilDiv((hour+1)*v.hourSlots-slot, step))
			v.hourly[hour].Readings += int64(inHour)
			slot, n = slot+inHour*step, n-inHour
		}
	}
}

// addChanges adds how a chain changes the level in the slot of each of its readings, and after the last.
// Inlined, its loop would run out of registers.
//
//go:noinline
func addChanges(changes []int64, slots []int32, heights []int32, base int64) {
	var standing int64
	for i, height := range heights[:len(slots)] {
		changes[slots[i]] += base + int64(height) - standing
		standing = base + int64(height)
	}
	changes[slots[len(slots)-1]+1] -= standing
}

// addUpColumns sorts the values by their slots, an hour at a time, so that a kernel can add those of each. Where a reading
// may stand for several slots, it adds up changes instead: each reading then takes off the one before.
func (d *draft) addUpColumns() {
	v, stands := &d.levels, d.entry.Bridge > 1
	stride := 2*len(d.lanes) | 1
	v.sums, v.terms = buffers.Sized(v.sums, v.hours*v.hourSlots+1), buffers.Sized(v.terms, v.hourSlots*stride)
	v.slots, v.counts = v.slots[:0], buffers.Sized(v.counts, v.hourSlots)
	clear(v.sums)
	for _, l := range d.lanes {
		v.slots = d.appendSlots(v.slots, l)
		if stands {
			d.liftBetween(l.chains)
		}
	}
	var done [MaxLanes]int
	for hour := range v.hours {
		first, slots := hour*v.hourSlots, v.slots
		clear(v.counts)
		for i, l := range d.lanes {
			n := l.readings
			if next := max(done[i], 1); stands {
				v.deal(slots[next:n], l.values[next-1:], -1, first, stride)
			}
			done[i] += v.deal(slots[done[i]:n], l.values[done[i]:], 1, first, stride)
			slots = slots[n:]
		}
		area := &v.hourly[v.first+hour].Area
		for i, n := range v.counts {
			level := exact.Total(v.terms[i*stride:][:n]).Add(v.sums[first+i])
			if stands && first+i > 0 {
				level = level.Add(v.sums[first+i-1])
			}
			v.sums[first+i], *area = level, area.Add(level)
		}
	}
}

// liftBetween adds the changes that take each chain's last value off from its end until the next chain.
func (d *draft) liftBetween(chains []model.Chain) {
	v := &d.levels
	add := func(time int64, term float64) {
		change := &v.sums[int((time-d.day)/d.entry.Period)-v.first*v.hourSlots]
		*change = change.Add(exact.Of(term))
	}
	for i, c := range chains {
		add(c.To, -c.Last)
		if i > 0 {
			add(c.From, chains[i-1].Last)
		}
	}
}

// deal makes values, times a sign, terms of their slots, as far as those lie in the hour with some first slot.
// It returns how many it has taken.
func (v *levels) deal(slots []int32, values []float64, sign float64, first, stride int) int {
	terms, counts := v.terms, v.counts
	for i, slot := range slots {
		at := int(slot) - first
		if at >= len(counts) {
			return i
		}
		terms[at*stride+int(counts[at])] = sign * values[i]
		counts[at]++
	}
	return len(slots)
}

func (d *draft) writeHours() {
	var readings [dayHours]int64
	var areas [dayHours]exact.Sum
	var day exact.Sum
	for i, hour := range &d.levels.hourly {
		readings[i], areas[i], day = hour.Readings, hour.Area, day.Add(hour.Area)
	}
	d.out, d.entry.area = appendSums(codec.AppendList(d.out, readings[:]), areas[:]), day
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
	areas := v.sums[hour*v.hourSlots:][:v.hourSlots] // nothing needs the levels any more
	for i := 1; i < len(areas); i++ {
		areas[i] = areas[i].Add(areas[i-1])
	}
	d.out = appendSums(d.out, areas)
}
