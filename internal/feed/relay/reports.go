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
		if r.owedSince != 0 {
			f.expectPart(&r)
		}
		feeds := false
		for i := range f.members {
			if m := &f.members[i]; m.series != 0 && mayBeOne(m.target, r.target) {
				m.heed(&r, f.interval)
				feeds = true
			}
		}
		if feeds && r.failed() {
			f.noteMarker(sample{time: r.time, replica: r.replica})
			f.spoil(sample{time: r.time, replica: r.replica})
		}
	}
}

// expectPart gives a target that has never been up a member which is always away. So it is missed for as long as it is down.
func (f *feed) expectPart(r *report) {
	speaksForIt := func(m member) bool { // a sibling shows that the exporter's series come from another path
		return m.series != 0 && anySibling(m.target) == anySibling(r.target) && (m.first <= r.time || !mayBeOne(m.target, r.target))
	}
	if slices.ContainsFunc(f.members, speaksForIt) {
		return
	}
	from := r.owedSince - f.interval + f.jitter()
	away, down := model.Span{From: from, To: model.Forever}, model.Span{From: from, To: r.time + 1}
	f.seat(member{series: r.target | 1, target: r.target, first: from, absences: []model.Span{away}, down: down})
	for _, s := range f.stretches {
		if stored := down.Intersect(model.Span{From: s.first, To: s.next}); from <= s.last && !stored.Empty() {
			f.tx.Retract(f.source, stored)
		}
	}
	if f.newest > r.time {
		f.retractAround(r.time)
	}
}

// spoil keeps the sum of a failed scrape from being stored. A sender may pass on the part of a reply that it has read.
func (f *feed) spoil(failed sample) {
	isNear := func(b beat) bool {
		return b.replica == failed.replica && b.distance(failed.time) <= b.slack+f.together()
	}
	switch {
	case !f.covers(failed.time, 0):
		f.scrapeOf(failed).spoil()
	case f.isAmongOwn(failed) && f.mayHaveBeenTaken(failed):
		f.miss(failed.time)
	case slices.ContainsFunc(f.recent, isNear): // the sum has the time of another part
		f.miss(failed.time - f.together())
		f.miss(failed.time + f.together())
	}
}

func (s *scrape) spoil() { s.sum = math.Float64frombits(value.StaleNaN) }

func (s *scrape) isSpoilt() bool { return value.IsStaleNaN(s.sum) }
