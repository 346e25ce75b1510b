package relay

import (
	"cmp"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
)

// A sample that lies inside a stretch cannot be stored, since the archive has been told that nothing
// was taken there. Mostly it is a retry. If it is not, that stretch is wrongly complete: the relay must
// retract the slot, and stop joining steps that long. So it remembers which times it has taken.

// beat is count samples of one sender, a step apart give or take slack. A punctual sender needs only one.
type beat struct{ first, step, count, replica, slack int64 }

func (b *beat) last() int64 { return b.first + (b.count-1)*b.step }

// distance returns how far time t is from the nearest of the samples.
func (b *beat) distance(t int64) int64 {
	if t <= b.first || t >= b.last() {
		return max(b.first-t, t-b.last())
	}
	past := (t - b.first) % b.step
	return min(past, b.step-past)
}

// beats are the times of the samples that a source has taken.
type beats struct {
	recent []beat
	// forgotten is the latest time of a beat that has made room. Samples up to then pass for retries, unless
	// the sender has been faster than its interval: only such a one has samples between two that were joined.
	forgotten int64
}

const maxBeats = 64

// jitter is how far a sample may lie from its beat.
func (f *feed) jitter() int64 { return min(f.period, f.interval) / 4 }

func (f *feed) noteTaken(s sample) {
	for i := range slices.Backward(f.recent) {
		b := &f.recent[i]
		step := s.time - b.last()
		switch {
		case b.replica != s.replica || step <= 0:
			continue
		case b.count == 1 && f.joins(b.first, s.time):
			b.step = step
		case b.count == 1 || max(step-b.step, b.step-step) > f.jitter():
			continue
		}
		b.count, b.slack = b.count+1, max(b.slack, step-b.step, b.step-step)
		return
	}
	if len(f.recent) == maxBeats {
		f.forgotten, f.recent = max(f.forgotten, f.recent[0].last()), f.recent[1:]
	}
	f.recent = append(f.recent, beat{first: s.time, count: 1, replica: s.replica})
}

// wasTaken tells whether a sample, or a twin's of that scrape, may have been taken.
func (f *feed) wasTaken(s sample) bool {
	return s.time <= f.forgotten && !f.hasBeenFaster() || f.twinGave(s) ||
		slices.ContainsFunc(f.recent, func(b beat) bool { return b.distance(s.time) <= b.slack })
}

func (f *feed) hasBeenFaster() bool {
	fastest := min(f.pace.Pace(f.interval), cmp.Or(int64(f.source.Pace), f.interval))
	return !cadence.Silent(2*fastest, f.interval)
}

// twinGave tells whether another sender's sample has been taken within an interval of this one.
func (f *feed) twinGave(s sample) bool {
	return slices.ContainsFunc(f.recent,
		func(b beat) bool { return b.replica != s.replica && b.distance(s.time) <= f.interval })
}

// isAmongBeats tells whether time t lies among samples that were taken, which is known for longer than their stretch.
func (f *feed) isAmongBeats(t int64) bool {
	return slices.ContainsFunc(f.recent, func(b beat) bool { return b.first <= t && t <= b.last() })
}

// meetInside deals with a sample that lies inside a stretch.
func (f *feed) meetInside(s sample) {
	if f.wasTaken(s) {
		f.count(old)
		return
	}
	// Until the steps show otherwise, they are taken to be twice as frequent as was thought.
	f.pace.Hasten(max(f.pace.Pace(f.interval)/2, f.period))
	f.lose(s, "%s of %s has a sample between two that were already stored as consecutive: "+
		"--interval must be the scrape interval")
	f.noteTaken(s) // so that a retry of it changes nothing
}
