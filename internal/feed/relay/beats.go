package relay

import (
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// A sample that lies inside a stretch cannot be stored, since the archive has been told that nothing
// was taken there. Mostly it is a retry. If it is not, that stretch is wrongly complete: the relay must
// retract the slot, and stop joining steps that long. So it remembers which times it has taken, and
// has the archive asked about a sample that may be one of those: only the archive has the value.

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
	// forgotten is the latest time of a beat that has made room, and forgottenReplica its sender, or zero if that
	// is not known. forgottenOfOthers is the latest such time of any other sender.
	forgotten, forgottenReplica, forgottenOfOthers int64
}

func (b *beats) forgetOldest() {
	last, replica := b.recent[0].last(), b.recent[0].replica
	if b.recent = b.recent[1:]; replica != b.forgottenReplica && b.forgottenReplica != 0 {
		b.forgottenOfOthers = max(b.forgottenOfOthers, min(last, b.forgotten))
	}
	if last >= b.forgotten {
		b.forgotten, b.forgottenReplica = last, replica
	}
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
		f.forgetOldest()
	}
	f.recent = append(f.recent, beat{first: s.time, count: 1, replica: s.replica})
}

// isTwinsCopy tells whether another sender has given the scrape of a sample.
func (f *feed) isTwinsCopy(s sample) bool {
	return !f.isAmongOwn(s) && (f.twinGave(s) || s.time <= f.forgotten && f.twinWasAhead(s))
}

// isAmongOwn tells whether the samples that were taken next to one, on both sides, are from its own sender. It is
// then no twin's copy, however near a twin has been.
func (f *feed) isAmongOwn(s sample) bool {
	before, after := sample{time: f.forgotten}, sample{time: model.Forever}
	for _, b := range f.recent {
		if b.first <= s.time {
			if t := min(b.last(), s.time-(s.time-b.first)%max(b.step, 1)); t > before.time {
				before = sample{time: t, replica: b.replica}
			}
		}
		if s.time <= b.last() {
			if t := max(b.first, s.time+(b.last()-s.time)%max(b.step, 1)); t < after.time {
				after = sample{time: t, replica: b.replica}
			}
		}
	}
	return before.replica == s.replica && after.replica == s.replica
}

// mayHaveBeenTaken tells whether a sample that was taken may have the time of this one, give or take some reach.
func (f *feed) mayHaveBeenTaken(s sample, reach int64) bool {
	return s.time <= f.forgotten ||
		slices.ContainsFunc(f.recent, func(b beat) bool { return b.distance(s.time) <= b.slack+reach })
}

// twinWasAhead tells whether a sample has been taken from another sender that is later than this one. For time whose
// beats are forgotten, that is the only sign of a twin's backlog, which must not retract what the other has given.
func (f *feed) twinWasAhead(s sample) bool {
	return s.time <= f.forgottenOfOthers ||
		s.time <= f.forgotten && f.forgottenReplica != 0 && f.forgottenReplica != s.replica ||
		slices.ContainsFunc(f.recent, func(b beat) bool { return b.replica != s.replica && s.time <= b.last() })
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
	if f.isTwinsCopy(s) {
		f.count(old)
		return
	}
	// A sum has the time of whichever part comes first, which may be another in a retry.
	if reach := one(f.rule.Sum) * f.together(); f.mayHaveBeenTaken(s, reach) {
		if s.scrape != nil {
			f.tx.InquireAbout(f.source, s.time, f.rule.target, *s.scrape)
		} else if !math.IsNaN(s.value) { // which is no reading, and contradicts none
			f.tx.Inquire(f.source, s.time, reach, s.value)
		}
		f.count(old)
		return
	}
	// Until the steps show otherwise, they are taken to be twice as frequent as was thought.
	f.pace.Hasten(max(f.pace.Pace(f.interval)/2, f.period))
	f.lose(s, "%s of %s has a sample between two that were already stored as consecutive: "+
		"--interval must be the scrape interval")
	f.noteTaken(s) // so that a retry of it changes nothing
}

// takenIn returns the times in a span of the samples that have been taken from some senders. For those that are
// forgotten it gives times an interval apart.
func (f *feed) takenIn(span model.Span, from func(replica int64) bool) (times []int64) {
	for _, b := range f.recent {
		step := max(b.step, 1)
		for k := max(span.From-b.slack-b.first+step-1, 0) / step; k < b.count && b.first+k*step < span.To+b.slack && from(b.replica); k++ {
			times = append(times, b.first+k*step)
		}
	}
	for i := 0; span.From <= f.forgotten && i < len(f.stretches) && (f.forgottenReplica == 0 || from(f.forgottenReplica)); i++ {
		within := span.Intersect(model.Span{From: f.stretches[i].first, To: min(f.stretches[i].last, f.forgotten) + 1})
		for t := within.From; t < within.To; t += f.interval {
			times = append(times, t)
		}
	}
	return times
}
