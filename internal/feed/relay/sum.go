package relay

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/model"
)

// sums adds up the series of a source. Those of one scrape have one time, but come in different
// requests, and nothing says how many there are. So a sum is a reading only once every series that is
// known has given its part, and those that are not have had time to.
type sums struct {
	// members are the series. One that is forgotten leaves its place free, with the series zero.
	members []member
	// membersHeard and membersChanged are when a sample last came, and a member last joined, by the
	// relay's clock.
	membersHeard, membersChanged int64
	// scrapes are the sums that wait, by time.
	scrapes []scrape
}

type member struct {
	series, first, last int64
	// From a stale marker at awayFrom, the series had no sample before awayTo.
	awayFrom, awayTo int64
	// unheard is how long other members have been heard without it.
	unheard int64
	// Sums from lateFrom to lateTo may have been stored without the series, which turns out to have had a part.
	lateFrom, lateTo int64
}

type scrape struct {
	time, replica int64
	sum           float64
	// added has a bit for each member that is in the sum, so that a retry adds nothing.
	added []int64
	// arrived is when the last part came, by the relay's clock.
	arrived int64
}

const (
	// settling is longer than Prometheus keeps a batch that is not full.
	settling = 6 * time.Second
	// departure is how long a member may be silent without a stale marker before the sum goes on
	// without it, as in PromQL.
	departure              = 5 * time.Minute
	maxMembers, maxScrapes = 4096, 4096
)

const sumIncomplete = "the sum of %s for %s lacks a series that it had before, and is unknown at that time: " +
	"the series of a sum must come from one scrape"

func (s *scrape) has(member int) bool {
	return member/64 < len(s.added) && s.added[member/64]&(1<<(member%64)) != 0
}

func (s *scrape) sample() sample { return sample{time: s.time, value: s.sum, replica: s.replica} }

// addUp takes a delivery's samples into their sums, and numbers the sums that are ready.
func (f *feed) addUp() {
	if len(f.samples) > 0 {
		for i := range f.members {
			f.members[i].unheard += f.listened(f.membersHeard)
		}
		f.membersHeard = f.now
	}
	places := map[int64]int{}
	for i, m := range f.members {
		places[m.series] = i
	}
	for _, s := range f.samples {
		place, known := places[s.series]
		switch {
		case s.isStale() && known:
			f.members[place].leave(s.time)
			fallthrough
		case s.isStale():
			f.count(stale)
			continue
		case !known:
			place = f.join(s)
			places[s.series] = place
		}
		if place >= 0 && f.isLate(&f.members[place], s, known) {
			f.retractAround(s.time)
			f.refuse("the sum of %s for %s was stored before one of its series came, and is retracted",
				f.rule.Name, f.machine)
		}
		f.add(s, place)
	}
	f.release()
}

// isLate tells whether a member's sample belongs to a sum that was stored without waiting for it: the
// series was not known then, or was taken to be away.
func (f *feed) isLate(m *member, s sample, known bool) bool {
	var excused int64 // up to here
	switch {
	case !known:
		excused = f.newest
	case s.time < m.first:
		excused = min(m.first-1, f.newest)
	case m.awayFrom <= s.time && s.time < m.awayTo:
		excused = min(m.awayTo-1, f.newest)
	}
	if s.time <= excused {
		m.lateFrom, m.lateTo = min(cmp.Or(m.lateFrom, s.time), s.time), max(m.lateTo, excused)
	}
	return m.lateFrom <= s.time && s.time <= m.lateTo && f.isSettled(s.time)
}

func (m *member) leave(t int64) {
	if m.awayFrom, m.awayTo = t, model.Forever; t <= m.last { // the marker came late
		m.awayTo = t + 1
	}
}

// join gives a new member its place. Beyond maxMembers that is -1.
func (f *feed) join(s sample) int {
	place := slices.IndexFunc(f.members, func(m member) bool { return m.series == 0 })
	if place < 0 && len(f.members) < maxMembers {
		place, f.members = len(f.members), append(f.members, member{})
	}
	if place >= 0 {
		f.members[place], f.membersChanged = member{series: s.series, first: s.time}, f.now
	}
	return place
}

func (f *feed) add(s sample, place int) {
	at, found := slices.BinarySearchFunc(f.scrapes, s, func(a scrape, s sample) int {
		return cmp.Or(cmp.Compare(a.time, s.time), cmp.Compare(a.replica, s.replica))
	})
	if !found {
		f.scrapes = slices.Insert(f.scrapes, at, scrape{time: s.time, replica: s.replica})
	}
	sum := &f.scrapes[at]
	if sum.arrived = f.now; place < 0 {
		sum.sum = math.NaN()
		f.refuse("the sum of %s for %s has over %d series, and is a gap: make it a recording rule", f.rule.Name, f.machine,
			maxMembers)
		return
	}
	m := &f.members[place]
	if m.first, m.last, m.unheard = min(m.first, s.time), max(m.last, s.time), 0; m.awayFrom <= s.time {
		m.awayTo = min(m.awayTo, s.time)
	}
	if sum.has(place) {
		f.count(old)
		return
	}
	for len(sum.added) <= place/64 {
		sum.added = append(sum.added, 0)
	}
	sum.added[place/64] |= 1 << (place % 64)
	sum.sum += s.value
	f.count(summed)
}

// isWhole tells whether a sum has a part from every member that had one then.
func (f *feed) isWhole(s *scrape) bool {
	for i, m := range f.members {
		if m.series == 0 || s.has(i) || s.time < m.first {
			continue
		}
		// Markers for all the series only say that one scrape failed.
		left := slices.ContainsFunc(f.members,
			func(other member) bool { return other.series != 0 && other.awayFrom != m.awayFrom })
		if !left || s.time < m.awayFrom || s.time >= m.awayTo {
			return false
		}
	}
	return true
}

// release numbers the sums that are whole and settled, and gives up on those that never will be.
func (f *feed) release() {
	patience := f.patience(departure)
	departed := func(m member) bool { return m.series != 0 && m.unheard >= patience }
	someDeparted := slices.ContainsFunc(f.members, departed)
	settled := func(since int64) bool { return f.now-since >= settling.Milliseconds() || f.now < since }
	excess := len(f.scrapes) - maxScrapes
	f.scrapes = slices.DeleteFunc(f.scrapes, func(s scrape) bool {
		whole := f.isWhole(&s)
		switch {
		case whole && (settled(s.arrived) || excess > 0 && settled(f.membersChanged)):
			f.put(s.sample(), false)
		case excess <= 0 && (whole || !someDeparted && f.now-s.arrived < 2*patience):
			return false
		case !f.covers(s.time, 0): // or else it is a part of a stored sum, sent again
			f.lose(s.sample(), sumIncomplete)
		}
		excess--
		return true
	})
	for i, m := range f.members {
		// Its place is freed only when no sum has its bit.
		if departed(m) && !slices.ContainsFunc(f.scrapes, func(s scrape) bool { return s.has(i) }) {
			f.members[i] = member{}
		}
	}
}

// waitsForTime tells whether a sum needs only to settle.
func (f *feed) waitsForTime() bool {
	return slices.ContainsFunc(f.scrapes, func(s scrape) bool { return f.isWhole(&s) })
}
