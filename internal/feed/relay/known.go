package relay

import (
	"cmp"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
)

// Under --whole-after, each selected series has a history, as the parts of a sum do. A scrape that no count shows to be whole
// is so once each series has given its sample, has not begun, has a stale marker, or has been silent for its ends_after.

// lack is why a scrape is not whole.
type lack struct {
	kind obstacleKind
	of   *member
}

// goesOn tells whether the latest that is known of a series is a sample.
func (h history) goesOn() bool { return len(h) > 0 && h[len(h)-1].state == present }

// record adds a sample or a marker of a gathering's time to a member's history, and drops the runs that none needs.
func (of *instance) record(m *member, g *gathering, s state) {
	h, reach := m.history, cadence.Hold(g.interval)
	if step := g.time - h.last(); s == present && h.goesOn() && step > 0 && step <= reach {
		h[len(h)-1].last = g.time // no other has this history
		return
	}
	h, isNews := h.with(g.time, s, reach, g.interval*9/10)
	for len(h) > 1 && h[1].first < of.open[0].time-reach {
		h = h[1:]
	}
	m.history, of.knownChanged = h, of.knownChanged || isNews
}

// absent yields the selected members of a view that the scrape at hand lacks.
func (a *assembly) absent(v *view) iter.Seq[*member] {
	return func(yield func(*member) bool) {
		for _, m := range a.of.members {
			if m.stamp != a.stamp && len(m.history) > 0 && a.mayBeOf(m, v) && !yield(m) {
				return
			}
		}
	}
}

// lackOf returns nil if a view's scrape is whole.
func (a *assembly) lackOf(v *view, samples []gathered) *lack {
	interval := a.gathering.interval
	// Only after an interval has each series shown whether it has times of its own.
	opening := a.time-v.first < interval*9/10
	switch {
	case a.isCountedWhole(v, samples):
		return nil
	case !a.settled:
		return &lack{}
	case !v.implied && a.said(v, selection.Up) != 1:
		return &lack{kind: partMissing}
	case a.WholeAfter == 0 && a.said(v, countName) >= 0:
		return &lack{kind: countShort}
	case a.WholeAfter == 0:
		return &lack{kind: countLacking}
	case a.mayBeShared(a.time) && a.enrolment.answered && (!a.enrolment.first || a.time < a.enrolment.made):
		return &lack{kind: spoolLost}
	case a.time-v.first <= a.settling() && a.WholeBefore <= a.time && a.time < a.reselectedUntil():
		return &lack{kind: reselected}
	case a.mayBeShared(a.time) && !a.enrolment.answered,
		a.mayBeShared(min(a.time, a.doubtsUntil()-1)) && a.now >= a.enrolment.made && !a.hasWaited(a.sharedUntil(v.first), a.settling()+interval):
		return &lack{kind: othersMayBegin}
	case opening && a.of.newest < a.time+interval*9/10 && !a.hasWaited(a.arrived, a.settling()+interval):
		return &lack{}
	case a.homeless[v] != nil:
		return &lack{unattributed, a.homeless[v]}
	}
	for m := range a.absent(v) {
		at, next := m.history.around(a.time)
		switch {
		case next != nil && next.state == ended && next.first <= a.time+markerSlack(interval):
		case at == nil && a.mayBeShared(a.time) && a.time < a.sharedUntil(v.first) && next.first < a.sharedUntil(v.first)+interval:
			return &lack{spoolLost, m}
		case at == nil || at.state == ended:
			if opening && next != nil && next.state == present && next.first-a.time < interval*9/10 {
				return &lack{ownTimes, m}
			}
		case at.last >= a.time:
			return &lack{ownTimes, m}
		case cmp.Or(m.history.nextAlive(at.last), v.last)-at.last <= endsAfter(a.Series.EndsAfter(m.series, a.of.labels()), interval):
			if next != nil {
				return &lack{partMissing, m}
			}
			return &lack{seriesSilent, m}
		case next == nil && !a.hasWaited(m.heard, a.settling()): // a series that is only behind, in a backlog, is heard all the time
			return &lack{}
		}
	}
	return a.lackElsewhere(v)
}

// reselectedUntil returns the time after which no relay with other selectors can have taken part of a scrape.
func (r *Relay) reselectedUntil() int64 { return r.selectors.time + ordinarySkew.Milliseconds() }

// lackElsewhere looks for a series that has come only from another address. A sender's requests may take several ways.
func (a *assembly) lackElsewhere(v *view) *lack {
	for _, other := range a.namesakes[a.of.anywhere()] {
		if other == a.of {
			continue
		}
		for series, m := range other.members {
			if at, _ := m.history.around(a.time); at != nil && at.state == present && at.last >= a.time && a.of.members[series] == nil &&
				a.of.bestView(m.series.Label, false) == v {
				return &lack{partMissing, m}
			}
		}
	}
	return nil
}

// noteWhole ends the series that a whole scrape lacks.
func (a *assembly) noteWhole(v *view) {
	if a.WholeAfter == 0 {
		return
	}
	for _, m := range slices.Collect(a.absent(v)) {
		if at, _ := m.history.around(a.time); at != nil && at.state == present {
			a.of.record(m, a.gathering, ended)
		}
	}
}

// explainLack logs why a scrape waits, and the flag that would have it stored.
func (a *assembly) explainLack(v *view, l *lack) {
	if l == nil {
		return
	}
	why, mend := a.reasonFor(l.kind)
	args := []any{"machine", v.machine, "target", v.identity}
	if l.of != nil {
		args = append(args, "series", l.of.series)
	}
	switch {
	case l.kind == reselected:
		why = "a target's first scrape came as the selectors changed, so part of it may have been ignored. If the sender was stopped then, say so"
		mend = wholeBefore(a.reselectedUntil())
	case l.kind == ownTimes:
		why = "the series of a target have different times. Have the sender stamp them alike (honor_timestamps: false), or leave some out"
	case l.kind == seriesSilent && a.Series.EndsAfter(l.of.series, a.of.labels()) != 0:
		return
	case l.kind == seriesSilent:
		mend = fmt.Sprint("its selector with ,ends_after=", client.Duration(patienceAt(a.gathering.interval, 5*time.Minute)))
	}
	if mend != "" {
		args = append(args, "mend", mend)
	}
	a.warn(fmt.Sprint("scrape ", l.kind), "scrapes wait in the spool, and their time is unknown: "+why+". Or let the relay --scrape the exporter", args...)
}
