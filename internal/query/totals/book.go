package totals

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
)

// book has the records of one slice and metric. Every lane is in one state in all of them.
type book struct {
	keeper *Keeper
	// planned is the newest roster that a question has asked for.
	planned atomic.Pointer[Roster]
	used    atomic.Int64 // the keeper's clock
	wished  atomic.Bool
	// missed tells that a question has lacked more records than were stored, and failures counts those that unfit lanes have kept
	// from being made.
	missed   atomic.Bool
	failures atomic.Int32
	unfitIn  atomic.Int64 // the latest of their midnights
	// undividedTo is the end of the last stored record whose families have failed a question. It is only a hint.
	undividedTo atomic.Int64
	// filled is some days in which all the fit lanes had a record, when they were last read. It is only a hint.
	filled atomic.Pointer[model.Span]

	latch    latch   // guards the rest
	roster   *Roster // of the records
	follower *view.Follower
	// version rises whenever changes are taken from the follower.
	version uint64
	// recorded covers the days of the records.
	recorded model.Span
	// limits has, for each lane, the limits that still hold, and broken the lanes that have broken one.
	limits []model.Limits
	broken Lanes
	// redeclared tells that the limits are yet to be read for the roster.
	redeclared bool
	closed     bool
	// Only the latch's holder changes these. They go by the remainder of the number of the bundle, or of the day.
	bundles [bookDays/bundleDays + 2]atomic.Pointer[bundle]
	newest  [bookDays]atomic.Pointer[record] // those of the entries, for a look without the latch
	days    [bookDays]entry
}

// bookDays is the most days that a range touches, with the one that a hold reaches into it from.
const bookDays = mostDays + 2

// entry is the record of a day, if any. It repeats what names that, so a look-up reads nothing else.
type entry struct {
	lanes Lanes
	day   int64 // its midnight
	*record
	used int64
}

func (b *book) entryOf(midnight int64) *entry { return &b.days[uint64(midnight)/model.Day%bookDays] }

func (b *book) newestOf(midnight int64) *atomic.Pointer[record] {
	return &b.newest[uint64(midnight)/model.Day%bookDays]
}

// lookUp returns the entry that has the record of some lanes in a day, or nil.
func (b *book) lookUp(midnight int64, lanes Lanes) *entry {
	e := b.entryOf(midnight)
	if e.day != midnight || e.lanes != lanes || !e.usable() {
		return nil
	}
	return e
}

// each yields the entries that have a record in the days that a span touches.
func (b *book) each(span model.Span) iter.Seq[*entry] {
	return func(yield func(*entry) bool) {
		span = span.Intersect(b.recorded)
		from := model.Floor(span.From, model.Day)
		for midnight := from; midnight < min(span.To, from+bookDays*model.Day) && !span.Empty(); midnight += model.Day {
			e := b.entryOf(midnight)
			if e.record != nil && e.day >= from && e.day < span.To && !yield(e) {
				return
			}
		}
	}
}

// set puts a record in the place of its day.
func (b *book) set(r *record) {
	e := b.entryOf(r.midnight)
	if e.record != nil && e.day != r.midnight {
		b.filled.Store(nil)
	}
	b.keeper.bytes.Add(r.bytes() - e.bytes())
	b.replace(e, r.midnight, r)
	*e, b.recorded = entry{r.lanes, r.midnight, r, b.keeper.now()}, hull(b.recorded, r.day())
}

// drop takes an entry's record away. It is loaded or derived again when a question needs it.
func (b *book) drop(e *entry) {
	b.keeper.bytes.Add(-e.bytes())
	b.replace(e, e.day, nil)
	*e = entry{}
	b.filled.Store(nil)
}

// replace comes before an entry gets the record of a day, or nil.
func (b *book) replace(e *entry, midnight int64, r *record) {
	if e.record != nil {
		b.bundleOf(e.day).Store(nil)
	}
	b.newestOf(midnight).Store(r)
}

// hull returns the shortest span that covers two, of which either may be empty.
func hull(a, b model.Span) model.Span {
	if a.Empty() {
		return b
	} else if b.Empty() {
		return a
	}
	return model.Span{From: min(a.From, b.From), To: max(a.To, b.To)}
}

// remove drops the records for which gone is true.
func (b *book) remove(gone func(e *entry) bool) {
	b.recorded = model.Span{}
	for i := range b.days {
		e := &b.days[i]
		if e.record != nil && gone(e) {
			b.drop(e)
		} else if e.record != nil {
			b.recorded = hull(b.recorded, e.record.day())
		}
	}
}

// forget drops the records that have a lane in some time.
func (b *book) forget(lane int, span model.Span) {
	for e := range b.each(span) {
		if e.lanes.Has(lane) {
			b.drop(e)
		}
	}
}

// reset forgets all that rests on facts.
func (b *book) reset() {
	b.remove(func(*entry) bool { return true })
	if b.follower != nil {
		b.follower.Stop()
	}
	b.roster, b.follower, b.limits, b.broken = nil, nil, nil, Lanes{}
	b.version++
}

// state is the records of some lanes in consecutive days, all of one state of the facts.
type state struct {
	// reached has the days of a question, after the day before if a hold reaches into that, and records has only the first.
	// A record is nil if none of the lanes is alive in its day.
	reached, records []*record
	// bundles has, for each day that is reached, the bundle that begins with it, or nil.
	bundles []*bundle
	broken  Lanes
	version uint64
	// whole tells that a question adds up all the lanes, so that the totals of whole hours serve it.
	whole bool
}

// errUnserved says that the question must be answered from the readings.
var errUnserved = errors.New("no running totals serve")

// derivedTogether is how many days are derived before other questions may use the book.
const derivedTogether = 8

// read sets a state to the records of some lanes in a span. They have every fact that the shard had when read was called.
func (b *book) read(ctx context.Context, st *state, m *maker, shard view.Shard, s *Sheaf, q *Question) error {
	// Writes may spoil records as quickly as they are derived.
	for range mostDays/derivedTogether + 4 {
		complete, err := b.readSome(st, m, shard, s, q)
		if err != nil {
			return err
		}
		if complete {
			st.records = st.reached[len(st.reached)-int(q.Whole(model.Day).Length()/model.Day):]
		}
		if complete && m.checker.checkState(st, q, s.Roster.pace, b.keeper.now()) {
			return nil
		}
		if ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return errUnserved
}

// readSome is read, but derives only a few of the records that are lacking.
func (b *book) readSome(st *state, m *maker, shard view.Shard, s *Sheaf, q *Question) (complete bool, _ error) {
	if !b.latch.take() {
		return false, errUnserved
	}
	defer b.latch.release()
	sound := false
	defer func() {
		if !sound { // a fault in a file may have ended a patch halfway
			b.reset()
		}
	}()
	complete, err := b.readLatched(st, m, shard, s, q)
	sound = true
	return complete, err
}

func (b *book) readLatched(st *state, m *maker, shard view.Shard, s *Sheaf, q *Question) (complete bool, _ error) {
	followed, sealed, err := view.Followed(shard, b.follower, q.From-s.Roster.reach)
	if err != nil || b.closed || sealed && !b.keeper.Audit || s.Roster != b.roster && s.Roster != b.planned.Load() {
		return false, errUnserved
	}
	if !followed {
		b.reset()
	}
	defer m.close()
	m.changes, m.unfit = m.changes[:0], Lanes{}
	days, now := s.Roster.reached(q.Span), b.keeper.now()
	if s.Roster != b.roster {
		err = b.adopt(m, shard, s.Roster)
	}
	lacking := b.look(st, s.Lanes, days, now)
	mayDerive := func() bool { return lacking <= mostInQuestion || q.fills || b.keeper.Audit }
	if err == nil && (b.redeclared || lacking > 0 || b.follower.Changed()) {
		err = b.catchUp(m, shard, s.Lanes, days, lacking > 0)
		lacking = b.look(st, s.Lanes, days, now)
	}
	if err == nil && lacking > 0 && isEmpty(without(s.Lanes, m.lanes)) {
		err = b.load(st, m, s.Lanes, days, q)
		lacking = b.look(st, s.Lanes, days, now)
	}
	if err != nil {
		b.reset()
		return false, errUnserved
	}
	st.broken, st.version = b.broken, b.version
	if lacking == 0 && s.Lanes == b.roster.fit {
		b.noteFilled(days)
	}
	if lacking == 0 || !isEmpty(without(s.Lanes, m.lanes)) {
		return lacking == 0, nil
	}
	if !mayDerive() {
		b.missed.Store(true)
		if !q.loads {
			b.keeper.wish(*s, q.Span)
		}
		return false, errUnserved
	}
	if m.InPages() && !b.keeper.Audit {
		return false, errUnserved
	}
	return lacking <= derivedTogether, b.derive(st, m, s.Lanes, days, q.Inventory)
}

func (b *book) noteFilled(days model.Span) {
	known := b.filled.Load()
	if known != nil && known.From <= days.To && days.From <= known.To {
		days = hull(days, *known)
	}
	if known == nil || days.Length() > known.Length() {
		b.filled.Store(new(days))
	}
}

// look gives a state the records that the book has, and returns how many it lacks.
func (b *book) look(st *state, lanes Lanes, days model.Span, now int64) (lacking int) {
	st.reached, st.bundles = st.reached[:0], zeroed(st.bundles, int(days.Length()/model.Day))
	inBundles := bundled(days)
	var alive Lanes
	for midnight, until := days.From, days.From; midnight < days.To; midnight += model.Day {
		if midnight >= until {
			alive, until = b.roster.aliveOn(midnight)
			alive = both(lanes, alive)
		}
		if midnight%bundleLength == 0 && inBundles.Contains(midnight) && until >= midnight+bundleLength && !isEmpty(alive) {
			u := b.useBundle(midnight, alive, now)
			if u != nil {
				st.bundles[len(st.reached)] = u
				st.reached, midnight = append(st.reached, u.records[:]...), midnight+bundleLength-model.Day
				continue
			}
		}
		var r *record
		if !isEmpty(alive) {
			e := b.lookUp(midnight, alive)
			if e == nil {
				lacking++
			} else {
				r, e.used = e.record, now
			}
		}
		st.reached = append(st.reached, r)
	}
	return lacking
}

// derive makes the first records that a state lacks, from the maker's snapshot.
func (b *book) derive(st *state, m *maker, lanes Lanes, days model.Span, declared *inventory.Snapshot) error {
	var neighbour *record
	for i, left := 0, derivedTogether; i < len(st.reached) && left > 0; i++ {
		midnight := days.From + int64(i)*model.Day
		alive, _ := b.roster.aliveOn(midnight)
		alive = both(lanes, alive)
		if st.reached[i] == nil && !isEmpty(alive) {
			if neighbour == nil && i+1 < len(st.reached) {
				neighbour = st.reached[i+1]
			}
			r, err := m.derive(alive, b.roster.divide(alive), midnight, b.limits, neighbour, declared)
			if err != nil {
				return err
			} else if r == nil {
				b.roster.exclude(m.unfit, midnight)
				return errUnserved
			}
			b.set(r)
			b.keeper.derived.Add(1)
			st.reached[i], left = r, left-1
		}
		neighbour = st.reached[i]
	}
	return nil
}

func (r *Roster) metric() uint32 { return r.sources[0].ID.Metric() }

// name returns what files call the roster's book.
func (r *Roster) name() uint64 {
	return hashWords(uint64(r.sources[0].StoredAs()), uint64(r.sources[0].Start))
}

// kept returns the days from the first record to the last, with those of a span.
func (b *book) kept(span model.Span) model.Span {
	span = hull(span, b.recorded)
	return model.Span{From: max(span.From-b.roster.reach, b.roster.horizon), To: span.To}
}

// catchUp patches all records, and leaves the maker with the snapshot that they then agree with. If records are to be
// derived, that has some lanes in some days.
func (b *book) catchUp(m *maker, shard view.Shard, lanes Lanes, days model.Span, derives bool) error {
	r, span := b.roster, b.kept(days)
	m.changes, b.version = b.follower.Take(m.changes), b.version+1
	wanted, taken := lanesOf(m.changes), len(m.changes)
	if b.redeclared {
		wanted, b.redeclared = r.all, false
	} else if derives {
		wanted = Either(wanted, lanes)
	}
	// The snapshot may have later changes too, which the follower will tell again.
	for {
		err := m.open(shard, r, wanted, span)
		if err != nil {
			return err
		}
		m.changes = b.follower.Peek(m.changes[:taken])
		if !m.FollowedBy(b.follower) {
			return errUnserved
		} else if isEmpty(without(lanesOf(m.changes), wanted)) {
			break
		}
		m.close()
		wanted = r.all
	}
	b.checkLimits(m)
	return b.patch(m)
}

func lanesOf(changes []view.Change) (lanes Lanes) {
	for _, c := range changes {
		include(&lanes, c.Source)
	}
	return lanes
}

// checkLimits takes the limits of the snapshot's lanes, and forgets the records that rest on others.
func (b *book) checkLimits(m *maker) {
	known := len(b.limits)
	b.limits = append(b.limits, make([]model.Limits, len(b.roster.sources)-known)...)
	for i, lane := range m.laneAt {
		limits, broken := b.roster.sources[lane].Limits(m.Extremes(i))
		if int(lane) < known && limits != b.limits[lane] {
			b.forget(int(lane), model.Always)
		}
		b.limits[lane] = limits
		if broken != b.broken.Has(int(lane)) {
			b.broken.Flip(int(lane))
		}
	}
}

// patch gives all records the maker's changes.
func (b *book) patch(m *maker) error {
	var touched model.Span
	for i := range m.changes {
		c := &m.changes[i]
		c.Span = m.touched(*c)
		touched = hull(touched, c.Span)
	}
	for e := range b.each(touched) {
		r, err := m.patch(e.record, m.changes)
		if err != nil {
			return err
		} else if r == e.record {
			continue
		}
		b.keeper.patched.Add(1)
		if r == nil {
			b.drop(e)
		} else {
			b.set(r)
		}
	}
	return nil
}

// unchanged tells whether a state still has all the facts, up to those of a snapshot.
func (b *book) unchanged(st *state, r *view.Reader) bool {
	if !b.latch.take() {
		return false
	}
	defer b.latch.release()
	return st.version == b.version && r.FollowedBy(b.follower) && !b.follower.Changed()
}
