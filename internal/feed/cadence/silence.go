package cadence

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// Context is how many readings on each side can bear on what is said of a step.
const Context = 64

// Unknown returns the slots of the silence after reading i in which a reading may have been taken:
// all from when the next one was due.
func (s *Series) Unknown(i int, pace, period int64) model.Span {
	t, to := s.Times[i], model.Floor(s.Times[i+1], period)
	return model.Span{From: max(min(model.Floor(s.Soonest(i, pace), period), to-period), model.Floor(t, period)+period), To: to}
}

// Leeway returns how far a reading may be off its pace, however punctual the others are. That covers a day on which the clocks change.
func Leeway(pace int64) int64 { return pace / 20 }

// Soonest returns the earliest time for the reading after reading i, if it comes twice as early as
// any nearby did, and by the leeway too.
func (s *Series) Soonest(i int, pace int64) int64 {
	before, after := s.around(i)
	shortest := slices.Min(slices.Concat(before, after, []int64{pace}))
	return s.Times[i] + pace - 2*(pace-shortest) - Leeway(pace)
}
