package relay

import (
	"cmp"
	"slices"
	"time"
)

// choice keeps a source to one series at a time. Senders deliver each series on its own, so one that
// is new may be a successor, as after a change of labels, or a rival whose samples came first. Its
// samples are held back until that is clear.
type choice struct {
	// owner is the series that feeds the source, from the time since on; or zero.
	owner, since int64
	// until is the time of the last sample of the owner, or of any rival of the candidate.
	until int64
	// ended is set if a stale marker has followed the owner's last sample.
	ended bool
	// former is the owner before, which was gone at the time vacated.
	former, vacated int64
	// contested is set once series have overlapped. There is then no owner, until only one is left.
	contested bool
	// held are the samples of one candidate. For the time alone, by the relay's clock, no other series
	// has been heard.
	held                  []sample
	alone, candidateHeard int64
}

const (
	// A candidate takes over without a stale marker once it has been alone for succession, and for
	// four intervals.
	succession = 2 * time.Minute
	maxHeld    = 512
)

const severalSeries = "several series give %s of %s, which is unknown meanwhile: " +
	`choose one with --metric 'NAME{label="value"}', add them up with --metric 'sum(NAME)', or name the --replica-label`

// choose takes the samples of the one series that feeds the source.
func (f *feed) choose() {
	samples := f.samples
	for i, s := range samples {
		var next sample
		if at := slices.IndexFunc(samples[i+1:], func(other sample) bool { return !other.isStale() }); at >= 0 {
			next = samples[i+1+at]
		}
		switch {
		case s.isStale():
			f.noteEnd(s)
			continue
		case next.time == s.time && next.series != s.series, f.overlaps(s):
			f.contest()
		case !f.contested && (f.owner == 0 || f.ended && s.series != f.owner && s.time > f.until):
			f.adopt(s)
		}
		switch {
		case s.series == f.owner:
			f.since, f.until, f.ended, f.alone = min(f.since, s.time), max(f.until, s.time), f.ended && s.time <= f.until, 0
			f.put(s, next.time > s.time && next.replica == s.replica && f.slot(next.time) == f.slot(s.time))
		case s.time > f.until || f.contested:
			f.hold(s)
		case s.time < f.since && (s.series == f.former || f.former != 0 && s.time >= f.vacated):
			f.put(s, false)
		case f.covers(s.time, 0):
			f.count(old)
		default:
			f.lose(s, severalSeries)
		}
	}
}

// overlaps tells whether a sample is from a time at which the source had another series.
func (f *feed) overlaps(s sample) bool {
	if s.series == f.owner {
		return len(f.held) > 0 && s.time >= f.held[0].time
	}
	return f.owner != 0 && f.since <= s.time && s.time <= f.until && f.covers(s.time, f.interval/2)
}

// noteEnd takes a stale marker, by which the sender says that a series had no sample in a scrape.
func (f *feed) noteEnd(marker sample) {
	f.count(stale)
	if marker.series != f.owner || marker.time <= f.until {
		return
	}
	if f.ended = true; len(f.held) > 0 {
		f.promote()
	}
}

func (f *feed) contest() {
	f.dropHeld()
	f.owner, f.former, f.ended, f.contested = 0, 0, false, true
}

func (f *feed) adopt(first sample) {
	f.former, f.vacated = f.owner, f.until+1
	f.owner, f.since, f.ended, f.contested = first.series, first.time, false, false
}

// hold keeps back a sample of a series that is not the owner.
func (f *feed) hold(s sample) {
	if len(f.held) > 0 && f.held[0].series != s.series {
		if s.time <= f.held[len(f.held)-1].time {
			f.contest()
		}
		f.dropHeld()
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
	f.alone, f.candidateHeard = f.alone+f.listened(f.candidateHeard), f.now
	if f.alone >= max(succession.Milliseconds(), 4*f.interval) {
		f.promote()
	}
}

// listened returns how much of the time since the source was last heard counts against a series that
// is silent. While the sender is away, all are.
func (f *feed) listened(heard int64) int64 { return min(max(f.now-heard, 0), 2*f.interval) }

func (f *feed) dropHeld() {
	for _, s := range f.held {
		f.until = max(f.until, s.time)
		f.lose(s, severalSeries)
	}
	f.held = nil
}

// promote makes the candidate the owner, from the last sample of any other series on.
func (f *feed) promote() {
	held, others := f.held, f.until
	f.held = nil
	f.adopt(sample{series: held[0].series, time: max(held[0].time, others+1)})
	for _, s := range held {
		if f.until = max(f.until, s.time); s.time > others {
			f.put(s, false)
		} else {
			f.lose(s, severalSeries)
		}
	}
}
