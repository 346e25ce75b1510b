package relay

import (
	"cmp"
	"slices"
)

// A sender that aligns its scrapes still stamps each target by its clock, so their times differ by some milliseconds.
// For a sum, they are one scrape, at the time of the part that came first.

// together is how far apart the parts of one scrape may be.
func (f *feed) together() int64 { return min(f.interval/100, 50) }

// gather moves each sample of the delivery to the time of its scrape. It returns a sample for each scrape to which it has moved any.
func (f *feed) gather() (moved []sample) {
	latest := map[int64]int64{} // the last scrape of each sender in the delivery
	for i := range f.samples {
		s := &f.samples[i]
		if s.isStale() {
			continue
		}
		t, has := latest[s.replica]
		if !has || s.time-t > f.together() {
			t = f.scrapeNear(*s)
		}
		if latest[s.replica] = t; t != s.time {
			s.time = t
			moved = append(moved, *s)
		}
	}
	if len(moved) > 0 {
		slices.SortStableFunc(f.samples, func(a, b sample) int { return cmp.Compare(a.time, b.time) })
	}
	return slices.CompactFunc(moved, func(a, b sample) bool { return a.time == b.time && a.replica == b.replica })
}

// scrapeNear returns the time of a waiting or stored sum that a sample belongs to, or else its own.
func (f *feed) scrapeNear(s sample) int64 {
	reach := f.together()
	at, _ := slices.BinarySearchFunc(f.scrapes, s.time-reach, func(a scrape, t int64) int { return cmp.Compare(a.time, t) })
	for ; at < len(f.scrapes) && f.scrapes[at].time <= s.time+reach; at++ {
		if f.scrapes[at].replica == s.replica {
			return f.scrapes[at].time
		}
	}
	_, left, right := f.around(s.time)
	switch {
	case left != nil && left.replica == s.replica && max(s.time-left.last, left.last-s.time) <= reach:
		return left.last
	case right != nil && right.first-s.time <= reach:
		return right.first
	}
	return s.time
}

// doubtNewcomers spoils the sums that have both a moved part and one of a series that has just begun. That may be the
// successor of another part, if a target was relabelled between the two times.
func (f *feed) doubtNewcomers(moved []sample) {
	for _, s := range moved {
		sum := f.scrapeOf(s)
		for i := range f.members {
			if m := &f.members[i]; sum.has(i) && (m.first >= s.time || m.absenceAt(s.time-1) >= 0) {
				sum.spoil()
			}
		}
	}
}
