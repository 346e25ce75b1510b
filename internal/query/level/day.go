package level

import (
	"sync/atomic"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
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

	columns  [totalColumns]*dayColumn // nil if 0 throughout
	presence presence
	census   census
}

// dayColumn is one column of a day.
type dayColumn struct {
	sum   float64
	codes []byte
	hours [dayHours]hourColumn
}

type hourColumn struct {
	total uint64 // of its codes
	packing
	at uint32 // in the codes
}

// Bytes implements [cache.Entry].
func (d *day) Bytes() int {
	n := int(unsafe.Sizeof(*d)) + d.presence.bytes() + d.census.bytes()
	for _, c := range &d.columns {
		if c != nil {
			n += int(unsafe.Sizeof(*c)) + cap(c.codes)
		}
	}
	return n
}

// With more than manyPanes in a day, most of its memory is read, and waiting for it line by line takes
// longer than the sums do.
const manyPanes = 16

// prefetch asks for the columns from some on, and the presence, all at once.
func (d *day) prefetch(first column) {
	for _, c := range d.columns[first:] {
		if c != nil {
			vector.Prefetch(c.hours[:])
		}
	}
	vector.Prefetch(d.presence.words)
	for _, c := range d.columns[first:] {
		if c != nil {
			vector.Prefetch(c.codes)
		}
	}
}

// addPanes adds each pane's slots in this day to its sum. Origin is the day's first slot, an hour has so many,
// and the first pane is the first that overlaps the day.
func (c *dayColumn) addPanes(sums []float64, cuts []int64, origin int64, slots int) {
	first := int(max(cuts[0]-origin, 0))
	if first == 0 && cuts[1]-origin >= int64(dayHours*slots) {
		sums[0] += c.sum
		return
	}
	pane, from := 0, first%slots
	for hour := first / slots; hour < dayHours; hour, from = hour+1, 0 {
		h, begin := &c.hours[hour], origin+int64(hour*slots)
		codes, before := c.codes[h.at:], uint64(0)
		if from > 0 {
			before = h.codesBefore(codes, 0, 0, from, slots)
		}
		for from < slots {
			end := cuts[pane+1] - begin
			to := int(min(end, int64(slots)))
			if h.width == 8 {
				sums[pane] += sumRaw(codes[8*from : 8*to])
			} else {
				upTo := h.codesBefore(codes, from, before, to, slots)
				sums[pane], before = sums[pane]+h.sum(upTo-before, to-from), upTo
			}
			if from = to; end <= int64(slots) {
				if pane++; pane == len(cuts)-1 {
					return
				}
			}
		}
	}
}

// codesBefore returns the sum of an hour's codes before one slot, given that before an earlier one. It
// starts from whichever is nearer, that slot or the hour's end. Whole numbers lose nothing by subtraction.
func (h *hourColumn) codesBefore(codes []byte, from int, before uint64, to, slots int) uint64 {
	switch width := int(h.width); {
	case to == slots || width&7 == 0:
		return h.total
	case to == from+1:
		return before + uint64(vector.Code(codes, width, from))
	case to-from <= slots-to:
		return before + vector.SumCodes(codes[from*width:to*width], width)
	default:
		return h.total - vector.SumCodes(codes[to*width:slots*width], width)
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
			if h.width&7 != 0 {
				h.total = vector.SumCodes(packed[at:], int(h.width))
			}
		} else if c != nil {
			*h = c.hours[hour]
			packed = append(packed, c.codes[h.at:][:slots*int(h.width)]...)
		}
		if h.at, used = uint32(at), used || h.packing != (packing{}); h.width == 8 {
			next.sum += sumRaw(packed[at:])
		} else {
			next.sum += h.sum(h.total, slots)
		}
	}
	if *codes = packed; !used {
		return nil
	}
	next.codes = append(make([]byte, 0, len(packed)+vector.Overread), packed...)
	return next
}
