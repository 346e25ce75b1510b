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
	// founded is when the first member joined, by the relay's clock, and founders how many came soon after.
	founded, founders int64
	// In mixed, parts were told apart by a label that otherwise tells senders apart.
	mixed model.Span
	// tenures are the targets of the machine.
	tenures []tenure
	// early are the members that may have come before the up of their target.
	early []unplaced
}

type scrape struct {
	time, replica int64
	// sum is a stale marker if the scrape has failed.
	sum float64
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
	// founding is how long after its first member a sum expects the others that it has had all along.
	founding = time.Minute
)

const sumIncomplete = "the sum of %s for %s may lack a series, and is unknown at that time: " +
	"the series of a sum must come from one scrape, and differ in more than a --replica-label"

// soundFrom returns where the last of the founders begins. Of any scrape before, a relay whose spool is lost may
// have taken some parts.
func (s *sums) soundFrom() (t int64) {
	for i := range min(int(s.founders), len(s.members)) {
		t = max(t, s.members[i].first)
	}
	return t
}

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
		for i := range f.tenures {
			f.tenures[i].unheard += f.listened(f.membersHeard)
		}
		f.membersHeard = f.now
	}
	places := map[int64]int{}
	for i, m := range f.members {
		places[m.series] = i
	}
	for _, s := range f.unusable { // it has a part in every sum, and never gives it
		place, known := places[s.series]
		if s.time = earliestTime; !known {
			place = f.join(s)
			places[s.series] = place
			f.retractAround(f.newest)
		}
		if place >= 0 {
			f.members[place].unheard = 0
			f.members[place].comeBack(f.members[place].lastAbsence())
		}
	}
	moved := f.gather()
	f.noteMixed()
	for _, s := range f.samples {
		place, known := places[s.series]
		switch {
		case s.isStale() && known && place >= 0:
			f.members[place].leave(s.time, markerSlack(f.interval), f.oldestWaiting())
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
	f.doubtNewcomers(moved)
	slices.SortStableFunc(f.reports, func(a, b report) int { return cmp.Compare(a.time, b.time) })
	f.noteTenures()
	f.placeEarly(places)
	f.heedReports()
	f.noteGivers()
	f.dismissReplaced()
	vacancies := f.vacancies()
	f.missHeirs(vacancies)
	f.forgetTenures(vacancies)
	f.release()
}

func (f *feed) oldestWaiting() int64 {
	if len(f.scrapes) == 0 {
		return model.Forever
	}
	return f.scrapes[0].time
}

// noteMixed looks for parts that differ only in a replica label. One request comes from one sender, so they are no
// twins. In other requests they would pass for twins, so the sums around them are unknown too.
func (f *feed) noteMixed() {
	type part struct{ time, series int64 }
	seen := map[part]sample{}
	for _, s := range f.samples {
		other, has := seen[part{s.time, s.series}]
		if s.rivalled || has && other.replica != s.replica && other.value != s.value && !other.isStale() && !s.isStale() {
			f.mix(s, f.patience(departure))
		}
		seen[part{s.time, s.series}] = s
	}
}

// mix makes the sums within a margin of a sample unknown.
func (f *feed) mix(s sample, margin int64) {
	around := model.Span{From: s.time - margin, To: s.time + margin}
	if s.rivalled && s.unjudged != nil {
		around = model.Span{From: min(around.From, s.unjudged.From), To: max(around.To, s.unjudged.To)}
	}
	if !f.mixed.Empty() {
		around = model.Span{From: min(around.From, f.mixed.From), To: max(around.To, f.mixed.To)}
	}
	f.mixed = around
	f.retractUnjudged(s)
	f.retractAround(s.time)
}

// isLate tells whether a member's sample belongs to a sum that was stored without waiting for it: the
// series was not known then, or was taken to be away.
func (f *feed) isLate(m *member, s sample, known bool) bool {
	var excused int64 // up to here
	switch away := m.absenceAt(s.time); {
	case !known:
		excused = f.newest
	case s.time < m.first:
		excused = min(m.first-1, f.newest)
	case away >= 0:
		excused = min(m.absences[away].To-1, f.newest)
	}
	if s.time <= excused {
		m.noteLate(s.time, excused)
	}
	return m.lateFrom <= s.time && s.time <= m.lateTo && f.isSettled(s.time)
}

// join gives a new member its place. Beyond maxMembers that is -1.
func (f *feed) join(s sample) int {
	if before := f.scrapeJustBefore(s); before != 0 { // it has that scrape at another time
		f.retractAround(before)
		s.time = before
	}
	place := f.seat(member{series: s.series, target: s.target, first: s.time})
	if int64(place) < f.founders && place >= 0 && len(f.stretches) > 0 && f.stretches[0].first < s.time {
		f.tx.RetractUnlessFirst(f.source, model.Span{From: f.stretches[0].first, To: min(f.slot(s.time), f.source.Next)})
	}
	return place
}

// seat puts a member in a free place, and returns that, or -1.
func (f *feed) seat(m member) int {
	place := slices.IndexFunc(f.members, func(m member) bool { return m.series == 0 })
	if place < 0 && len(f.members) < maxMembers {
		place, f.members = len(f.members), append(f.members, member{})
	}
	if place >= 0 {
		f.members[place], f.membersChanged = m, f.now
	}
	if len(f.members) == 1 && len(f.stretches)+len(f.scrapes) == 0 {
		f.founded = f.now
	}
	if f.isFounding() && int64(place) == f.founders {
		f.founders++
	}
	return place
}

func (f *feed) isFounding() bool { return f.now-f.founded < f.patience(founding) }

// scrapeJustBefore returns the time of the sender's sum in the interval before a new member's first sample, or zero. Each
// target is scraped at a time of its own, and an exporter may give each series one.
func (f *feed) scrapeJustBefore(s sample) (before int64) {
	reach := f.pace.Pace(f.interval) * 9 / 10
	switch known := slices.ContainsFunc(f.members, func(m member) bool { return mayBeOne(m.target, s.target) }); {
	case known && !f.isFounding():
		return 0
	case !known && f.isFounding():
		reach = f.pace.Pace(f.interval)
	}
	consider := func(t, replica int64) {
		if replica == s.replica && t < s.time && s.time-t < reach {
			before = t
		}
	}
	consider(f.newest, f.newestReplica)
	for i := range f.scrapes {
		consider(f.scrapes[i].time, f.scrapes[i].replica)
	}
	return before
}

// scrapeOf returns the sum to which a sample belongs, and notes that something of it has come.
func (f *feed) scrapeOf(s sample) *scrape {
	at, found := slices.BinarySearchFunc(f.scrapes, s, func(a scrape, s sample) int {
		return cmp.Or(cmp.Compare(a.time, s.time), cmp.Compare(a.replica, s.replica))
	})
	if !found {
		f.scrapes = slices.Insert(f.scrapes, at, scrape{time: s.time, replica: s.replica})
	}
	f.scrapes[at].arrived = f.now
	return &f.scrapes[at]
}

func (f *feed) add(s sample, place int) {
	sum := f.scrapeOf(s)
	if place < 0 {
		sum.sum = math.NaN()
		f.refuse("the sum of %s for %s has over %d series, and is a gap: make it a recording rule", f.rule.Name, f.machine,
			maxMembers)
		return
	}
	m := &f.members[place]
	m.first, m.last, m.target, m.unheard = min(m.first, s.time), max(m.last, s.time), f.targetAfter(m, s), 0
	if away := m.absenceAt(s.time); away >= 0 && isAfterMarker(m.absences[away].From, s.time, f.interval) {
		m.comeBack(s.time)
	}
	f.doubtSumBefore(m, s)
	if sum.has(place) {
		f.count(old)
		return
	}
	for len(sum.added) <= place/64 {
		sum.added = append(sum.added, 0)
	}
	sum.added[place/64] |= 1 << (place % 64)
	if !sum.isSpoilt() {
		sum.sum += s.value
	}
	f.count(summed)
}

// doubtSumBefore retracts a sum that was stored just before a sample with which a member begins or returns.
func (f *feed) doubtSumBefore(m *member, s sample) {
	slack := markerSlack(f.interval)
	if _, left, _ := f.around(s.time); left != nil && left.replica == s.replica && left.last < s.time && s.time <= left.last+slack &&
		m.beginsAfter(left.last, slack) {
		f.retractAround(left.last)
	}
}

// awaitsArchive tells whether a sum can be stored only if the archive, which has yet to answer, knows of no lost spool.
func (f *feed) awaitsArchive(s *scrape) bool { return f.source.Start == 0 && s.time < f.soundFrom() }

// isWhole tells whether a sum has a part from every member that had one then.
func (f *feed) isWhole(s *scrape) bool {
	if s.isSpoilt() || s.time < f.soundFrom() && !f.source.IsFirst() || f.mixed.From <= s.time && s.time < f.mixed.To ||
		f.lacksHeir(s.time) {
		return false
	}
	var scraped, failed []int64
	isScraped := func(m *member) bool {
		if scraped == nil {
			scraped, failed = f.survey(s)
		}
		_, has := slices.BinarySearch(scraped, m.target)
		return has
	}
	for i := range f.members {
		m := &f.members[i]
		if m.series == 0 || s.has(i) {
			continue
		}
		// Its target is scraped a little later, and a marker of that scrape would excuse the series that it follows.
		if m.beginsAfter(s.time, markerSlack(f.interval)) && !isScraped(m) {
			return false
		}
		// A founder that begins within an interval has this scrape at another time.
		if s.time < m.first && (int64(i) >= f.founders || m.first-s.time >= f.pace.Pace(f.interval)*9/10) {
			continue
		}
		away := m.absenceAt(s.time)
		if away < 0 {
			return false
		}
		// A marker is also what a failed scrape leaves. An earlier release kept no targets.
		if !isScraped(m) && m.target != 0 && !m.wasUp(s.time) && !f.isSpokenFor(m, s) ||
			slices.Contains(failed, m.absences[away].From) {
			return false
		}
	}
	return true
}

// survey returns the targets that have a part in a sum, in order. It also returns when those members had left that
// are back with it, and have given no sample or marker since. Others that left with them are waited for until the
// next scrape.
func (f *feed) survey(s *scrape) (targets, left []int64) {
	targets = []int64{}
	for i := range f.members {
		if m := &f.members[i]; s.has(i) {
			targets = append(targets, m.target)
			if away := m.absenceAt(s.time - 1); away >= 0 && m.last == s.time && m.lastAbsence() < s.time {
				left = append(left, m.absences[away].From)
			}
		}
	}
	slices.Sort(targets)
	return slices.Compact(targets), slices.Compact(left)
}

// release numbers the sums that are whole and settled, and gives up on those that never will be.
func (f *feed) release() {
	patience := f.patience(departure)
	departed := func(m member) bool { return m.series != 0 && m.unheard >= patience }
	someDeparted := slices.ContainsFunc(f.members, departed)
	settled := func(since int64) bool { return f.now-since >= settling.Milliseconds() || f.now < since }
	// What a sum lacks must not be forgotten while it waits.
	outlasts := func(s *scrape) bool {
		return !someDeparted || s.time >= f.soundFrom() && !f.lacksHeir(s.time) && !slices.ContainsFunc(f.members, func(m member) bool {
			return departed(m) && !m.hasEnded(s.time, !settled(s.arrived))
		})
	}
	excess := len(f.scrapes) - maxScrapes
	f.scrapes = slices.DeleteFunc(f.scrapes, func(s scrape) bool {
		whole := f.isWhole(&s)
		switch {
		case whole && (settled(s.arrived) || excess > 0 && settled(f.membersChanged)):
			f.put(s.sample(), false)
		case excess <= 0 && (whole || outlasts(&s) && (f.now-s.arrived < 2*patience || f.awaitsArchive(&s))):
			if !whole && settled(s.arrived) && len(s.added) > 0 {
				f.tx.Ran(f.source, instant(s.time))
			}
			return false
		case len(s.added) > 0 && !f.covers(s.time, 0): // or else it is a part of a stored sum, sent again
			f.lose(s.sample(), sumIncomplete)
		}
		excess--
		return true
	})
	for i, m := range f.members {
		// Its place is freed only when no sum has its bit.
		if departed(m) && !slices.ContainsFunc(f.scrapes, func(s scrape) bool { return s.has(i) }) {
			f.members[i], f.founders = member{}, 0
		}
	}
}
