package cadence

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

const (
	// Context is how many readings on each side can bear on what is said of a step.
	Context = 64
	// mostTicks is the most readings that a silence may lack and still be taken for losses in a
	// running schedule. A longer one is an outage, in which anything may have run.
	mostTicks = 32
	// fewestOnTime is how many punctual readings it takes to show a schedule.
	fewestOnTime = 5
)

// Unknown returns the slots of the silence after reading i in which a reading may have been taken:
// all from when the next one was due.
func (s *Series) Unknown(i int, pace, period int64) model.Span {
	t, to := s.Times[i], model.Floor(s.Times[i+1], period)
	from := s.soonest(i, pace) - pace/20 // for jitter that has not been seen
	if end := s.Closes(i, pace, period); end%model.Hour == 0 {
		from = max(from, end) // an hour that has all its readings is complete
	}
	return model.Span{From: max(min(model.Floor(from, period), to-period), model.Floor(t, period)+period), To: to}
}

// Closes returns the slot boundary up to which reading i is the last, if nothing is known of a
// later one. That is the end of its cell of the pace, as it would be if the pace were the period.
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

// Ticks returns the slots in which readings were due in the silence after reading i. It returns nil
// unless the silence is short, and the readings on both sides keep one schedule to the millisecond.
// Nothing was then taken between the ticks, for the same reason as between two readings.
func (s *Series) Ticks(i int, pace, period int64) []model.Span {
	origin := s.Times[i]
	steps := (s.step(i) + pace/2) / pace
	if steps-1 > mostTicks {
		return nil
	}
	offsets := map[int64]int64{} // of the reading that is nearest to each tick
	if !s.walk(i, -1, origin, pace, offsets) || !s.walk(i+1, 1, origin, pace, offsets) || len(offsets) < fewestOnTime {
		return nil
	}
	for _, offset := range offsets {
		if offset != 0 {
			return nil
		}
	}
	var ticks []model.Span
	for k := int64(1); k < steps; k++ {
		from := model.Floor(origin+k*pace, period)
		ticks = append(ticks, model.Span{From: from, To: from + period})
	}
	return ticks
}

// walk notes how far the readings from i on, in one direction, lie from the ticks of a schedule. It
// stops where another schedule begins, and tells whether that is far enough away.
func (s *Series) walk(i, direction int, origin, pace int64, offsets map[int64]int64) bool {
	const nearest = 4
	for n := 0; n < Context && 0 <= i && i < len(s.Times); n, i = n+1, i+direction {
		offset := s.Times[i] - origin
		tick := (offset + pace/2) / pace
		if offset < 0 {
			tick = (offset - pace/2) / pace
		}
		offset -= tick * pace
		if abs(offset) > pace/4 {
			return n >= nearest
		}
		if other, taken := offsets[tick]; !taken || abs(offset) < abs(other) {
			offsets[tick] = offset
		}
	}
	return true
}
