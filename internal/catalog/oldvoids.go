package catalog

import (
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A void by name follows its machine to a new site or label, and one by site or label ends there. Earlier versions stored
// both alike, without a match. So from such a move on, an old void gives way to an undecided one, whose time is a tail
// until an administrator reverses it or voids that time again.

// anyTerm is the match of a void by name.
const anyTerm = `{machine=~".+"}`

const undecidedReason = "an earlier version's void may or may not follow this move: reverse this one if the machine counts now, or else void it again"

func (c *Correction) isUndecided() bool { return c.Kind == wire.Voided && c.Reason == undecidedReason }

// undecidedID returns the id of the undecided void that follows an old one.
func undecidedID(id string) string { return endedID(id + "?") }

// splitOldVoids ends each old void at a move that it meets for the first time, and makes an undecided one from there on.
// The entries of a backup may bring the move, the void, or both.
func (e *entry) splitOldVoids(backup []wire.Machine) {
	if e.base.cluster.Features < placement.DatedFeatures {
		return
	}
	e.splitOldVoidsAt(func(c Correction, m *Machine) bool {
		wasKnown := slices.ContainsFunc(e.base.Corrections(e.in.Name), func(known Correction) bool { return known.Void == c.Void })
		isListed := slices.ContainsFunc(backup, func(in wire.Machine) bool {
			return slices.ContainsFunc(in.Corrections, func(listed wire.Correction) bool { return listed.ID == c.Void })
		})
		switch {
		case wasKnown && slices.ContainsFunc(e.old, func(old *Machine) bool { return old.Since == m.Since }):
			return false
		case isListed && slices.ContainsFunc(backup, func(in wire.Machine) bool { return sinceOf(&in) == m.Since }):
			return m.Since >= c.Made && !e.wasMatched(c) // a backup does not say when a term was declared
		}
		return wasKnown || isListed
	})
}

// splitStoredVoids splits the old voids at the moves that an earlier version has stored, unless those were declared before the void.
func (e *entry) splitStoredVoids() {
	latest := e.old[len(e.old)-1]
	e.splitOldVoidsAt(func(c Correction, m *Machine) bool {
		isUntouched := m.ID == latest.ID && m.Amended == 0 && m.Identities == "" // a later void would have amended the term
		return (isUntouched || m.declaredBy() >= c.Made) && !e.wasMatched(c)
	})
	e.applyCorrections()
}

// declaredBy returns a time by which a later term had been declared. The fourth version kept no record of backdating.
func (m *Machine) declaredBy() int64 {
	said := int64(model.Forever)
	for i := range m.Streams {
		said = min(said, 1000*int64(m.Streams[i].StartSaid))
	}
	return max(m.Since, said)
}

// wasMatched tells whether a void is what a term has left of one with a match. That match has decided its moves.
func (e *entry) wasMatched(c Correction) bool {
	return slices.ContainsFunc(slices.Concat(e.corrections(), e.added), func(first Correction) bool {
		return first.Match != "" && endedID(first.Void) == c.Void
	})
}

// splitOldVoidsAt splits each old void at the first move to a term of which it may know nothing.
func (e *entry) splitOldVoidsAt(isNews func(Correction, *Machine) bool) {
	if len(e.terms) < 2 {
		return
	}
	for _, c := range standingVoids(slices.Concat(e.corrections(), e.added)) {
		if c.Match != "" || c.By != "" {
			continue
		}
		seam, moves := e.firstMoveIn(c.Span, func(m *Machine) bool { return isNews(c, m) })
		if !moves {
			continue
		}
		before, after := c, c
		before.Void, before.To = endedID(c.Void), seam
		after.Void, after.From, after.Match, after.Reason = undecidedID(c.Void), max(c.From, seam), anyTerm, undecidedReason
		e.correct(Correction{Kind: wire.Reversed, Metric: c.Metric, Span: c.Span, Made: e.date(), Void: c.Void, Reason: unmatchedReason})
		for _, part := range []Correction{before, after} {
			if !part.Empty() {
				e.correct(part)
			}
		}
	}
}

// firstMoveIn returns where the first term takes over that lives in a span, and differs from the term before in its site
// or labels. It passes over the terms that are no news.
func (e *entry) firstMoveIn(span model.Span, isNews func(*Machine) bool) (seam int64, found bool) {
	for i, m := range e.terms[1:] {
		before := e.terms[i]
		if m.End > max(span.From, m.Since) && m.Since < span.To && (m.Site != before.Site || !slices.Equal(m.Labels, before.Labels)) && isNews(m) {
			return min(before.End, span.To), true
		}
	}
	return 0, false
}

// undecidedParts returns a tail for each stretch of a whole stream that only undecided voids hide.
func undecidedParts(whole *part, voids []Correction, metric string) (parts []part) {
	decided := slices.DeleteFunc(slices.Clone(voids), func(c Correction) bool { return c.isUndecided() })
	if len(decided) == len(voids) {
		return nil
	}
	parts = whole.within(model.Subtract(unvoided(whole.life(), decided, metric, whole.Period), unvoided(whole.life(), voids, metric, whole.Period)))
	for i := range parts {
		parts[i].makeTail()
	}
	return parts
}
