package catalog

import (
	"cmp"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
)

// Few metrics have series with a site or machine of their own. The inventory notes each before the first such series is saved, so
// that questions about the others need not search for any. See journal/own-label-search.md.

// OwnNote says that some series of a metric have their own value for a label that [IsAlwaysFixed].
type OwnNote struct{ Label, Metric string }

func compareOwnNotes(a, b OwnNote) int {
	return cmp.Or(strings.Compare(a.Label, b.Label), strings.Compare(a.Metric, b.Metric))
}

// OwnNotes are all that the inventory has. None is ever dropped.
type OwnNotes struct {
	Notes []OwnNote // in order
	// From is the time before which series may lack their note, since an earlier release saved them.
	From int64
}

// MostOwnNotes is how many are kept. Beyond that, no time is taken to have them all.
const MostOwnNotes = 2000

// LacksOwnNote tells whether a note must be made before a series is saved.
func (s *Catalog) LacksOwnNote(n OwnNote) bool {
	_, has := slices.BinarySearchFunc(s.own.Notes, n, compareOwnNotes)
	return !has && s.own.From != model.Forever && s.cluster.Features >= placement.DatedFeatures
}

// NoteOwn returns the change that makes some notes, or nil if none is lacking.
func (s *Catalog) NoteOwn(notes []OwnNote) *Change {
	if !slices.ContainsFunc(notes, s.LacksOwnNote) {
		return nil
	}
	c := s.Next()
	c.Version++ // an expression that has been planned without them is then planned again
	c.Own = &OwnNotes{slices.Compact(slices.SortedFunc(slices.Values(slices.Concat(s.own.Notes, notes)), compareOwnNotes)), s.own.From}
	if len(c.Own.Notes) > MostOwnNotes {
		c.Own = &OwnNotes{From: model.Forever}
	}
	return c
}

// OwnNotedFrom returns the time from which no target, and no series of some metrics, has a value of its own for the site or the machine.
// It is [model.Forever] if one may at any time.
func (s *Catalog) OwnNotedFrom(label string, names Matchers) int64 {
	isNoted := func(n OwnNote) bool { return n.Label == label && (names.Costly() || names.Pass(n.Metric)) }
	isFixed := func(slice *Slice) bool { return slice.column(Exported+label) != nil }
	if slices.ContainsFunc(s.own.Notes, isNoted) || label == MachineLabel && slices.ContainsFunc(s.slices, isFixed) {
		return model.Forever
	}
	return s.own.From
}
