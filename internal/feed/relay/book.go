package relay

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/prompb"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/model"
)

// book is what the senders have said for a source whose samples cannot be numbered as they come: a sum, or series that
// may be twins'. It holds facts with their labels, and no verdicts, so a relay that is started with other flags
// judges the waiting samples anew.
//
// A transaction works on a copy, which replaces the original once it is durable.
type book struct {
	head
	series []series
	// pages hold the samples that wait, by time.
	pages []page
	// newest is the time of the latest sample or marker.
	newest int64
	// mend is the flag for which its source has waited since its latest reading, if there is one.
	mend string
}

// head is the part of a book that seldom changes.
type head struct {
	// opened is when the first sample came, by the relay's clock, and begins the time of the earliest.
	opened, begins int64
	// forgotten is the latest time of which some history has been dropped.
	forgotten int64
	// uncounted is the latest time of which an earlier release may have taken samples, without counting them.
	uncounted int64
	// selector has what all its waiting samples had to pass; see split.go.
	selector string
}

// series is a series of the metric, or the up of a target, as one sender has it.
type series struct {
	number   int64
	isTarget bool
	address  string
	// labels is nil for one that an earlier release knew only by its hashes.
	labels labelSet
	identity
	history history
	// founder tells that it came with the first series of its book.
	founder bool

	// excluded tells that the present selector leaves it out.
	excluded bool
	// sender stands for its address and the labels that are known to mark twins, and unproved for those that may.
	sender, unproved int64
	// heard is when it last came, by the relay's clock.
	heard   int64
	changed bool
}

// arrival is a series as a request brings it.
type arrival struct {
	address string
	labels  labelSet
	identity
	isTarget bool
	samples  []prompb.Sample
	// unusable tells that it also gave something other than a number with a usable time.
	unusable bool
	// counted is the verdict on the scrapes of a target, if they are whole by their sender's count.
	counted verdict
}

type seriesKey struct {
	series, replica int64
	isTarget        bool
}

const (
	// founding is how long after a book's first series the others come that its machine has had all along.
	founding = time.Minute
	// Reports of a target that are up to slowestTarget apart take one run.
	slowestTarget = 5 * time.Minute
	// History that no waiting sample needs is kept for longMemory, or for shortMemory in a book of over crowdedBook runs.
	longMemory, shortMemory = 24 * time.Hour, 10 * time.Minute
	crowdedBook             = 4096
)

func (b *book) clone() *book {
	return &book{head: b.head, series: slices.Clone(b.series), pages: slices.Clone(b.pages), newest: b.newest, mend: b.mend}
}

// news is a sample or a marker that a history lacked.
type news struct {
	place int
	time  int64
	state state
	// before is the run that came before it, if there is one.
	before *run
}

// enter puts the delivery's series into the book. It returns their samples, and what was news.
func (f *feed) enter() (fresh []entry, all []news) {
	f.noteSelector()
	b, places := f.book, map[seriesKey]int{}
	for i := range b.series {
		s := &b.series[i]
		places[seriesKey{s.series, s.replica, s.isTarget}] = i
	}
	f.resolveSenders()
	before := b.newestBySender()
	for _, a := range f.arrivals {
		k := seriesKey{a.series, a.replica, a.isTarget}
		place, known := places[k]
		if !known {
			place = f.addSeries(series{isTarget: a.isTarget, address: a.address, identity: a.identity})
			places[k] = place
		}
		s := &b.series[place]
		if s.labels == nil {
			s.labels, s.address, s.identity, s.changed = a.labels, a.address, a.identity, true
			f.origin(s.origin()).addBook(f.key)
		}
		s.heard, s.excluded = f.now, false
		if len(a.samples) > 0 && s.history.last() > f.now+futureSlack.Milliseconds() { // a clock has been put right
			s.history, s.changed = s.history[:s.history.begunBy(f.now+futureSlack.Milliseconds())], true
			b.newest = min(b.newest, f.now)
		}
		for _, given := range a.samples {
			n := news{place: place, time: given.Timestamp, state: stateOf(given, a.isTarget)}
			n.before, _ = s.history.around(n.time)
			if f.record(s, n.time, n.state) {
				all = append(all, n)
			}
			if n.state != ended && !a.isTarget {
				fresh = append(fresh, entry{s.number, n.time, f.now, given.Value})
			}
			if a.counted != uncounted {
				fresh = append(fresh, entry{s.number, n.time, f.now, float64(a.counted)})
			}
		}
		if a.unusable && f.rule.Sum {
			f.recordUnusable(s)
		}
	}
	f.resolveSenders()
	for sender, newest := range b.newestBySender() {
		for i := 0; i < len(b.series) && newest != before[sender]; i++ { // some have now been silent for long enough
			last := b.series[i].history.last()
			if since := f.silentSince(last); before[sender]-since <= f.endsAfter() && newest-since > f.endsAfter() {
				f.reopen(last-f.interval, model.Forever)
			}
		}
	}
	return fresh, all
}

// newestBySender returns the time of each sender's latest sample or marker.
func (b *book) newestBySender() map[int64]int64 {
	newest := map[int64]int64{}
	for i := range b.series {
		s := &b.series[i]
		newest[s.sender] = max(newest[s.sender], s.history.last())
	}
	return newest
}

func stateOf(s prompb.Sample, isTarget bool) state {
	switch {
	case !isReal(s):
		return ended
	case isTarget && s.Value == 0:
		return down
	}
	return present
}

func (f *feed) addSeries(s series) (place int) {
	b := f.book
	if s.number = 1; len(b.series) > 0 {
		s.number = b.series[len(b.series)-1].number + 1
	}
	s.founder, s.changed = f.now < f.clock.after(s.address, model.Forever, b.opened, f.patience(founding)), true
	b.series = append(b.series, s)
	return len(b.series) - 1
}

// record adds a sample or a marker to a history, has the samples judged again on which it bears, and tells whether it was news.
func (f *feed) record(s *series, t int64, st state) (isNews bool) {
	reach, from, to := cadence.Hold(f.interval), t, t+2*f.interval
	if s.isTarget {
		reach = max(reach, slowestTarget.Milliseconds())
	}
	if before, _ := s.history.around(t); before != nil {
		from = min(before.last, t)
	} else if s.founder {
		from = 0
	}
	if s.isTarget && st == ended && s.founder && f.mayBeShared(from) { // see [judge.followsCounted]
		from = 0
	}
	if s.isTarget || st == ended {
		to = model.Forever
	}
	if s.history, isNews = s.history.with(t, st, reach, f.interval*9/10); !isNews {
		return false
	}
	f.reopen(from-2*f.interval, to)
	s.changed, f.book.newest = true, max(f.book.newest, t)
	if st != ended && (f.book.begins == 0 || t < f.book.begins) {
		f.book.begins = t
	}
	return true
}

// recordUnusable notes that a series has had a part in every sum since it last gave one, and has not given it.
func (f *feed) recordUnusable(s *series) {
	since := run{first: max(s.history.last()+1, earliestTime), last: f.now}
	if n := len(s.history); n > 0 && s.history[n-1].state == present {
		since.first, s.history = s.history[n-1].first, s.history[:n-1]
		since.last = max(since.last, since.first)
	} else if n == 0 {
		f.retractAround(f.newest)
	}
	s.history, s.changed = append(slices.Clip(s.history), run{since.first, max(since.first, since.last), present}), true
}

// endsAfter returns how long a series must be silent to have ended.
func endsAfter(given client.Duration, interval int64) int64 {
	if given == 0 {
		return model.Forever
	}
	return max(int64(given), cadence.Hold(interval))
}

func (f *feed) endsAfter() int64 { return endsAfter(f.rule.EndsAfter, f.interval) }

// forgetHistory drops the runs that are long past, and the series that have only such. It keeps all on which a waiting
// sample may depend, each silent series that no stored sample has gone beyond, and those which show that a target that is down has a part.
func (f *feed) forgetHistory() {
	b, runs, memory := f.book, 0, longMemory
	failed := map[int64]int64{} // since when each exporter is down
	for i := range b.series {
		s := &b.series[i]
		if runs += len(s.history); len(s.history) > 0 && s.history[len(s.history)-1].state == down {
			failed[s.instance] = earlier(failed[s.instance], s.history[len(s.history)-1].first)
		}
	}
	if runs > crowdedBook {
		memory = shortMemory
	}
	horizon := f.newest - f.patience(memory)
	b.series = slices.DeleteFunc(b.series, func(s series) bool {
		if n := len(s.history); n > 0 && s.history[n-1].state == ended {
			return (s.isTarget || s.history.last() < cmp.Or(failed[s.instance], model.Forever)-f.interval) && f.forgetRuns(&s, b.newest-f.patience(memory))
		}
		return f.forgetRuns(&s, horizon)
	})
	horizon = max(horizon, b.newest-f.patience(memory))
	for i := range b.series {
		s := &b.series[i]
		if len(s.history) < 2 || s.history[1].first >= horizon {
			continue
		}
		kept := history{}
		for j, r := range s.history {
			if j+1 == len(s.history) || s.history[j+1].first >= horizon || f.isNeeded(r.first, s.history[j+1].first) {
				kept = append(kept, r)
			} else {
				b.forgotten, s.changed = max(b.forgotten, s.history[j+1].first), true
			}
		}
		s.history = kept
	}
}

// forgetRuns removes a series from the spool if all of it lies before a time and is not needed, and tells whether it has.
func (f *feed) forgetRuns(s *series, before int64) bool {
	if n := len(s.history); n > 0 {
		last, until := s.history[n-1], int64(model.Forever)
		if last.state == ended {
			until = last.last
		}
		if last.last >= before || f.isNeeded(s.history[0].first, until) {
			return false
		}
		f.book.forgotten = max(f.book.forgotten, last.last)
	}
	f.tx.SetNote(noteID(seriesNote, f.name(), s.number), nil)
	return true
}

func (f *feed) isNeeded(from, to int64) bool {
	return slices.ContainsFunc(f.book.pages, func(p page) bool { return p.first-2*f.interval <= to && from-2*f.interval <= p.last })
}
