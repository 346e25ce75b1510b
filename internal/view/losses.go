package view

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Losses is the time of a source that no fact will fill: what is retracted, and the holes that its producer has given up.
type Losses struct {
	rules   Rules
	givenUp []model.Span
}

// LossesOf returns those of a source. What a producer gives up in its machine's latest term, it means of the earlier ones too.
func LossesOf(snapshot *inventory.Snapshot, s *catalog.Source) Losses {
	var before int64
	for _, m := range snapshot.Terms(s.Machine.Name) {
		if other, ok := m.Source(s.Metric); ok {
			before = max(before, other.GivenUp)
		}
	}
	l := Losses{rules: RulesOf(s.Stream), givenUp: s.Lost()}
	if before > 0 {
		l.givenUp = model.Union(append(slices.Clone(l.givenUp), model.Span{To: before}), wire.MaxRetracted+1)
	}
	return l
}

// Retracted returns how much of a span is retracted.
func (l *Losses) Retracted(span model.Span) (length int64) {
	span = span.Intersect(l.rules.life)
	for _, retracted := range l.rules.amendments.RetractedIn(span) {
		length += retracted.Intersect(span).Length()
	}
	return length
}

// MayBeGivenUp tells whether [Losses.GivenUp] can find anything in a span.
func (l *Losses) MayBeGivenUp(span model.Span) bool {
	return slices.ContainsFunc(l.givenUp, func(own model.Span) bool { return !own.Intersect(span).Empty() })
}

// GivenUp returns how much of a span, which lies in a hole, is given up and not retracted.
func (l *Losses) GivenUp(span model.Span) (length int64) {
	for _, own := range l.givenUp {
		if own = own.Intersect(span); !own.Empty() {
			length += own.Length() - l.Retracted(own)
		}
	}
	return length
}

// CountsAreSlots tells whether each absent reading of a source would stand for exactly its own slot.
func CountsAreSlots(s *catalog.Source) bool {
	r := RulesOf(s.Stream)
	return s.Reach() == 0 && r.Plain() && s.Doubted() == nil
}
