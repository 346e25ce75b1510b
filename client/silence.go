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
	// shortened is when a refusal last shortened it, by the time for which the program has run.
	shortened int64
	// From apartFrom to apartTo are the readings of runs that were refused for their hold.
	apartFrom, apartTo int64
	// seen is when the last reading was recorded, or else when the source was made.
	seen instant
	// stands is the slot up to which the next reading may follow the last, which is held until then.
	stands int64
}

// note takes in a reading of time t.
func (r *rhythm) note(c *Counter, t int64, now instant) {
	r.seen, r.stands = now, c.Tick(t)+r.hold
}

// stalled tells whether the program may have missed a reading before the one of time t. A skipped slot is a pause
// only while the last reading stands.
func (r *rhythm) stalled(c *Counter, t int64) bool {
	return c.Next != 0 && c.Tick(t) > max(c.Next, r.stands)
}

func distance(a, b int64) int64 { return max(a-b, b-a) }

// isMistimed tells whether a fact of time t, which the archive has refused as future, was stamped by a
// wrong clock. Otherwise the archive's clock may be the wrong one, and the fact must wait.
func (s *Source) isMistimed(t int64, now instant) bool {
	steppedBack := s.seen.offset()-now.offset() > MaxAhead || t > s.counter.Next
	return t > now.wall+MaxAhead && (steppedBack || t > now.wall+int64(Day))
}
