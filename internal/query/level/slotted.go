package level

import (
	"github.com/lacuna-archive/lacuna/internal/base/vector"
	"github.com/lacuna-archive/lacuna/model"
)

// Slotted is the sum of some sources' levels, which can be had for any slots of one period. It must not change.
type Slotted interface {
	Period() int64
	// Identify adds the identity of all that the sum is made of in a day to another, and tells whether it has one.
	Identify(id *Identity, midnight int64) bool
	// AddTo adds the sum to some slots, which lie in one day.
	AddTo(Slots)
	// Levels returns the observed sum and its bounds in n such slots, unless they might need rounding. They lie in some memory,
	// which it may grow, and those that are equal throughout may share theirs.
	Levels(memory *[4][]float64, first int64, n int) (levels [3][]float64, ok bool)
}

// Slots is a sum of levels in consecutive slots. A column takes memory only once it has been asked for.
type Slots struct{ curve *curve }

// Range returns the first slot, counted from 1970, and the number of slots.
func (s Slots) Range() (first int64, n int) { return s.curve.firstSlot, s.curve.steps }

// Sure returns the levels that are in no doubt.
func (s Slots) Sure() *vector.Sums { return s.curve.column(sure) }

// Observed returns the stored levels of the sources in doubt.
func (s Slots) Observed() *vector.Sums { return s.curve.column(observed) }

// Lower returns the lower bounds of the sources in doubt.
func (s Slots) Lower() *vector.Sums { return s.curve.column(lower) }

// Upper returns their upper bounds.
func (s Slots) Upper() *vector.Sums { return s.curve.column(upper) }

// AddSlotted adds sources to the level of a sum that is not additive. They are read a day at a time when the share is
// finished or sent, so their level is never held whole.
func (s *Share) AddSlotted(sources Slotted) { s.tracks = append(s.tracks, slottedTrack{sources}) }

// KeepFigures says that the cells of a share, which has a whole group, have been given their figures.
func (s *Share) KeepFigures() { s.reduced, s.Areas = true, s.Areas[:0] }

// seekSlotted makes the merger's curve one for a span, if its only track is slotted and gives its sums at once. That
// curve has no columns.
func (m *Merger) seekSlotted(span model.Span) bool {
	only, ok := m.tracks[0].(slottedTrack)
	if !ok {
		return false
	}
	period := only.Period()
	m.sums, ok = only.Levels(&m.slotted, span.From/period, int(model.SlotsOf(span, period).Touch))
	if ok {
		m.curve = newCurve(m.share.Across, span, period)
	}
	return ok
}

type slottedTrack struct{ Slotted }

func (slottedTrack) end(t int64) int64  { return model.Floor(t, model.Day) + model.Day }
func (t slottedTrack) addTo(b *builder) { t.AddTo(Slots{b.slots(t.Period())}) }
