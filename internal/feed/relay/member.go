package relay

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// member is one series of a sum.
type member struct {
	series, target, first, last int64
	// absences are by time. From a stale marker at the beginning of each, the series had no sample before its end.
	absences []model.Span
	// unheard is how long other members have been heard without it.
	unheard int64
	// Sums from lateFrom to lateTo may have been stored without the series, which turns out to have had a part.
	lateFrom, lateTo int64
	// Its target has been scraped, or was no longer wanted, up to upUntil. All its failures lie in down, which
	// reaches from the good scrape before the first to that after the last.
	upUntil int64
	down    model.Span
}

// maxAbsences is how many a member keeps, apart from those that a waiting sum may need.
const maxAbsences = 16

// absenceAt returns the index of the absence at time t, or -1.
func (m *member) absenceAt(t int64) int {
	return slices.IndexFunc(m.absences, func(away model.Span) bool { return away.From <= t && t < away.To })
}

// lastAbsence returns when the latest absence began, or zero.
func (m *member) lastAbsence() int64 {
	if len(m.absences) == 0 {
		return 0
	}
	return m.absences[len(m.absences)-1].From
}

// leave takes a stale marker, which may be dated up to slack after its scrape. The sums that wait begin at the time needed.
func (m *member) leave(marker, slack, needed int64) {
	t := marker - slack
	at, known := slices.BinarySearchFunc(m.absences, t, func(away model.Span, t int64) int { return cmp.Compare(away.From, t) })
	if known {
		return
	}
	away := model.Span{From: t, To: model.Forever}
	var back int64
	if at > 0 { // it may be that absence going on, or its return is still to come
		if m.absences[at-1].To != model.Forever {
			back = m.absences[at-1].To
		}
		m.absences[at-1].To = min(m.absences[at-1].To, t)
	}
	if marker <= m.last { // it came late, and sums may have been stored without the series until it was back
		away.To = max(marker+1, back)
	} else if at < len(m.absences) {
		away.To = m.absences[at].From
	}
	m.absences = slices.Insert(m.absences, at, away)
	for len(m.absences) > maxAbsences && (m.absences[0].To <= needed || len(m.absences) > maxScrapes) {
		m.noteLate(m.absences[0].From, m.absences[0].To-1) // a sample of that time is not known to be in its sum
		m.absences = m.absences[1:]
	}
}

// markerSlack returns how long after its scrape a marker may be dated. vmagent stamps them by its clock.
func markerSlack(interval int64) int64 { return interval / 8 }

// isAfterMarker tells whether time t is no earlier than the marker that began an absence. What is earlier shows no
// return, in whichever order the two have come.
func isAfterMarker(absentFrom, t, interval int64) bool { return t >= absentFrom+markerSlack(interval) }

// beginsAfter tells whether the series begins or returns after time t, by no more than a marker's slack.
func (m *member) beginsAfter(t, slack int64) bool {
	if at := m.absenceAt(t); at >= 0 {
		// One that a late marker makes ends with that, and one may go on in the next.
		away := m.absences[at]
		return away.From+slack+1 < away.To && away.To <= t+slack && m.absenceAt(away.To) < 0
	}
	return m.last != 0 && t < m.first && m.first <= t+slack
}

// comeBack ends the absence in which time t lies, if there is one.
func (m *member) comeBack(t int64) {
	if at := m.absenceAt(t); at >= 0 {
		m.absences[at].To = t
	}
}

func (m *member) noteLate(from, to int64) {
	m.lateFrom, m.lateTo = min(cmp.Or(m.lateFrom, from), from), max(m.lateTo, to)
}

// heed takes a report of the member's target. The member of one that is down does not depart.
func (m *member) heed(r *report, interval int64) {
	if !r.failed() && !m.down.Empty() && m.upUntil < m.down.To {
		m.down.To = max(m.down.To, r.time)
	}
	if r.gone {
		if m.absenceAt(model.Forever-1) >= 0 && m.lastAbsence() < r.time-markerSlack(interval) { // no report from before is a return
			m.leave(r.time, 0, 0)
		}
		m.upUntil = model.Forever
		return
	}
	if m.upUntil == model.Forever && isAfterMarker(m.lastAbsence(), r.time, interval) { // the target is back
		m.upUntil = r.time
	}
	if r.up {
		m.upUntil = max(m.upUntil, r.time)
		return
	}
	from, to := r.time-interval+1, r.time+1
	if m.upUntil > r.time { // the report is late
		to = r.time + interval
	} else if m.upUntil != 0 {
		from = min(m.upUntil+1, r.time)
	}
	m.unheard, m.down = 0, model.Span{From: min(cmp.Or(m.down.From, from), from), To: max(m.down.To, to)}
}

// wasUp tells whether the member's target is known not to have failed at time t.
func (m *member) wasUp(t int64) bool { return t <= m.upUntil && (t < m.down.From || t >= m.down.To) }

// hasEnded tells whether the series had ended for good by time t, and not by a failure. The up of a fresh scrape may be still to come.
func (m *member) hasEnded(t int64, fresh bool) bool {
	return m.last < t && m.absenceAt(t) >= 0 && (m.wasUp(t) || fresh && t >= m.down.To)
}
