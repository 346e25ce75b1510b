package level

import (
	"sync/atomic"
	"unsafe"

	"github.com/lacuna-archive/lacuna/model"
)

// Totals have the first four columns of a curve, and these counts of sources in each slot.
const (
	alive      = upper + 1 + iota // between their start and their end
	inFullGap                     // in a gap that has a reading for each slot
	inTail                        // in a tail
	idle                          // alive, without a stored reading, and in neither of those
	inLooseGap                    // in any other gap; they are idle too
	heldOver                      // without a stored reading, but with an earlier one that stands
	totalColumns
)

const dayHours = 24

// day is a cohort's totals for each slot of some hours of one day. It never changes once it is shared,
// except for the notes of what it was last checked against.
type day struct {
	// members is a checksum of what is declared about the cohort's sources in this day, and
	// cohort that of a whole cohort which had those members.
	members uint64
	cohort  atomic.Uint64
	// stamps has the state of the store that each hour was derived from, or 0 if it is absent. current
	// is a state of the whole day in which every hour was found to be up to date.
	stamps  [dayHours]uint64
	current atomic.Uint64

	columns   [totalColumns]*dayColumn // nil if 0 throughout
	presence  presence
	looseGaps []model.Hole // what these hide in a window is no sum over its slots
}

// dayColumn is one column of a day.
type dayColumn struct {
	sum   float64
	codes []byte
	hours [dayHours]hourColumn
}

type hourColumn struct {
	sum float64
	packing
	at uint32 // in the codes
}

// Bytes implements [cache.Entry].
func (d *day) Bytes() int {
	n := int(unsafe.Sizeof(*d)) + d.presence.bytes() + cap(d.looseGaps)*int(unsafe.Sizeof(model.Hole{}))
	for _, c := range &d.columns {
		if c != nil {
			n += int(unsafe.Sizeof(*c)) + cap(c.codes)
		}
	}
	return n
}

// addPanes adds each pane's slots in this day to its sum. Origin is the day's first slot, an hour has so many,
// and the first pane is the first that overlaps the day.
func (c *dayColumn) addPanes(sums []float64, cuts []int64, origin int64, slots int) {
	from := int(max(cuts[0]-origin, 0))
	hour := from / slots
	from -= hour * slots
	for pane, cut := range cuts[1:] {
		to := cut - origin - int64(hour*slots) // from here on, both count from the hour's first slot
		if hour == 0 && from == 0 && to >= int64(dayHours*slots) {
			sums[pane] += c.sum
			return
		}
		var sum float64
		for ; to >= int64(slots) && hour < dayHours; hour, from, to = hour+1, 0, to-int64(slots) {
			if h := &c.hours[hour]; from == 0 {
				sum += h.sum
			} else {
				sum += h.packing.sum(c.codes[h.at:], from, slots)
			}
		}
		if hour == dayHours {
			sums[pane] += sum
			return
		}
		if h := &c.hours[hour]; int(to) > from {
			sum += h.packing.sum(c.codes[h.at:], from, int(to))
		}
		sums[pane], from = sums[pane]+sum, int(to)
	}
}

// addSlots adds the slots from some slot of the day on to dst.
func (c *dayColumn) addSlots(dst []float64, first, slots int) {
	for hour, from := first/slots, first%slots; len(dst) > 0; hour, from = hour+1, 0 {
		h, n := &c.hours[hour], min(len(dst), slots-from)
		h.addTo(dst[:n], c.codes[h.at:], from)
		dst = dst[n:]
	}
}

// withHours returns a column that has other figures from some hour on. The receiver may be nil. Codes
// is memory to work in.
func (c *dayColumn) withHours(first int, figures []float64, slots int, codes *[]byte) *dayColumn {
	if c == nil && len(figures) == 0 {
		return nil
	}
	next, packed, used := new(dayColumn), (*codes)[:0], false
	for hour := range next.hours {
		h, at := &next.hours[hour], len(packed)
		if i := (hour - first) * slots; i >= 0 && i < len(figures) {
			packed, h.packing = pack(packed, figures[i:i+slots])
			h.sum = h.packing.sum(packed[at:], 0, slots)
		} else if c != nil {
			*h = c.hours[hour]
			packed = append(packed, c.codes[h.at:][:slots*int(h.width)]...)
		}
		h.at, next.sum, used = uint32(at), next.sum+h.sum, used || h.packing != packing{}
	}
	if *codes = packed; !used {
		return nil
	}
	next.codes = append([]byte(nil), packed...)
	return next
}
