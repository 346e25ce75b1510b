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
	from := s.soonest(i, pace)
	if !s.isPunctual(i, pace) {
		from -= pace / 20 // for jitter that has not been seen
	}
	if end := s.Closes(i, pace, period); end%model.Hour == 0 {
		from = max(from, end) // an hour that has all its readings is complete
	}
	return model.Span{From: max(min(model.Floor(from, period), to-period), model.Floor(t, period)+period), To: to}
}

// Closes returns the slot boundary up to which reading i is the last, if nothing is known of a
// later one. That is where its slot would end if the pace were the period.
// Files that are cut by the calendar meet there.
func (s *Series) Closes(i int, pace, period int64) int64 {
	t := s.Times[i]
	end := min(model.Floor(t, pace)+pace, s.soonest(i, pace))
	return max(model.Floor(end, period), model.Floor(t, period)+period)
}

// soonest returns the earliest time for the reading after reading i, if it comes twice as early as
// any nearby did.
func (s *Series) soonest(i int, pace int64) int64 {
	before, after := s.around(i)
	shortest := slices.Min(slices.Concat(before, after, []int64{pace}))
	return s.Times[i] + pace - 2*(pace-shortest)
}

// isPunctual tells whether the readings around reading i keep one schedule to the millisecond.
func (s *Series) isPunctual(i int, pace int64) bool {
	const fewestSteps = 4
	before, after := s.around(i)
	steps := slices.Concat(before, after, []int64{s.step(i)})
	return len(steps) >= fewestSteps && !slices.ContainsFunc(steps, func(step int64) bool { return step%pace != 0 })
}
