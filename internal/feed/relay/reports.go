package relay

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"github.com/lacuna-archive/lacuna/model"
)

// This file has what the metric up means for a sum.

// heedReports tells the members what the delivery's reports say of their targets.
func (f *feed) heedReports() {
	slices.SortStableFunc(f.reports, func(a, b report) int { return cmp.Compare(a.time, b.time) })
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
