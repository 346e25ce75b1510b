package level

import (
	"sync/atomic"
	"unsafe"

	"github.com/lacuna-archive/lacuna/internal/base/buffers"
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/internal/store/tile"
	"github.com/lacuna-archive/lacuna/model/exact"
)

// Totals have the first four columns of a curve, and these counts of sources in each slot.
const (
	alive      = iota // between their start and their end
	inFullGap         // in a gap that has a reading for each slot
	inTail            // in a tail
	idle              // alive, without a stored reading, and in neither of those
	inLooseGap        // in any other gap; they are idle too
	standing          // with a level from a stored reading, if that can be one of an earlier slot
	countColumns

	levelColumns = int(upper) + 1
	dayHours     = 24
)

// day is a cohort's totals for each slot of some hours of one day. It never changes once it is shared,
// except for the notes of what it was last checked against.
//
// A question visits tens of thousands of days, so its time goes to waiting for memory. A day's slices
// therefore lie in one block, and what a bucket's edge needs of an hour lies together.
type day struct {
	// members is a checksum of what is declared about the cohort's sources in this day, and
	// cohort that of a whole cohort which had those members.
	members uint64
	cohort  atomic.Uint64
	// current is a state of the store's whole day in which every hour was found to be up to date.
	current atomic.Uint64

	// kept has the columns of levels that are not 0 throughout, and sums the whole day of each.
	kept    [levelColumns]column
	columns uint8 // how many those are
	slots   int   // in an hour
	sums    []exact.Sum
	levels  []hourLevel // by hour, and then by kept column
	hours   []hour      // and one more, which has only what lies before it

	levelCodes, countCodes, presence []byte
	phases
	census census

	bytes  int
	stamps *[dayHours]stamp
}

// stamp is the state of the store that an hour was derived from: the last change to that hour in the
// shard, and the last change to the cohort's own sources in any hour. It is zero if the hour is absent.
type stamp struct{ hour, cohort uint64 }

// hour has the counts of an hour, in one line of a processor's cache. A slot's count is its base plus
// its code, if the column has any.
type hour struct {
	before [countColumns]uint32 // the sum over the day's earlier slots
	base   [countColumns]uint16
	width  [countColumns]uint8 // of a code, in bytes
	// listed tells that its presence is a list of changes.
	listed bool
	// Its bytes begin at these indexes of the day's, and end where those of the next hour begin.
	levelsAt, countsAt, presenceAt uint32
	_                              [8]byte
}

// noDay is a day in which no source of the cohort had begun.
var noDay = &day{hours: make([]hour, dayHours+1), stamps: new([dayHours]stamp)}

func (d *day) lanes() int { return len(d.latest) }

// levelsOf returns the kept columns of an hour, and their codes.
func (d *day) levelsOf(hour int) ([]hourLevel, []byte) {
	n := int(d.columns)
	return d.levels[hour*n:][:n], d.levelCodes[d.hours[hour].levelsAt:d.hours[hour+1].levelsAt]
}

func (d *day) countCodesOf(hour int) []byte {
	return d.countCodes[d.hours[hour].countsAt:d.hours[hour+1].countsAt]
}

func (d *day) presenceOf(hour int) []byte {
	return d.presence[d.hours[hour].presenceAt:d.hours[hour+1].presenceAt]
}

// addHours adds the levels of the hours from one to another to a sum for each kept column.
func (d *day) addHours(sums []exact.Sum, from, to int) {
	for hour := from; hour < to && d.columns > 0; hour++ {
		levels, codes := d.levelsOf(hour)
		for i := range levels {
			if h := &levels[i]; !h.empty() {
				sums[i], codes = sums[i].Add(h.whole(codes, d.slots)), codes[h.size:]
			}
		}
	}
}

// prefetch asks for the fields that a question reads.
func (d *day) prefetch() { vector.Prefetch(unsafe.Slice(d, 1)) }

// addSlots adds the levels of the slots from some slot of the day on to a curve.
func (d *day) addSlots(c *curve, first int) {
	if d.columns == 0 {
		return
	}
	var columns [levelColumns]*vector.Sums
	for i, k := range d.kept[:d.columns] {
		columns[i] = c.column(k)
	}
	hour, from, end := first/d.slots, first%d.slots, (first+c.steps-1)/d.slots+1
	vector.Prefetch(d.levels[hour*int(d.columns) : end*int(d.columns)])
	vector.Prefetch(d.levelCodes[d.hours[hour].levelsAt:d.hours[end].levelsAt])
	codes := d.levelCodes[d.hours[hour].levelsAt:]
	for at := 0; hour < end; hour, from = hour+1, 0 {
		n, levels := min(c.steps-at, d.slots-from), d.levels[hour*int(d.columns):][:d.columns]
		for i := range levels {
			levels[i].addTo(columns[i], at, n, codes, from)
			codes = codes[levels[i].size:]
		}
		at += n
	}
}

// block hands out the slices of one piece of memory. Their elements must hold no pointers.
type block struct {
	words []uint64
	used  int
}

// place moves a slice into the block. While that has no memory, it only counts the room that is needed.
// Kernels may read past the slice's end, as far as its capacity.
func place[T any](b *block, s *[]T) {
	const word = 8
	size, at := int(unsafe.Sizeof((*s)[0])), b.used
	b.used += (len(*s)*size + word - 1) / word
	if b.words != nil {
		moved := unsafe.Slice((*T)(unsafe.Pointer(&b.words[at])), (len(b.words)-at)*word/size)
		*s = moved[:copy(moved, *s)]
	}
}

// seal moves the slices of a new day, which are borrowed, to memory of its own.
func (d *day) seal() {
	var b block
	stamps := d.stamps[:]
	for range 2 {
		if b.used > 0 {
			b = block{words: buffers.Sized[[]uint64](nil, b.used+len(tile.Set{})+1)}
		}
		place(&b, &d.hours)
		place(&b, &d.levels)

		place(&b, &d.latest)
		place(&b, &d.jittered)
		place(&b, &d.census.sums)
		place(&b, &d.census.tails)
		place(&b, &d.census.looseGaps)
		place(&b, &d.levelCodes)
		place(&b, &d.countCodes)
		place(&b, &d.presence)
		place(&b, &d.census.fullGaps)
		place(&b, &stamps)
	}
	d.stamps = (*[dayHours]stamp)(stamps)
	d.bytes = int(unsafe.Sizeof(*d)) + 8*cap(b.words) + int(unsafe.Sizeof(exact.Sum{}))*len(d.sums)
}
