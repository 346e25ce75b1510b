package relay

import (
	"slices"
	"sort"
)

// state is what a sender has said of a series or a target.
type state int64

const (
	// present is a sample of a series, or an up of 1.
	present state = iota
	// down is an up of 0.
	down
	// ended is a stale marker.
	ended
)

// run is samples of one state that follow each other closely.
type run struct {
	first, last int64
	state       state
}

// history is all that has come of a series, in whatever order, by time. It is never changed in place.
type history []run

// around returns the latest run that begins by time t, and the one after that. Either may be nil.
func (h history) around(t int64) (at, next *run) {
	i := h.begunBy(t)
	if i > 0 {
		at = &h[i-1]
	}
	if i < len(h) {
		next = &h[i]
	}
	return at, next
}

func (h history) begunBy(t int64) int {
	return sort.Search(len(h), func(i int) bool { return h[i].first > t })
}

// last returns the time of the latest sample or marker, or zero.
func (h history) last() int64 {
	if len(h) == 0 {
		return 0
	}
	return h[len(h)-1].last
}

// nextAlive returns the time of the first sample after time t that begins a run, or zero.
func (h history) nextAlive(t int64) int64 {
	for _, r := range h[h.begunBy(t):] {
		if r.state != ended {
			return r.first
		}
	}
	return 0
}

// with returns the history with one more sample, and whether that is news. Samples up to reach apart make one run.
// One that contradicts a run interrupts it for a step.
func (h history) with(t int64, s state, reach, step int64) (_ history, isNews bool) {
	at, _ := h.around(t)
	i, from := h.begunBy(t), h.begunBy(t)
	pieces := []run{{t, t, s}}
	if at != nil && t <= at.last {
		if at.state == s || s == ended {
			return h, false
		}
		from--
		if at.first < t {
			pieces = slices.Insert(pieces, 0, run{at.first, t - 1, at.state})
		}
		if t < at.last {
			pieces = append(pieces, run{min(t+step, at.last), at.last, at.state})
		}
	}
	all := slices.Concat(h[:from], pieces, h[i:])
	joined := all[:1]
	for _, r := range all[1:] {
		if before := &joined[len(joined)-1]; r.state == before.state && r.state != ended && r.first-before.last <= reach {
			before.last = r.last
		} else {
			joined = append(joined, r)
		}
	}
	return joined, true
}

// overlaps tells whether it has a sample from the time on at which another history begins.
func (h history) overlaps(other history) bool {
	return slices.ContainsFunc(h, func(r run) bool { return r.state == present && r.last >= other[0].first })
}
