package relay

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/lacuna-archive/lacuna/model"
)

// This file has what the metric up means for a sum.

// placeEarly finds the targets of series that came before their up. The next sample would, but there may be none.
func (f *feed) placeEarly(places map[int64]int) {
	waiting := map[int64]bool{}
	f.early = slices.DeleteFunc(append(f.early, f.unplaced...), func(u unplaced) bool {
		place, known := places[u.series]
		if !known || place < 0 || waiting[u.series] {
			return true
		}
		m := &f.members[place]
		if m.target != anySibling(m.target) || m.last-m.first > f.patience(succession) {
			return true
		}
		p := f.tenureOfSeries(m, u.labels)
		if waiting[u.series] = true; p == nil {
			return false
		}
		if m.target = p.target; p.hasMarker(f.interval) {
			m.heed(&report{time: p.marker, gone: true}, f.interval)
		}
		return true
	})
}

// tenureOfSeries returns the target with the most labels, of those that were there when a series began and whose labels it all has.
func (f *feed) tenureOfSeries(m *member, labels []uint64) (found *tenure) {
	most := 0
	for i := range f.tenures {
		if p := &f.tenures[i]; anySibling(p.target) == m.target && p.began-f.together() <= m.last && m.first <= p.end+f.together() {
			if n := f.siblings.match(p.target, labels); n > most {
				found, most = p, n
			} else if n == most {
				found = nil
			}
		}
	}
	return found
}

// targetAfter returns the target of a member after a sample. Until its up has come since a restart, the sample may pass for
// that of a sibling with fewer labels.
func (f *feed) targetAfter(m *member, s sample) int64 {
	if s.target != m.target && m.target != anySibling(m.target) && !f.siblings.knows(m.target) {
		if p := f.tenureAt(m.target, s.time); p != nil && !p.isDown() && !f.hasLeft(p, s.time) {
			return m.target
		}
	}
	return updateTarget(m.target, s.target)
}

// heedReports tells the members what the delivery's reports say of their targets.
func (f *feed) heedReports() {
	for _, r := range f.reports {
		if !r.gone {
			r.time = f.scrapeNear(sample{time: r.time, replica: r.replica})
		}
		spokenFor := r.owedSince != 0 && f.expectPart(&r)
		feeds := false
		for i := range f.members {
			if m := &f.members[i]; m.series != 0 && mayBeOne(m.target, r.target) {
				m.heed(&r, f.interval)
				feeds = true
			}
		}
		if feeds && r.failed() && !spokenFor {
			f.noteMarker(sample{time: r.time, replica: r.replica})
			f.spoil(sample{time: r.time, replica: r.replica})
		}
	}
}

// expectPart sees to it that a target which is down has a member, so that it is missed for as long as that lasts. It tells
// whether only a sibling has series, which leaves it to [feed.isSpokenFor] whether a sum lacks anything.
func (f *feed) expectPart(r *report) (spokenFor bool) {
	var hasSeries, hasMember, siblingHasSeries bool
	for i := range f.members {
		switch m := &f.members[i]; {
		case m.series == 0 || anySibling(m.target) != anySibling(r.target):
		case mayBeOne(m.target, r.target):
			hasSeries, hasMember = hasSeries || m.last != 0, hasMember || m.first <= r.time
		case m.last != 0 && m.upUntil != model.Forever:
			siblingHasSeries = true
		}
	}
	from := r.owedSince - f.interval + f.jitter()
	down := model.Span{From: from, To: r.time + 1}
	if hasMember || hasSeries && siblingHasSeries {
		return siblingHasSeries && !hasSeries
	}
	m := member{series: r.target | 1, target: r.target, first: from, down: down} // it is always away
	if r.wasUp || siblingHasSeries {
		m.first, m.upUntil = earliestTime, from
	}
	m.absences = []model.Span{{From: m.first, To: model.Forever}}
	if f.seat(m); siblingHasSeries {
		return true
	}
	f.retractSums(down)
	if f.newest > r.time {
		f.retractAround(r.time)
	}
	return false
}

// retractSums retracts the sums that have been stored for a time in which a target was down.
func (f *feed) retractSums(down model.Span) {
	for _, s := range f.stretches {
		stored := down.Intersect(model.Span{From: s.first, To: s.next})
		if down.From <= s.last && !stored.Empty() && !f.source.HasRetracted(stored) {
			f.tx.Retract(f.source, stored)
		}
	}
}

// isSpokenFor tells whether a member stands for a target without series, beside a sibling that had some at the time of
// a sum. That shows that the exporter's series come from another path.
func (f *feed) isSpokenFor(m *member, s *scrape) bool {
	for i := 0; i < len(f.members) && m.last == 0; i++ {
		o := &f.members[i]
		if o.last != 0 && anySibling(o.target) == anySibling(m.target) &&
			(s.has(i) || !mayBeOne(o.target, m.target) && o.first <= s.time && o.upUntil != model.Forever) {
			return true
		}
	}
	return false
}

// spoil keeps the sum of a failed scrape from being stored. A sender may pass on the part of a reply that it has read.
func (f *feed) spoil(failed sample) {
	isNear := func(b beat) bool {
		return b.replica == failed.replica && b.distance(failed.time) <= b.slack+f.together()
	}
	switch {
	case !f.covers(failed.time, 0):
		f.scrapeOf(failed).spoil()
	case f.isAmongOwn(failed) && f.mayHaveBeenTaken(failed, 0):
		f.miss(failed.time)
	case slices.ContainsFunc(f.recent, isNear): // the sum has the time of another part
		f.miss(failed.time - f.together())
		f.miss(failed.time + f.together())
	}
}

func (s *scrape) spoil() { s.sum = math.Float64frombits(value.StaleNaN) }

func (s *scrape) isSpoilt() bool { return value.IsStaleNaN(s.sum) }
