package model

import "slices"

// A gap says how many readings were taken, which gives figures for its time. No token but an administrator's may put
// figures into the past. So a gap that begins before a source takes readings is a tail, until that time is admitted.
// Only marks of no readings can lie there, so there is at most one such gap, and it reaches that time.

// DoubtedBefore returns the timeline of a source that takes readings only from some time on, if that differs.
func (t *Timeline) DoubtedBefore(admitted int64) (_ Timeline, differs bool) {
	gap := t.After(admitted - 1)
	if gap.IsTail() || gap.From >= admitted {
		return Timeline{}, false
	}
	doubted, holes := *t, t.beside(nil, gap)
	// The readings that follow keep their numbers.
	holes[slices.Index(holes, gap)] = Hole{Epoch: gap.Epoch, From: gap.From, To: gap.To, Before: gap.Before + gap.Count}
	doubted.replace(gap, holes)
	doubted.doubtedTo = gap.To
	return doubted, true
}

// DoubtBefore does the same to holes that are listed already. The tail has NoEpoch, since no mark can close it.
func DoubtBefore(holes []Hole, admitted int64) {
	for i := 0; i < len(holes) && holes[i].From < admitted; i++ {
		if h := &holes[i]; !h.IsTail() {
			*h = Hole{Epoch: NoEpoch, From: h.From, To: h.To}
		}
	}
}
