package expr

import (
	"net/http"
	"slices"
	"sort"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file fits an evaluation to the two ends of the archive's time: the oldest day, and the present.

// oldest returns from when a plan's sources are known up to some time: they have not expired by their horizon, and no
// restore leaves them in doubt.
func (e *evaluation) oldest(p *plan, to, horizon int64) int64 {
	snapshot := e.Inventory.Current()
	if doubt, found := snapshot.LastDoubt(p.Metric(), p.Machines, wire.Span{To: to}); found {
		return max(horizon, doubt.To)
	}
	return max(horizon, 0)
}

// skipExpired leaves out the first steps of a dashboard that reaches back beyond the oldest day. If all
// of it does, the archive refuses it.
func (e *evaluation) skipExpired(p *program, at Instants) (Instants, error) {
	var gone int
	var day, horizon int64
	if at.Count == 1 || !slices.ContainsFunc(p.leaves, func(l *leaf) bool {
		if l.plan == nil {
			return false
		}
		oldest := e.oldest(l.plan, l.span(at).To, e.Inventory.Current().LatestHorizon())
		return oldest > 0 && (l.plan.then != "" || l.span(at).From < oldest)
	}) {
		return at, nil
	}
	err := e.eachSurvey(p, func(l *leaf) {
		oldest := e.oldest(l.plan, l.span(at).To, l.survey.horizon)
		kept := func(i int) bool { return oldest <= 0 || l.span(at.after(i)).From >= l.survey.kept }
		if n := sort.Search(at.Count, kept); n > gone {
			gone, day, horizon = n, oldest, l.survey.horizon
		}
	})
	if err != nil || gone == 0 || gone == at.Count {
		return at, err
	}
	if when := time.UnixMilli(day).UTC(); day == horizon {
		e.Warn("steps whose windows begin before %s, the oldest kept day, are left out", when.Format(time.DateOnly))
	} else {
		e.Warn("steps whose windows begin before %s are left out, since a restore leaves that time in doubt: "+
			"see lacuna machines vouch", when.Format(time.RFC3339))
	}
	return at.after(gone), nil
}

// keepAfter1970 has no window begin before 1970, where native time does, and changes no result. It
// leaves out the windows that end before any source starts, and shortens the others.
func (e *evaluation) keepAfter1970(p *plan, ends Instants) (*plan, Instants, error) {
	if from, _ := p.span(ends); from >= 0 {
		return p, ends, nil
	}
	if _, err := e.Inventory.Refresh(e.ctx); err != nil {
		return p, ends, err
	}
	start := int64(model.Forever)
	noteStart := func(source *catalog.Source) { start = min(start, source.Start) }
	if err := e.eachSource(p.Selector, noteStart); err != nil {
		return p, ends, err
	}
	if start == model.Forever {
		return p, ends, wire.Errorf(http.StatusNotFound, wire.CodeNoMatch, "no source matches")
	}
	if e.Inventory.Current().Horizon > 0 { // sources that have expired may have started earlier
		start = 0
	}
	ends = ends.after(ends.upTo(start - 1))
	if from, _ := p.span(ends); ends.Count == 0 || from >= 0 {
		return p, ends, nil
	}
	if start > 0 && ends.last()-ends.First > start {
		return p, ends, wire.Invalidf(
			"the first windows begin before 1970, and the last long after: shorten the window or the range")
	}
	shortened := *p
	shortened.window = ends.First + 1
	return &shortened, ends, nil
}

const (
	// longestAwaited is the longest interval that the present waits for. A slower source would make
	// every answer as old as its own last reading.
	longestAwaited = int64(5 * wire.Minute)
	// clockSlack is how far ahead of this node's clock an asker's "now" may be.
	clockSlack = int64(wire.Minute)
)

// Interval returns the longest time that a source may take from one reading to the next.
func Interval(source *catalog.Source) int64 { return max(source.Period, source.Hold) }

// due is [query.Due] for the sources that the present waits for.
func due(source *catalog.Source, now int64) int64 {
	if Interval(source) > longestAwaited || source.End <= now-2*longestAwaited {
		return now + 1
	}
	return query.Due(source, now)
}

// settled returns the newest instant whose windows hold only readings that are due. A selector that looks
// at a fixed time, far back, or into the future has no say. If none has, it returns [model.Forever].
func (e *evaluation) settled(p *program, at Instants) (settled int64, _ error) {
	settled = model.Forever
	offset := func(l *leaf) int64 { return l.plan.offset + l.scope.shift.offset }
	nearNow := func(l *leaf) bool {
		return l.plan != nil && !l.plan.pinned && !l.scope.shift.pinned &&
			at.last()-offset(l) >= e.now-longestAwaited-query.MostDelivery && at.First-offset(l) <= e.now+clockSlack
	}
	if e.Settling == AsAsked || !slices.ContainsFunc(p.leaves, nearNow) {
		return settled, nil
	}
	err := e.eachSurvey(p, func(l *leaf) {
		if nearNow(l) {
			settled = min(settled, l.survey.due-1+offset(l))
		}
	})
	return settled, err
}

// runSettled is run for instants that may reach the present. There, readings that are not yet due leave a
// healthy site with a lower bound near zero, which would fire every "below" alert.
func (e *evaluation) runSettled(p *program, at Instants) (vector, Instants, error) {
	settled, err := e.settled(p, at)
	if err != nil {
		return nil, at, err
	}
	if e.Settling == Present {
		at.First = min(at.First, settled)
		v, err := e.runAt(p, at)
		return v, at, err
	}
	before := e.held
	v, err := e.run(p, at)
	keep := at.upTo(settled)
	if err != nil || !e.mayChange(v, keep, at.Count) {
		return v, at, err
	}
	when := time.UnixMilli(settled).UTC().Format(time.RFC3339Nano)
	switch {
	case e.Settling == MoveBack:
		e.inform("later readings are not all due yet, so this is the answer for %s", when)
		at.First = settled
		if err = e.hold(before); err == nil {
			v, err = e.runAt(p, at)
		}
	case keep > 0:
		e.inform("steps left out at the end: %d. Readings after %s are not all due yet", at.Count-keep, when)
		at.Count = keep
		for i := range v {
			v[i].Points = v[i].Points[:keep]
		}
		v = v.withoutAbsent()
	}
	return v, at, err
}

// mayChange reports whether a late reading could change what the asker sees of a result, at some of its instants.
func (e *evaluation) mayChange(v vector, from, to int) bool {
	seesMissing := from < to && slices.Contains(Variants(e.Expr), Missing)
	return e.ruledOnDoubt(from, to) || slices.ContainsFunc(v, func(s Series) bool {
		return slices.ContainsFunc(s.Points[from:to], func(p bounds.Point) bool {
			return !p.Settled() || seesMissing && p.Presence != bounds.Absent && p.Missing > 0
		})
	})
}

// warnOfHolds names the remedy if some sources of a level declare no hold.
func (e *evaluation) warnOfHolds(p *program) error {
	if !slices.ContainsFunc(p.leaves, func(l *leaf) bool { return l.plan != nil && l.plan.then != "" }) {
		return nil
	}
	return e.eachSurvey(p, func(l *leaf) {
		if l.survey.withoutHold > 0 {
			e.Warn("%d of the sources of %.100q declare no hold, so their level is unknown between readings; "+
				"an administrator can give them one with `lacuna machines hold`", l.survey.withoutHold, l.plan.Metric())
		}
	})
}
