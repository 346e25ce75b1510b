package totals

import (
	"math"
	"slices"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// A question about months would mostly wait for memory to bring each day's record. So a book gathers what such a question needs of
// every few days in one place. It drops that as soon as any of their records is replaced.

// bundleDays is how many days that is. The number of the first is a multiple of it.
const bundleDays, bundleLength = 8, 8 * model.Day

// bundle is consecutive records that have the same lanes.
type bundle struct {
	midnight int64
	lanes    Lanes
	records  [bundleDays]*record
	// shelf is the file of all those that are stored, if any is.
	shelf *shelf
	outline
	// used is the last use that the book's entries have been told of. The book's latch guards it.
	used int64
	// trustedUntil is no later than that of any record's block, for the kinds in wholeBlocks.
	trustedUntil [slotsBlock + 1]atomic.Int64
	sums         atomic.Pointer[bundleSums]
}

// outline is what a question must know of some records before it reads any.
type outline struct {
	extent
	sparse, blind Lanes
}

// add takes in the outline of other days.
func (o *outline) add(other outline) {
	switch {
	case o.lanes == 0:
		o.extent = other.extent
	case o.scale == other.scale:
		o.size = max(o.size, other.size)
	default:
		finest := o.finest(other.scale)
		o.scale, o.size = finest, max(o.size*o.in(finest), other.size*other.in(finest))
	}
	o.lanes, o.sparse, o.blind = max(o.lanes, other.lanes), Either(o.sparse, other.sparse), Either(o.blind, other.blind)
}

func (r *record) outline() outline {
	return outline{extent{r.scale, max(r.size+2*r.depth, 1), int64(len(r.laneOf))}, r.sparse, r.blind}
}

// outline returns the outline of all the days that a state reaches.
func (st *state) outline() (all outline) {
	for day := 0; day < len(st.reached); day++ {
		if st.bundles[day] != nil {
			all.add(st.bundles[day].outline)
			day += bundleDays - 1
		} else if st.reached[day] != nil {
			all.add(st.reached[day].outline())
		}
	}
	return all
}

// bundleSums is what a bundle's records have in their blocks of figures.
type bundleSums struct {
	days [bundleDays]dayTotal
	// counts adds up those of the records. It is nil if a count of so many slots might not fit.
	counts []uint16
}

// dayTotal is the sums of a whole record, in its scale.
type dayTotal struct {
	sums
	scale
}

// summed returns the sums of a bundle whose blocks of figures have been checked.
func (u *bundle) summed(p pace) *bundleSums {
	made := u.sums.Load()
	if made != nil {
		return made
	}
	made = new(bundleSums)
	if bundleLength/p.period <= math.MaxUint16 {
		made.counts = make([]uint16, len(u.records[0].counts))
	}
	for day, r := range u.records {
		made.days[day] = dayTotal{r.hours[dayHours].before, r.scale}
		for i := range made.counts {
			made.counts[i] += r.counts[i]
		}
	}
	u.sums.Store(made)
	return made
}

// isTrusted tells whether the records' blocks of some kind need no check yet.
func (u *bundle) isTrusted(kind int, now int64) bool {
	if u.trustedUntil[kind].Load() > now {
		return true
	}
	until := int64(math.MaxInt64)
	for _, r := range u.records {
		if r.place != nil && r.place.blocks[kind].size > 0 {
			until = min(until, r.place.blocks[kind].trustedUntil.Load())
		}
	}
	u.trustedUntil[kind].Store(until)
	return until > now
}

// bundleBytes returns the memory that the bundle which begins with a record may take.
func (r *record) bundleBytes() int {
	if r.midnight%bundleLength != 0 {
		return 0
	}
	return sizeOf[bundle]() + sizeOf[bundleSums]() + 2*len(r.counts)
}

// bundleOf returns the place of the bundle that has a day.
func (b *book) bundleOf(midnight int64) *atomic.Pointer[bundle] {
	return &b.bundles[uint64(midnight)/bundleLength%uint64(len(b.bundles))]
}

// bundled returns the days that bundles may serve, of those that a question reaches. The last day is left out, since the range may
// end in it, and writes keep replacing its record.
func bundled(days model.Span) model.Span {
	return model.Span{From: model.Ceil(days.From, bundleLength), To: model.Floor(days.To-model.Day, bundleLength)}
}

// useBundle returns the bundle of some lanes that begins at a midnight, or nil if its records are lacking or lie in two files.
func (b *book) useBundle(midnight int64, lanes Lanes, now int64) *bundle {
	u := b.bundleOf(midnight).Load()
	if u == nil || u.midnight != midnight || u.lanes != lanes || u.shelf != nil && u.shelf.distrusted.Load() {
		u = b.newBundle(midnight, lanes)
		b.bundleOf(midnight).Store(u)
	}
	if u != nil && u.used != now {
		u.used = now
		for day := range int64(bundleDays) {
			b.entryOf(midnight + day*model.Day).used = now
		}
	}
	return u
}

func (b *book) newBundle(midnight int64, lanes Lanes) *bundle {
	var records [bundleDays]*record
	var file *shelf
	for day := range records {
		e := b.lookUp(midnight+int64(day)*model.Day, lanes)
		if e == nil || e.place != nil && file != nil && e.place.shelf != file {
			return nil
		}
		records[day] = e.record
		if e.place != nil {
			file = e.place.shelf
		}
	}
	u := &bundle{midnight: midnight, lanes: lanes, records: records, shelf: file, used: -1}
	for _, r := range records {
		u.add(r.outline())
	}
	return u
}

// appendDayTotals appends, for each record of a state, its total if a plan needs no more of it and a bundle has that, and else nil.
// The records have some parts.
func (st *state) appendDayTotals(totals []*dayTotal, p *plan, parts []*part) []*dayTotal {
	first := len(totals)
	totals = slices.Grow(totals, len(st.records))[:first+len(st.records)]
	clear(totals[first:])
	for begins, u := range st.bundlesOfRecords() {
		if u == nil || st.records[begins] == nil || parts[begins] != nil {
			continue
		}
		own := u.summed(p.pace)
		vector.PrefetchAt(&own.days)
		for day := range own.days {
			if p.isWhole(begins + day) {
				totals[first+begins+day] = &own.days[day]
			}
		}
	}
	return totals
}

// bundlesOfRecords returns the state's bundles by the index of their first record.
func (st *state) bundlesOfRecords() []*bundle { return st.bundles[len(st.bundles)-len(st.records):] }
