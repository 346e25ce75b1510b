package client

import "time"

// instant is the wall clock, in Unix milliseconds, and the time for which the program has run.
// Setting the clock, or suspending the machine, moves only the first.
type instant struct{ wall, run int64 }

// offset changes when the clock is set or the machine is suspended, and at no other time.
func (i instant) offset() int64 { return i.wall - i.run }

// systemClock returns a function that tells the instant.
func systemClock() func() instant {
	began := time.Now()
	return func() instant {
		now := time.Now()
		return instant{now.UnixMilli(), now.Sub(began).Milliseconds()}
	}
}

// rhythm is what a source remembers in order to tell a stall from a pause.
type rhythm struct {
	// hold is the declared one, or zero if it is not known.
	hold int64
	// last is the time of the last reading, and seen is when that was recorded.
	last int64
	seen instant
	// pace is the shortest step between two readings so far, or zero.
	pace int64
	// begun is set by the first reading. Until then, last and seen tell when the source was made.
	begun bool
}

// note takes in a reading of time t.
func (r *rhythm) note(t int64, now instant) {
	if step := t - r.last; r.begun && step > 0 && (r.pace == 0 || step < r.pace) {
		r.pace = step
	}
	r.last, r.seen, r.begun = t, now, true
}

// stalled tells whether the program missed a reading that was due before the one of time t.
func (r *rhythm) stalled(c *Counter, t int64, now instant) bool {
	period, step := int64(c.Period), t-r.last
	skipped := c.Tick(t) - c.Next
	switch {
	case skipped <= 0 || c.Next == 0:
		return false
	case distance(step, now.wall-r.seen.wall) > step/2:
		return false // the times do not follow the clock: they come from a record, which knows its pauses
	case r.hold != 0:
		return skipped >= r.hold
	case 2*r.pace > 3*period: // the period is finer than the interval, so slots are always skipped
		return 2*step > 3*r.pace
	}
	return true
}

func distance(a, b int64) int64 { return max(a-b, b-a) }

// isMistimed tells whether a fact of time t, which the archive has refused as future, was stamped by a
// wrong clock. Otherwise the archive's clock may be the wrong one, and the fact must wait.
func (s *Source) isMistimed(t int64, now instant) bool {
	steppedBack := s.seen.offset()-now.offset() > MaxAhead || t > s.counter.Next
	return t > now.wall+MaxAhead && (steppedBack || t > now.wall+int64(Day))
}
