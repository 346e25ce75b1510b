package expr

import (
	"cmp"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A rule trails its evaluator by the lag of its slowest source, so that it neither passes over any time nor comes back to it.
// Nodes keep nothing between evaluations. So that instant follows from the inventory alone, and no declaration makes it jump.

const (
	// prompt is how long a request takes at most, and evaluatorDelay how far an evaluator may set its instants back.
	prompt, evaluatorDelay = int64(5 * wire.Second), int64(wire.Minute)
	// Once a source has ended, a rule makes up for its lag by one part in so many. NTP may slew the evaluator's clock as much.
	catchingUp = 2000
)

// isRule tells whether the asker may act on what passes, again and again as time goes on. Not every evaluator says that it
// is one, so any instant query with a condition counts.
func (e *evaluation) isRule(p *program) bool {
	return e.ForRule || e.Line == CertainLine || e.Line == PossibleLine || e.Settling == MoveBack && (p.judges || hasCondition(e.Expr))
}

// patience returns how long after its instant a rule's request may come, and still be moved by exactly the lag.
func (e *evaluation) patience() int64 {
	if e.Every > 0 {
		return min(e.Every, model.Hour) + evaluatorDelay
	}
	return prompt
}

// trail has the newest instants that some sources let a rule judge.
type trail struct {
	// moving goes on with the evaluator. standing is just before a source was first expected, until its lag has passed.
	moving, standing int64
	// first is when any was first expected. Those that were backdated then hold up nothing, and allow ofFirst.
	first, ofFirst int64
}

func (e *evaluation) newTrail() trail { return trail{e.now, model.Forever, model.Forever, e.now} }

func (e *evaluation) trailOf(source *catalog.Source) trail {
	t, expected := e.newTrail(), source.Expected()
	if Interval(source) > longestAwaited || expected.Empty() {
		return t
	}
	newest := min(max(e.At.last(), e.now-e.patience()), e.now) - query.Lag(source)
	if newest += max(newest-expected.To, 0) / catchingUp; newest < expected.From {
		t.standing = expected.From
	} else {
		t.moving = newest
	}
	if t.first = expected.From; source.Start < t.first {
		t.ofFirst = newest
	}
	return t
}

// trailOfAll goes by the declared sources, so that no void makes a rule jump.
func (e *evaluation) trailOfAll(s Selector) (trail, error) {
	t, declared := e.newTrail(), e.Inventory.Current()
	if declared.IsCounted() {
		declared = new(*declared)
		declared.Catalog = *declared.Uncounted()
	}
	selection, err := e.selectionIn(declared, s)
	for _, selected := range selection {
		for i := range selected.Sources {
			t.join(e.trailOf(&selected.Sources[i]), 0)
		}
	}
	return t, err
}

// join adds the sources of a selector that looks so far back.
func (t *trail) join(other trail, offset int64) {
	t.moving, t.standing = min(t.moving, other.moving+offset), min(t.standing, min(other.standing, wire.MaxTime)+offset)
	if other.first < t.first || other.first == t.first && other.ofFirst+offset < t.ofFirst {
		t.first, t.ofFirst = other.first, other.ofFirst+offset
	}
}

// settledBy returns the newest instants that the node's own inventory lets a program answer. Unless a rule asks, only moving is set:
// the newest instant whose windows hold only readings that are due.
func (e *evaluation) settledBy(p *program, at Instants) (trail, error) {
	t, isRule := trail{model.Forever, model.Forever, model.Forever, model.Forever}, e.isRule(p)
	var failure error
	err := e.eachNearNow(p, at, func(l *leaf, offset int64) {
		if !isRule {
			t.moving = min(t.moving, l.survey.due-1+offset)
			return
		}
		own, err := e.trailOfAll(l.plan.Selector)
		t.join(own, offset)
		failure = cmp.Or(failure, err)
	})
	return t, cmp.Or(err, failure)
}

// settlesAlike tells whether a program that was compiled on a newer inventory would answer the instants that one has.
func (e *evaluation) settlesAlike(p, newer *program) bool {
	if p.settledAt.Count == 0 {
		return true
	}
	t, err := e.settledBy(newer, p.settledAt)
	return err == nil && t == p.settled
}

// runRule is run for a rule. While its instant stands still, nothing is certain: the evaluator would count that time towards
// its "for".
func (e *evaluation) runRule(p *program, at Instants, t trail) (vector, Instants, error) {
	moving := min(t.moving, t.ofFirst)
	stands := e.Settling == MoveBack && t.standing <= min(moving, at.First)
	at = e.settle(at, min(moving, t.standing-1))
	v, err := e.runAt(p, at)
	if stands && len(v) > 0 && !isScalar(e.Expr) && (e.Line == CertainLine || p.isCertain) {
		e.Warn("a slower source has begun, so nothing is certain until its first readings are due")
		v = nil
	}
	return v, at, err
}
