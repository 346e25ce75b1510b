package dayfile

import (
	"cmp"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/codec"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Hours gives what the chains of a group with totals have in each hour.
func (g *Group) Hours(dst *[dayHours]Hour) error {
	b, err := g.Bytes(HoursRecord)
	if err != nil {
		return err
	}
	var areas [dayHours]exact.Sum
	r := codec.Reader{B: b}
	readings := r.List(dayHours)
	readSums(&r, areas[:])
	for i := range dst {
		dst[i] = Hour{readings.At(i), areas[i]}
	}
	return g.failure(r.Err())
}

// rowTotals is the record of the totals of rows.
type rowTotals struct {
	scale
	hours [dayHours + 1]hourCodes // the last has only an area
}

// hourCodes has the level in each slot of an hour, as least + code.
type hourCodes struct {
	before, least int64 // before is the area from midnight to the hour
	width         int
	codes         []byte
}

func (g *Group) readRowTotals(t *rowTotals, hourSlots int) error {
	const hourSize = 17
	b, err := g.Bytes(TotalsRecord)
	if err != nil {
		return err
	}
	r := codec.Reader{B: b}
	t.scale = readScale(&r)
	first := r.Int(dayHours)
	table := r.Bytes(hourSize * r.Int(dayHours-first))
	for i := first; i < dayHours; i++ {
		h, next := &t.hours[i], &t.hours[i+1]
		if len(table) == 0 {
			next.before = h.before
			continue
		}
		next.before, h.least, h.width = int64(le.Uint64(table)), int64(le.Uint64(table[8:])), int(table[16])
		h.codes, table = r.Bytes(h.width*hourSlots), table[hourSize:]
		if h.width > 8 || h.width&(h.width-1) != 0 {
			r.Fail()
		}
	}
	return g.failure(r.Err())
}

// area returns that of the slots from one to before another.
func (h *hourCodes) area(from, to int) int64 {
	area, codes := h.least*int64(to-from), h.codes[from*h.width:to*h.width]
	switch {
	case h.width == 8 || len(codes) == 0:
	case to-from == 1: // the slot of an edge
		return area + int64(vector.Code(codes, h.width, 0))
	default:
		return area + int64(vector.SumCodes(codes, h.width))
	}
	for ; len(codes) > 0; codes = codes[8:] {
		area += int64(le.Uint64(codes))
	}
	return area
}

// addTo adds the levels of n slots from one on, to the sums from some index on.
func (h *hourCodes) addTo(to *vector.Sums, at, from, n int, s scale) {
	base, unit := float64(h.least)*float64(s.factor), float64(s.factor)
	by, ok := to.Room(math.Abs(base)+unit*float64(uint64(1)<<(8*h.width)-1), s.places)
	switch {
	case ok && h.width == 0:
		vector.Raise(to.Units[at:at+n], base*by)
	case ok && h.width < 8:
		vector.AddCodes(to.Units[at:at+n], h.codes[from*h.width:], h.width, vector.Scale{Base: base * by, Unit: unit * by, Divisor: 1})
	default:
		for i := range n {
			to.Add(at+i, s.sum(h.area(from+i, from+i+1)))
		}
	}
}

// areasWithin gives the areas of columns from the beginning of an hour to the ends of its slots, from some slot on.
func (g *Group) areasWithin(dst []exact.Sum, hour, first int) error {
	b, err := g.Bytes(levelRecords + Record(hour))
	if err != nil || len(b) == 0 {
		clear(dst)
		return err
	}
	r := codec.Reader{B: b}
	readSomeSums(&r, dst, first, int(model.Hour/g.entry.Period))
	return g.failure(r.Err())
}

// AreasBefore sets dst[i] to the area from midnight to the beginning of slots[i], for a group with totals. The slots rise,
// from 0 to the number that a day has.
func (g *Group) AreasBefore(dst []exact.Sum, slots []int) error {
	hourSlots := int(model.Hour / g.entry.Period)
	if g.entry.Kind == Columns {
		return g.columnAreasBefore(dst, slots, hourSlots)
	}
	var t rowTotals
	if err := g.readRowTotals(&t, hourSlots); err != nil {
		return err
	}
	hour, done, area := 0, 0, int64(0) // the area is that before so many slots of the hour
	for i, slot := range slots {
		if slot >= (hour+1)*hourSlots {
			hour = slot / hourSlots
			done, area = 0, t.hours[hour].before
		}
		slot -= hour * hourSlots
		area, done = area+t.hours[hour].area(done, slot), slot
		dst[i] = t.sum(area)
	}
	return nil
}

func (g *Group) columnAreasBefore(dst []exact.Sum, slots []int, hourSlots int) error {
	var hours [dayHours]Hour
	wanted := make([]Record, 0, dayHours)
	for _, slot := range slots {
		if r := levelRecords + Record(slot/hourSlots); slot%hourSlots != 0 && !slices.Contains(wanted, r) {
			wanted = append(wanted, r)
		}
	}
	if err := cmp.Or(g.Hours(&hours), g.Fetch(wanted)); err != nil {
		return err
	}
	var before exact.Sum
	hour := 0
	for i, slot := range slots {
		for ; slot >= (hour+1)*hourSlots; hour++ {
			before = before.Add(hours[hour].Area)
		}
		dst[i] = before
		if slot == hour*hourSlots {
			continue
		}
		if err := g.areasWithin(dst[i:i+1], hour, slot-hour*hourSlots-1); err != nil {
			return err
		}
		dst[i] = dst[i].Add(before)
	}
	return nil
}

// AddLevels adds the level in slot firstSlot + i of the day to sum i, for every such slot that the day has. The group has totals.
func (g *Group) AddLevels(to *vector.Sums, firstSlot int) error {
	hourSlots := int(model.Hour / g.entry.Period)
	slot, end := max(firstSlot, 0), min(firstSlot+len(to.Units), dayHours*hourSlots)
	var t rowTotals
	var err error
	if slot < end && g.entry.Kind == Rows {
		err = g.readRowTotals(&t, hourSlots)
	} else if slot < end {
		err = g.fetchAll(levelRecords+Record(slot/hourSlots), levelRecords+Record((end-1)/hourSlots))
	}
	for hour := slot / hourSlots; slot < end && err == nil; hour++ {
		from, n := slot-hour*hourSlots, min(end, (hour+1)*hourSlots)-slot
		if g.entry.Kind == Rows {
			t.hours[hour].addTo(to, slot-firstSlot, from, n, t.scale)
		} else {
			err = g.addColumnLevels(to, slot-firstSlot, from, n, hour)
		}
		slot += n
	}
	return err
}

// addColumnLevels is [hourCodes.addTo] for an hour of columns.
func (g *Group) addColumnLevels(to *vector.Sums, at, from, n, hour int) error {
	g.room.sums = buffers.Sized(g.room.sums, 1+from+n)
	before, first := g.room.sums, max(from, 1) // the area before each slot
	before[0] = exact.Sum{}
	if err := g.areasWithin(before[first:], hour, first-1); err != nil {
		return err
	}
	for i := range n {
		to.Add(at+i, before[from+i+1].Add(before[from+i].Neg()))
	}
	return nil
}
