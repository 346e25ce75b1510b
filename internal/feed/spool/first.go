package spool

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// The parts of a sum come apart, and a spool that was lost may have taken some. So a relay must know whether it is the
// first to feed such a source. It takes that to be so only if it declares the source. That the archive has no reading
// shows nothing, since a spool can be lost before its first one is saved.

// IsFirst tells whether the archive is known to have had no such source before this spool declared it.
func (s *Source) IsFirst() bool { return s.startIsGuess }

// RetractUnlessFirst is [Tx.Retract] for what is false only if the source is not [Source.IsFirst]. Until the archive has
// answered, that is not known, and nothing of the source is sent.
func (tx *Tx) RetractUnlessFirst(s *Source, wrong model.Span) {
	if s.mayLackParts = model.Union(append(slices.Clone(s.mayLackParts), wrong), 1); s.Start != 0 {
		tx.spool.settleParts(s)
	}
}
