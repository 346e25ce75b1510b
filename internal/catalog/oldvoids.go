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

// splitOldVoids ends each old void at a new term with another site or other labels, and makes an undecided one from there on.
func (e *entry) splitOldVoids() {
	if len(e.old) == 0 || len(e.terms) <= len(e.old) || !e.old[len(e.old)-1].hasVoids() || e.base.cluster.Features < placement.DatedFeatures {
		return
	}
	for _, c := range standingVoids(slices.Concat(e.corrections(), e.added)) {
		// A backup that has both the void and the term has had them together.
		isListed := e.restoring && slices.ContainsFunc(e.in.Corrections, func(in wire.Correction) bool { return in.ID == c.Void })
		seam, moves := e.newMoveIn(c.Span)
		if c.Match != "" || c.By != "" || isListed || !moves {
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

// newMoveIn returns where the entry's first new term takes over that lives in a span, and differs from the term before in its site or labels.
func (e *entry) newMoveIn(span model.Span) (seam int64, found bool) {
	for i, m := range e.terms[1:] {
		before := e.terms[i]
		isNew := !slices.ContainsFunc(e.old, func(old *Machine) bool { return old.Since == m.Since })
		if isNew && m.End > max(span.From, m.Since) && m.Since < span.To && (m.Site != before.Site || !slices.Equal(m.Labels, before.Labels)) {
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
