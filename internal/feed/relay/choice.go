package relay

import (
	"cmp"
	"slices"
	"time"
)

// choice keeps a source to one series at a time. Senders deliver each series on its own, so another
// may be a successor or a forerunner, as when labels change, or a rival whose samples came first. Its
// samples are held back until a stale marker or an overlap makes that clear.
type choice struct {
	// owner is the series that feeds the source, from the time since on; or zero.
	owner, since int64
	// ownerTarget is what the sender scrapes for the owner.
	ownerTarget int64
	// until is the time of the last sample of the owner, or of any rival of the candidate.
	until int64
	// contested is set once series have overlapped. There is then no owner, until only one is left.
	contested bool
	// held are the samples of the candidate, the latest series after the owner. For the time alone, by
	// the relay's clock, no other series has been heard.
	held                  []sample
	alone, candidateHeard int64
	// strays are earlier samples of other series, which wait for the stale marker that ends each. In a contest they
	// are former candidates', and wait for its end too.
	strays       []sample
	strayArrived int64
	// markers are the stale markers that came last.
	markers []sample
}

const (
	// A candidate takes over without a stale marker once it has been alone for succession, and for
	// four intervals. Strays wait as long.
	succession = 2 * time.Minute
	// longContest is how long strays wait for a contest to end.
	longContest = time.Hour
	maxHeld     = 512
	maxMarkers  = 32
)

const severalSeries = "several series give %s of %s, which is unknown meanwhile: " +
	`choose one with --metric 'NAME{label="value"}', add them up with --metric 'sum(NAME)', or name the --replica-label`

// choose takes those of some samples that are of the one series which feeds the source.
func (f *feed) choose(samples []sample) {
	patience := f.patience(succession)
	if f.contested {
		patience = f.patience(longContest)
	}
	if len(f.strays) > 0 && f.now > f.clock.after(f.sender, f.strays[0].time, f.strayArrived, patience) {
		f.drop(&f.strays)
	}
	for _, r := range f.reports {
		if mayBeOne(r.target, f.ownerTarget) && f.owner != 0 {
			f.noteMarker(sample{time: r.time, series: f.owner, replica: r.replica})
		}
	}
	for _, s := range f.unusable { // nothing tells when such a series has its samples
		isOther := func(other sample) bool { return other.series != s.series && !other.isStale() }
		if f.contested || f.owner != 0 && f.owner != s.series || slices.ContainsFunc(samples, isOther) {
			f.contest()
		}
	}
	for i, s := range samples {
		if s.isStale() {
			f.count(stale)
			f.noteMarker(s)
		} else {
			later := samples[i+1:]
			for len(later) > 0 && later[0].isStale() {
				later = later[1:]
			}
			f.offer(s, later)
		}
		if len(f.held) > 0 && f.ownerHasEnded(f.held[0].time) {
			f.promote()
		}
	}
	f.strays = slices.DeleteFunc(f.strays, func(s sample) bool {
		fits := !f.contested && (f.hasEnded(s.series, s.time, f.until) || s.series == f.owner && s.time <= f.until)
		if fits {
			f.put(s, false)
		}
		return fits
	})
}

func (f *feed) patience(least time.Duration) int64 { return patienceAt(f.interval, least) }

func patienceAt(interval int64, least time.Duration) int64 {
	return max(least.Milliseconds(), 4*interval)
}

// contest leaves the source without an owner, because it has several series.
func (f *feed) contest() {
	f.drop(&f.held)
	f.drop(&f.strays)
	f.owner, f.contested = 0, true
}

// offer deals with a sample, given those that follow it in the delivery.
func (f *feed) offer(s sample, later []sample) {
	var next sample
	if len(later) > 0 {
		next = later[0]
	}
	switch {
	case next.time == s.time && next.series != s.series, !f.contested && f.overlaps(s):
		f.contest()
	case f.owner == 0 && !f.contested:
		f.owner, f.since, f.ownerTarget = s.series, s.time, 0
	}
	if f.contested { // what was stored for this scrape is one series of several
		f.retractAround(s.time)
	}
	switch {
	case s.series == f.owner:
		f.since, f.until, f.alone = min(f.since, s.time), max(f.until, s.time), 0
		f.ownerTarget = updateTarget(f.ownerTarget, s.target)
		if len(f.held) > 0 && f.held[0].time < s.time { // the labels have changed back
			f.makeStrays(f.held)
			f.held = nil
		}
		f.put(s, next.time > s.time && next.replica == s.replica && f.slot(next.time) == f.slot(s.time))
	case f.contested, s.time > f.until && (len(f.held) == 0 || s.time > f.held[0].time || s.series == f.held[0].series):
		f.hold(s)
	case f.covers(s.time, 0):
		f.meetInside(s)
	default:
		f.makeStrays([]sample{s})
	}
}

// overlaps tells whether another series has a sample from the same scrape, or nearly.
func (f *feed) overlaps(s sample) bool {
	rival := func(other sample) bool {
		return other.series != s.series && max(other.time-s.time, s.time-other.time) <= f.interval/2
	}
	if slices.ContainsFunc(f.held, rival) || slices.ContainsFunc(f.strays, rival) {
		return true
	}
	if s.series == f.owner && len(f.held) > 0 && f.held[0].time < s.time {
		return f.held[0].time-f.until <= f.interval/2
	}
	// A retry of a forerunner's sample lies among stored ones too.
	return f.owner != 0 && s.series != f.owner && f.since <= s.time && s.time <= f.until &&
		f.covers(s.time, f.interval/2) && !f.hasEnded(s.series, s.time, f.until)
}

// noteMarker takes a stale marker, by which the sender says that a series had no sample in a scrape.
// Its value becomes the time of its arrival.
func (f *feed) noteMarker(marker sample) {
	if marker.series == f.owner && f.since < marker.time {
		f.missIfJoined(marker)
	}
	marker.value, marker.target = float64(f.now), 0
	f.markers = append(f.markers[max(len(f.markers)+1-maxMarkers, 0):], marker)
}

// hasEnded tells whether a series has a stale marker after one time, and no later than another.
func (f *feed) hasEnded(series, after, by int64) bool {
	return slices.ContainsFunc(f.markers,
		func(m sample) bool { return m.series == series && after < m.time && m.time <= by })
}

// ownerHasEnded tells whether the owner was gone by a time. Prometheus dates a marker up to three
// intervals late when it reloads its targets.
func (f *feed) ownerHasEnded(by int64) bool {
	return f.owner != 0 && f.hasEnded(f.owner, f.until, by+3*f.interval)
}

// hold keeps back a sample of the candidate, which a later series replaces.
func (f *feed) hold(s sample) {
	if len(f.held) > 0 && f.held[0].series != s.series {
		if f.contested {
			f.unseat()
		}
		f.makeStrays(f.held)
		f.held = nil
	}
	if f.contested {
		f.dropWhere(&f.strays, func(stray sample) bool { return stray.series != s.series && f.isBeside(stray.time, s.time) })
	}
	if len(f.held) == 0 {
		f.alone, f.candidateHeard = 0, f.now
	}
	if len(f.held) == maxHeld {
		f.lose(f.held[0], severalSeries)
		f.held = f.held[1:]
	}
	at, _ := slices.BinarySearchFunc(f.held, s.time+1, func(held sample, t int64) int { return cmp.Compare(held.time, t) })
	f.held = slices.Insert(f.held, at, s)
	f.tx.Ran(f.source, instant(s.time))
	f.alone, f.candidateHeard = f.alone+f.listened(f.candidateHeard), f.now
	if f.alone >= f.patience(succession) {
		f.promote()
	}
}

// unseat drops the samples of a candidate that has met a rival, unless it followed a series that has ended. It was then
// alone for a time, as between two changes of labels that twins make apart, and keeps the samples of that time.
func (f *feed) unseat() {
	candidate, others := f.held[0].series, f.until
	// A batch that waited at one twin may have come after the other's marker.
	from, to := others-f.interval-settling.Milliseconds(), others+4*f.interval
	followed := slices.ContainsFunc(f.markers, func(m sample) bool { return m.series != candidate && from < m.time && m.time <= to })
	f.until = max(others, f.held[len(f.held)-1].time)
	f.dropWhere(&f.held, func(s sample) bool { return !followed || s.time <= others || f.isBeside(s.time, others) })
}

// isBeside tells whether two times are too near to be one scrape and the next.
func (f *feed) isBeside(a, b int64) bool { return max(a-b, b-a) < f.interval*9/10 }

func (f *feed) makeStrays(samples []sample) {
	for _, s := range samples {
		if len(f.strays) < maxHeld {
			f.strays, f.strayArrived = append(f.strays, s), f.now
			f.tx.Ran(f.source, instant(s.time))
		} else {
			f.lose(s, severalSeries)
		}
	}
}

// listened returns how much of the time since the source was last heard counts against a series that
// is silent. While the sender is away, all are.
func (f *feed) listened(heard int64) int64 { return min(max(f.now-heard, 0), 2*f.interval) }

func (f *feed) drop(samples *[]sample) { f.dropWhere(samples, func(sample) bool { return true }) }

func (f *feed) dropWhere(samples *[]sample, unwanted func(sample) bool) {
	*samples = slices.DeleteFunc(*samples, func(s sample) bool {
		if !unwanted(s) {
			return false
		}
		f.until = max(f.until, s.time)
		f.lose(s, severalSeries)
		return true
	})
}

// promote makes the candidate the owner, from the last sample of any rival on.
func (f *feed) promote() {
	held, others := f.held, f.until
	f.owner, f.since, f.contested, f.held = held[0].series, max(held[0].time, others+1), false, nil
	f.ownerTarget = anySibling(f.ownerTarget)
	for _, s := range held {
		if f.until = max(f.until, s.time); s.time > others {
			f.put(s, false)
		} else {
			f.lose(s, severalSeries)
		}
	}
}
