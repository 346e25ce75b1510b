package relay

import (
	"cmp"
	"math"
	"slices"
	"sort"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// stretch is samples that follow each other without a silence. Between two stretches the archive has
// a tail, which samples that come late can fill from either end or from the middle.
type stretch struct {
	// first and last are times of samples, and replica is the sender of the last.
	first, last, replica int64
	// epoch had taken seq readings before the slot boundary next, where the tail begins.
	epoch, seq, next int64
	// touched is when the stretch last grew, by the relay's clock.
	touched int64
	// sealed is set if the epoch's numbers are in doubt, so that only a new one can follow.
	sealed bool
}

const (
	// A stretch is forgotten when there are maxStretches later ones, or it has not grown for
	// stretchLife. Samples from its time are then sent in new epochs, and refused if they are stored already.
	maxStretches = 1024
	stretchLife  = mendWithin * 3 / 2
	// cheapPeriod is the finest for which the archive keeps totals ready.
	cheapPeriod = 5000
)

// periodFor returns the period of a new source. It leaves room for jitter, and for a sender whose
// interval is shortened while the relay's is not.
func periodFor(interval int64) int64 {
	return cadence.Period(interval, max(interval/6, min(interval/2, cheapPeriod)))
}

// feed is a source during one transaction of the spool.
type feed struct {
	*request
	*delivery
	memo
	source *spool.Source
	// book is nil for a source whose samples are numbered as they come.
	book *book
}

// spoolDelivery takes a delivery into the spool. It returns when the source next has something to do, even without
// a delivery, or zero.
func (r *request) spoolDelivery(d *delivery) (wake int64) {
	tx := r.tx
	wasDown := d.downSince != 0
	d.downSince = r.dueSince(d.machine, d.downSince)
	if wasDown && !d.rule.Sum && d.begins() == 0 && tx.Peek(d.machine, d.rule.As) == nil { // it is powered down
		return 0
	}
	if d.rule.Sum && tx.Interval(d.machine, d.rule.As) == 0 && d.begins() == 0 && len(d.unnamed) == 0 && !r.books[d.key].waits() {
		r.keepUps(d)
		return 0
	}
	period := client.Duration(periodFor(r.interval))
	source, err := tx.Source(d.machine, d.rule.As, period)
	if err != nil {
		r.reject(len(d.samples), "%w: relay fewer metrics, or share the machines among several relays. "+
			"Totals are incomplete until the machine %s is retired", err, r.Unnamed)
		d = d.withoutSamples(r.Unnamed)
		source = tx.SourceBeyondLimit(d.machine, d.rule.As, period)
	}
	r.noteFed(d, source)
	f := &feed{request: r, delivery: d, memo: loadMemo(source), source: source}
	if wasScraped(source) { // the relay has been this sender's twin
		source.TwinUntil = max(source.TwinUntil, source.Next)
	}
	hold := client.Duration(cadence.Hold(r.interval))
	if source.Interval != 0 && source.Interval != hold { // --interval has changed, and so has the pace
		f.pace, source.Pace = cadence.Follower{}, 0
	}
	source.Interval = hold
	f.declareKind()
	f.open()
	f.standForTargets()
	f.doubtSamplesAhead()
	f.doubtSamplesBehind()
	switch {
	case d.machine == r.Unnamed && len(d.arrivals) == 0:
	case d.rule.Sum:
		f.book = r.book(d.key)
		f.addUp()
	case r.books[d.key] != nil || r.needsBook(d):
		f.book = r.book(d.key)
		f.choose(f.screen())
	default:
		f.choose(d.samples)
	}
	f.takeRemnants()
	for _, t := range d.disowned {
		if !source.HasRetracted(instant(t)) {
			tx.Retract(source, instant(t))
		}
	}
	wake = f.wakeAt(r.interval)
	if f.book != nil {
		f.forgetHistory()
		wake, f.book.mend = earlier(wake, f.book.wakeAt()), f.book.mendAfter(f.newest)
		if !d.rule.Sum && f.book.isClear() {
			r.dropBook(d.key)
		}
	}
	f.close()
	return wake
}

// earlier returns the earlier of two times, of which zero is none.
func earlier(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// keepUps notes the targets of a machine that has no part of a sum as yet, and so no source.
func (r *request) keepUps(d *delivery) {
	f := &feed{request: r, delivery: d, book: r.book(d.key)}
	f.enter()
	f.newest = f.book.newest
	f.forgetHistory()
}

// open brings the memo into line with what the spool has learnt since it was written.
func (f *feed) open() {
	period := int64(f.source.Period)
	for i := range f.stretches {
		s := &f.stretches[i]
		if s.sealed = s.sealed || f.source.Broken; period != f.period {
			s.next = model.Floor(s.last, period) + period
		}
	}
	f.period = period
	// A marker is of no use once the stretches around it are forgotten.
	f.markers = slices.DeleteFunc(f.markers,
		func(m sample) bool { return f.now-int64(m.value) > stretchLife.Milliseconds() })
	// These were stamped by a clock that has been put right since.
	if !f.isPlausible(f.newest) {
		f.newest, f.clash = 0, 0
	}
	f.lost = slices.DeleteFunc(f.lost, func(span model.Span) bool {
		return span.From > f.now && !f.isPlausible(span.From)
	})
}

// close stores the memo, and gives the spool the source's newest numbers.
func (f *feed) close() {
	for len(f.stretches) > maxStretches ||
		len(f.stretches) > 1 && f.now > f.clock.after("", 0, max(f.stretches[0].touched, f.stretches[1].touched), stretchLife.Milliseconds()) {
		f.stretches = f.stretches[1:]
		f.forgetLost(f.stretches[0].first)
	}
	if n := len(f.stretches); n > 0 {
		newest := f.stretches[n-1]
		f.source.Epoch, f.source.Seq, f.source.Next, f.source.Broken = newest.epoch, newest.seq, newest.next, false
	} else {
		// An epoch with no reading has the source declared, as one tail.
		if due := f.begins(); due != 0 {
			f.tx.Restart(f.source, due)
		}
		if !f.ran.Empty() || f.downSince != 0 { // or the spool would take it for idle
			f.tx.Restart(f.source, f.now)
		}
	}
	if !f.ran.Empty() {
		f.tx.Ran(f.source, f.ran)
	}
	if f.downSince != 0 {
		f.tx.Due(f.source, f.downSince)
		f.tx.KnownSince(f.source, f.downSince, f.downNoted)
	}
	f.tx.Quicken(f.source, client.Duration(f.pace.Pace(f.interval)))
	f.source.Memo = f.bytes()
}

func (f *feed) slot(t int64) int64 { return model.Floor(t, f.period) }

// around returns where a stretch that begins at t belongs, and the stretches before and after that place.
func (f *feed) around(t int64) (at int, left, right *stretch) {
	at = sort.Search(len(f.stretches), func(i int) bool { return f.stretches[i].first > t })
	if at > 0 {
		left = &f.stretches[at-1]
	}
	if at < len(f.stretches) {
		right = &f.stretches[at]
	}
	return at, left, right
}

// covers tells whether time t lies in a stretch, or within a margin of one.
func (f *feed) covers(t, margin int64) bool {
	_, left, right := f.around(t)
	return left != nil && t <= left.last+margin || right != nil && t >= right.first-margin
}

// joins tells whether nothing was due between two samples. A pause must not outlast the hold, or it
// would say that the machine was off.
func (f *feed) joins(from, to int64) bool {
	return !cadence.Silent(to-from, f.pace.Pace(f.interval)) && f.slot(to) <= f.standsIn(from, to) &&
		!f.lostIn(from, to)
}

func (f *feed) standsUntil(t int64) int64 { return f.standsIn(t, t) }

// standsIn returns until when a sample of time t stands, by the hold of the term that has another time.
func (f *feed) standsIn(t, other int64) int64 {
	hold := f.source.HoldAt(other)
	if hold == 0 {
		return model.Forever
	}
	return f.slot(t) + int64(hold)
}

// put numbers a sample, wherever in time it lies. crowded is set if another is known to share its slot.
func (f *feed) put(s sample, crowded bool) {
	at, left, right := f.around(s.time)
	if left != nil {
		f.cross(left, s.time)
	}
	f.tx.Turn(f.source, s.time)
	f.period = int64(f.source.Period)
	slot := f.slot(s.time)
	switch {
	case f.covers(s.time, 0) && f.isAmongOwn(s):
		f.meetInside(s)
		return
	case f.isSpare(s):
		f.count(spare)
		return
	case left != nil && s.time <= left.last, left == nil && f.isAmongBeats(s.time):
		f.meetInside(s)
		return
	}
	step := f.follow(s)
	// One sample of several in a slot would pass for all of them, so such slots stay unknown.
	tooFast := min(step, f.interval) < f.period*9/10
	slotTaken := left != nil && slot < left.next || right != nil && slot >= f.slot(right.first)
	if f.shuns(s.time, crowded || tooFast || slotTaken) {
		f.lose(
			s,
			"%s of %s has several samples in a slot of %v, its declared period: --interval must be the scrape interval, "+
				"and a pair of senders needs a --replica-label",
			f.source.Period,
		)
		return
	}
	if left != nil && left.replica == s.replica {
		f.missFailedScrapes(s, left.last, s.time)
	}
	if right != nil && right.replica == s.replica {
		f.missFailedScrapes(s, s.time, right.first)
	}
	this := left
	if left == nil || !f.joins(left.last, s.time) {
		if left != nil {
			f.vouch(left, slot)
		}
		f.stretches = slices.Insert(f.stretches, at, stretch{first: s.time, epoch: slot, next: slot})
		this, at = &f.stretches[at], at+1
	}
	f.extend(this, s)
	if at < len(f.stretches) && f.joins(s.time, f.stretches[at].first) {
		f.cross(this, f.stretches[at].first)
		f.mark(this, f.slot(f.stretches[at].first))
		f.stretches[at].first, f.stretches[at].touched = this.first, f.now
		f.stretches = slices.Delete(f.stretches, at-1, at)
	}
}

// isSpare tells whether a twin has given a sample so near to this one that it has no place.
func (f *feed) isSpare(s sample) bool {
	_, left, right := f.around(s.time)
	near := f.pace.Pace(f.interval) / 2
	return left != nil && left.replica != s.replica && (s.time-left.last <= near || s.time < left.next) ||
		right != nil && right.replica != s.replica && right.first-s.time <= near ||
		f.twinGave(s) && f.isSettled(s.time)
}

// cross takes a stretch over the seams up to its next sample. Neither term sees the other's facts, so a pause over a seam
// takes a mark in one and an epoch in the other.
func (f *feed) cross(left *stretch, t int64) {
	for _, seam := range f.tx.Seams(f.source, max(left.last+1, left.next), t) {
		unbroken := !f.lostIn(left.next, t) && !left.sealed && !cadence.Silent(t-left.last, f.pace.Pace(f.interval))
		if left.sealed = !unbroken || seam > f.standsUntil(left.last); !left.sealed {
			f.mark(left, seam)
			left.epoch, left.seq = seam, 0
		}
	}
}

// follow learns the pace from a sample, and returns its step from the one before, if that is known.
func (f *feed) follow(s sample) (step int64) {
	step = math.MaxInt64
	if s.time <= f.newest {
		return step
	}
	if f.newest != 0 && s.replica == f.newestReplica {
		step = s.time - f.newest
		f.pace.Observe(step, f.interval)
	}
	if f.newest, f.newestReplica = s.time, s.replica; cadence.Silent(f.pace.Steady, f.interval) {
		f.slowPace = client.Duration(f.pace.Steady)
	}
	return step
}

// extend gives a sample the next number of a stretch. A value that is not finite shows as a gap.
func (f *feed) extend(this *stretch, s sample) {
	if this.sealed {
		this.epoch, this.seq, this.sealed = this.next, 0, false
	}
	if start := f.source.Start; this.epoch < start && s.time >= start { // the archive takes no epoch from before the start
		f.mark(this, start) // for when the readings before it are admitted
		this.epoch, this.seq = this.next, 0
	}
	slot := f.slot(s.time)
	if math.IsNaN(s.value) || math.IsInf(s.value, 0) {
		f.mark(this, slot) // keep the gap to its own slot
		this.seq++
		f.mark(this, slot+f.period)
		f.tx.GiveUp(f.source, this.epoch, slot+f.period)
		f.tx.Ran(f.source, instant(s.time))
	} else {
		this.seq, this.next = this.seq+1, slot+f.period
		if s.scrape != nil {
			f.tx.PutScrape(f.source, this.epoch, this.seq, s.time, f.rule.target, *s.scrape)
		} else {
			f.tx.Put(f.source, this.epoch, this.seq, s.time, s.value)
		}
	}
	this.last, this.replica, this.touched = s.time, s.replica, f.now
	if f.twinWasAhead(s) {
		f.source.TwinUntil = max(f.source.TwinUntil, s.time)
	}
	f.noteTaken(s)
	f.count(taken)
}

// mark says that a stretch took nothing more before a slot boundary.
func (f *feed) mark(s *stretch, through int64) {
	if through > s.next {
		s.next = through
		f.tx.Put(f.source, s.epoch, s.seq, through, math.NaN())
	}
}

// vouch shortens the tail between a stretch and a later slot, to begin when the next sample was due.
func (f *feed) vouch(s *stretch, slot int64) {
	if s.sealed {
		return
	}
	quiet := f.pace.Quiet(f.interval)
	f.mark(s, min(f.slot(s.last+quiet), slot-f.period, f.standsUntil(s.last), f.standsIn(s.last, slot), f.firstLost(s.next, slot)))
}
