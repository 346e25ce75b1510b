package pool

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// ledger is what rosters have said, and the archive has yet to be told. It touches no clock, file or socket.
// Its exported fields, and those of its members, are stored as JSON.
type ledger struct {
	// Listed is the time between consecutive rosters that has not been marked yet.
	Listed []model.Span
	// Latest is the From of the latest roster, or at first the pool's start. It IsOpen unless a roster has been missing since.
	Latest int64
	IsOpen bool
	// Outgrown is the size that a roster has passed, and Targets the most that a member has had. Each is mostly zero.
	Outgrown, Targets int
	// Others allows, without limits, what members with agents have turned out to give.
	Others []client.Rule
	// HasAgents says that some members were not fed by the relay, which cannot declare those again. Setbacks is the spool's count of lost archives.
	HasAgents bool
	Setbacks  int

	// took is the Took of the latest roster.
	interval, took int64
	members        map[string]*member
	// changed has the members that are to be stored or removed.
	changed map[string]bool
}

// member is a machine that is listed, or of which something has yet to be settled.
type member struct {
	Name     string
	IsListed bool
	// Since is when it was last listed anew.
	Since int64
	// Visits and Absences are the oldest first. If the member is not listed, its last absence goes on.
	Visits   []*visit
	Absences []*Absence

	// targets has what their senders have reported, by a hash of their labels.
	targets map[uint64]*reports
}

// visit is time in which a member was listed, and which the archive may not count yet.
type visit struct {
	// Span is the time in which it may have run.
	model.Span
	// Seen is when it was first listed, and Due the latest time for its first reading.
	Seen, Due int64

	retry
	// isMissed says that the feed has been asked to give it a tail.
	isMissed bool
	// listedAt is when the archive first had some of its streams.
	listedAt int64
}

// Absence is time in which rosters lack a member.
type Absence struct {
	// Listed is the time of the last roster that had the member, From that of the first without it, and To that of the latest.
	// Each is on the side that claims the least.
	Listed, From, To int64
	// IsSure says that two of those rosters were consecutive.
	IsSure bool
	// Broke, if set, is where a roster was first missing after that. No pause passes it, since only an end leaves time to the pool.
	Broke int64
	// Stopped, if set, is the earliest of its targets' last scrapes, after which the senders say that they took no other. Latest is the latest.
	Stopped, Latest int64
	// Due is the Due of the visit that ended the absence, or zero while it goes on.
	Due int64
	// Rested is how far its pauses have been numbered, and HasResumed says that they reach the readings after it.
	Rested     int64
	HasResumed bool
	// End is where the archive has been asked to end the member, and HasEnded says that it has.
	End      int64
	HasEnded bool

	retry
}

// retry spaces out the attempts at something that may never succeed.
type retry struct{ first, next int64 }

// isDue tells whether to try now, and then counts that as an attempt.
func (r *retry) isDue(now int64) bool {
	if now < r.next && r.next-now < model.Day {
		return false
	}
	r.first = cmp.Or(r.first, now)
	r.next = now + max(now-r.first-eagerFor, 0)/4
	return true
}

const (
	// eagerFor is for how long an attempt is repeated without a pause.
	eagerFor = 120_000
	// Two rosters are consecutive if they are at most leastGap apart. A slow source is polled more rarely, so
	// they may also be slowGap times as far apart as the first took, within 1.5 intervals.
	leastGap, slowGap = 10_000, 4
)

func (l *ledger) member(name string) *member {
	if l.members[name] == nil {
		l.members[name], l.changed[name] = &member{Name: name}, true
	}
	return l.members[name]
}

// absence returns the one that goes on, or nil.
func (m *member) absence() *Absence {
	if n := len(m.Absences); n > 0 && m.Absences[n-1].Due == 0 {
		return m.Absences[n-1]
	}
	return nil
}

// add takes in a roster.
func (l *ledger) add(r Roster, size int) {
	follows := l.IsOpen && l.Latest <= r.From && r.From-l.Latest <= max(min(slowGap*l.took, l.interval*3/2), leastGap)
	if follows {
		l.Listed = joined(append(l.Listed, model.Span{From: l.Latest, To: r.From}))
	}
	if len(r.Members) > size {
		l.Outgrown = size
	}
	for name, listing := range r.Members {
		l.Targets = max(l.Targets, listing.Targets)
		l.notePresent(l.member(name), r, listing, follows)
	}
	for name, m := range l.members {
		if _, has := r.Members[name]; !has {
			l.noteAbsent(m, r, follows)
		}
	}
	l.Latest, l.IsOpen, l.took = r.From, true, r.Took
}

func (l *ledger) notePresent(m *member, r Roster, listing Listing, follows bool) {
	if !m.IsListed {
		v := &visit{Span: model.Span{From: min(l.Latest, r.From), To: model.Forever}, Seen: r.From, Due: r.To + l.interval}
		if a := m.absence(); a != nil {
			a.Due, a.To, a.retry = v.Due, max(a.To, l.Latest), retry{}
			if !follows {
				a.Broke = cmp.Or(a.Broke, a.To)
			}
		}
		m.Absences = slices.DeleteFunc(m.Absences, func(a *Absence) bool { return !a.IsSure })
		m.IsListed, m.Since, m.Visits, l.changed[m.Name] = true, r.From, append(m.Visits, v), true
	}
	if len(m.Visits) == 0 {
		return
	}
	// A scrape from before the visit was none of the pool's, or its time is a tail already.
	if v := m.Visits[len(m.Visits)-1]; v.To == model.Forever && v.From <= listing.Scraped && listing.Scraped < v.Due {
		for _, a := range m.Absences {
			a.Due = min(a.Due, listing.Scraped)
		}
		v.Due, l.changed[m.Name] = listing.Scraped, true
	}
}

func (l *ledger) noteAbsent(m *member, r Roster, follows bool) {
	a := m.absence()
	switch {
	case a == nil:
		for _, v := range m.Visits {
			v.To = min(v.To, r.To)
		}
		a = &Absence{Listed: l.Latest, From: r.To, To: r.From}
		if !follows { // its sender may have lost it in error, and then marks it as gone too
			a.Listed = r.To
		}
		m.IsListed, m.Absences, l.changed[m.Name] = false, append(m.Absences, a), true
	case follows && !a.IsSure:
		a.IsSure, l.changed[m.Name] = true, true
	case !follows && !a.IsSure:
		a.Listed, a.From, l.changed[m.Name] = r.To, r.To, true
	case !follows && a.Broke == 0:
		a.Broke, l.changed[m.Name] = a.To, true
	}
	a.To = r.From
}

// startOver forgets what a lost archive knew of the members. The time so far stays a tail, and each listed member must be found again.
func (l *ledger) startOver() {
	l.Listed = nil
	for name, m := range l.members {
		if m.IsListed {
			m.Visits = []*visit{{Span: model.Span{From: l.Latest, To: model.Forever}, Seen: l.Latest, Due: l.Latest + l.interval}}
			l.changed[name] = true
		}
	}
}

// vouched returns the whole slots in which every member is known to the archive, and the listed time that remains.
func (l *ledger) vouched(period int64) (slots, rest []model.Span) {
	var owed []model.Span
	for _, m := range l.members {
		for _, v := range m.Visits {
			owed = append(owed, v.Span)
		}
	}
	for _, free := range without(l.Listed, joined(owed)) {
		whole := model.Span{From: model.Ceil(free.From, period), To: model.Floor(free.To, period)}
		if !whole.Empty() {
			slots = append(slots, whole)
		}
	}
	isSliver := func(s model.Span) bool { return s.To < l.Latest && model.Ceil(s.From, period)+period > s.To }
	return slots, slices.DeleteFunc(without(l.Listed, slots), isSliver)
}

func joined(spans []model.Span) []model.Span { return model.Union(spans, len(spans)+1) }

// without returns what some spans have outside others. Both lists are in order.
func without(spans, others []model.Span) (rest []model.Span) {
	for _, s := range spans {
		for len(others) > 0 && others[0].To <= s.From {
			others = others[1:]
		}
		for i := 0; i < len(others) && others[i].From < s.To; i++ {
			if s.From < others[i].From {
				rest = append(rest, model.Span{From: s.From, To: others[i].From})
			}
			s.From = others[i].To
		}
		if !s.Empty() {
			rest = append(rest, s)
		}
	}
	return rest
}
