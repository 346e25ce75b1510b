package expr

import (
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file fits an evaluation to the present, whose readings are still on their way.

const (
	// longestAwaited is the longest interval that the present waits for. A slower source would make
	// every answer as old as its own last reading.
	longestAwaited = int64(5 * wire.Minute)
	// clockSlack is how far ahead of this node's clock an asker's "now" may be.
	clockSlack = int64(wire.Minute)
)

// Interval returns the longest time that a source may take from one reading to the next.
func Interval(source *catalog.Source) int64 { return max(source.Period, source.Hold) }

// isAwaited tells whether the present waits for a source.
func isAwaited(source *catalog.Source, now int64) bool {
	return Interval(source) <= longestAwaited && source.End > now-2*longestAwaited
}

// eachNearNow visits the selectors that have a say in which instant is answered, with how far each looks back. One that looks
// at a fixed time, far back, or into the future has none.
func (e *evaluation) eachNearNow(p *program, at Instants, visit func(l *leaf, offset int64)) error {
	offset := func(l *leaf) int64 { return l.plan.offset + l.scope.shift.offset }
	nearNow := func(l *leaf) bool {
		return l.plan != nil && !l.plan.pinned && !l.scope.shift.pinned &&
			at.last()-offset(l) >= e.now-e.patience()-longestAwaited-query.MostDelivery && at.First-offset(l) <= e.now+clockSlack
	}
	if e.Settling == AsAsked || !slices.ContainsFunc(p.leaves, nearNow) {
		return nil
	}
	return e.eachSurvey(p, func(l *leaf) {
		if nearNow(l) {
			visit(l, offset(l))
		}
	})
}

// runSettled is run for instants that may reach the present. There, readings that are not yet due leave a
// healthy site with a lower bound near zero, which would fire every "below" alert.
func (e *evaluation) runSettled(p *program, at Instants) (vector, Instants, error) {
	t, err := e.settledBy(p, at)
	if err != nil {
		return nil, at, err
	}
	p.settled, p.settledAt = t, at
	if e.isRule(p) {
		return e.runRule(p, at, t)
	}
	settled := t.moving
	if e.Settling == Present {
		at = e.settle(at, settled)
		v, err := e.runAt(p, at)
		return v, at, err
	}
	before := e.held
	v, err := e.run(p, at)
	keep := at.upTo(settled)
	if err != nil || !e.mayChange(v, keep, at.Count) {
		return v, at, err
	}
	if at = e.settle(at, settled); e.Settling == MoveBack {
		if err = e.hold(before); err == nil {
			v, err = e.runAt(p, at)
		}
		return v, at, err
	}
	for i := range v {
		v[i].shorten(at.Count)
	}
	return v.withoutAbsent(), at, nil
}

// settle moves one instant back to the settled one, or ends a range there unless that leaves nothing.
func (e *evaluation) settle(at Instants, settled int64) Instants {
	keep, when := at.upTo(settled), time.UnixMilli(settled).UTC().Format(time.RFC3339Nano)
	switch {
	case keep == at.Count:
	case e.Settling == Present:
		at.First = settled
	case e.Settling == MoveBack:
		e.inform("later readings are not all due yet, so this is the answer for %s", when)
		at.First = settled
	case keep > 0:
		e.inform("steps left out at the end: %d. Readings after %s are not all due yet", at.Count-keep, when)
		at.Count = keep
	}
	return at
}

// mayChange reports whether a late reading could change what the asker sees of a result, at some of its instants.
func (e *evaluation) mayChange(v vector, from, to int) bool {
	if from >= to {
		return false
	}
	seesMissing := slices.Contains(Variants(e.Expr), Missing)
	return e.ruled.HasAny(from, to) || e.incomplete.HasAny(from, to) || slices.ContainsFunc(v, func(s Series) bool {
		for step, p := range s.eachOdd {
			if step >= from && step < to && (!p.Settled() || seesMissing && p.Missing > 0) {
				return true
			}
		}
		return false
	})
}
