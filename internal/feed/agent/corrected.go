package agent

import (
	"context"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

const (
	// comparePatience is the longest that a start waits for the archive's time.
	comparePatience = 2 * time.Second
	// Readings are retracted if their clock is found to have been off by over toleratedOffset. No clock drifts faster than one part in leastSteady.
	toleratedOffset = 30 * time.Second
	leastSteady     = 2000
)

// now returns what the machine's clocks say, with the spool's correction.
func (a *Agent) now() Moment {
	now := a.Host.Now()
	now.Wall += a.Spool.Correction()
	return now
}

// awaitComparison gives the archive a moment to correct the clock before the first reading. It returns when it began.
func (a *Agent) awaitComparison(ctx context.Context) (began int64) {
	patience, cancel := context.WithTimeout(ctx, min(comparePatience, a.Period.Std()/4))
	defer cancel()
	began = a.Host.Now().Wall
	for !a.Spool.HasComparedClocks() && sleep.For(patience, 10*time.Millisecond) == nil {
	}
	return began + a.Spool.Correction()
}

// stretch is the ticks since the clock was last set or corrected by a step.
type stretch struct {
	first int64
	// bootTime is when the machine booted, by its own clock at the last tick. correction is what was then added to that clock.
	bootTime, correction int64
}

// followCorrection notes a tick, and returns the time that earlier ticks have stamped wrongly, and by how much. That is
// known if the correction has just stepped, and the clock itself has not. No tick up to rightUntil is wrong.
func (s *stretch) followCorrection(t, period int64, now Moment, correction, rightUntil int64) (wrong model.Span, step int64) {
	last, bootTime := *s, now.bootTime()-correction
	s.bootTime, s.correction, step = bootTime, correction, correction-last.correction
	if last.first == 0 || distance(bootTime, last.bootTime) > time.Second.Milliseconds() {
		s.first = t
		return model.Span{}, 0
	}
	beyond := distance(step, 0) - toleratedOffset.Milliseconds()
	if beyond <= 0 {
		return model.Span{}, 0
	}
	s.first = t
	return model.Span{From: max(last.first, model.Ceil(rightUntil, period), t-step-beyond*leastSteady), To: t - step}, step
}

// retractShifted retracts the readings of some time, which were really taken a step later.
func retractShifted(tx *spool.Tx, source *spool.Source, wrong model.Span, step, t int64) {
	if wrong.Empty() {
		return
	}
	retractAhead(tx, source, model.Span{From: source.Tick(wrong.From), To: source.Next}, t)
	tx.Saw(source, wrong.From+step)
}
