package spool

import (
	"cmp"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
)

// The archive files each fact under a term by its time. So a source needs to know of terms only where
// its period or hold changes, and where no term would take its readings.

// pace is the period and the hold of a stream in one term.
type pace struct{ period, hold client.Duration }

// life is a stream in one term, as the archive lists it.
type life struct {
	client.Stream
	term      int
	seam, end int64
}

// livesOf returns a metric's stream in each term that has it.
func livesOf(terms []client.Machine, metric string) (lives []life) {
	for _, m := range terms {
		if stream, ok := m.Streams[metric]; ok {
			l := life{Stream: stream, term: max(m.Term, 1), end: model.Forever}
			if l.Start = cmp.Or(l.Start, m.Start); m.Since != nil {
				l.seam = model.Ceil(*m.Since, int64(stream.Period))
			}
			if m.End != nil {
				l.end = model.Ceil(*m.End, int64(stream.Period))
			}
			lives = append(lives, l)
		}
	}
	return lives
}

// betweenTerms returns the stretches for which a term may yet be begun, or moved back. What comes after a
// stream's own end is not among them: that stream is not wanted.
func betweenTerms(lives []life) (spans []span) {
	var from int64
	for _, l := range lives {
		if from < l.seam {
			spans = append(spans, span{from, l.seam})
		}
		if from = l.end; l.End != nil {
			from = model.Forever
		}
	}
	if from != model.Forever {
		spans = append(spans, span{from, model.Forever})
	}
	return spans
}

// isStranded tells whether an entry is a reading that lies in no term.
func (s *Source) isStranded(e entry) bool {
	return !e.isMark() && slices.ContainsFunc(s.between, func(between span) bool { return between.contains(e.time) })
}

// presentLife returns the life by which a source is numbered, and the one that it has yet to turn to, if any.
func (s *Source) presentLife(lives []life) (present, coming *life) {
	latest := &lives[len(lives)-1]
	if len(lives) > 1 {
		if before := &lives[len(lives)-2]; s.Next <= latest.seam || before.Period == s.Period {
			return before, latest
		}
	}
	return latest, nil
}

// expect has a source turn to the pace of a life at its seam. If it has passed that, it turns now. Its
// numbers since then do not tell which of the new slots it skipped, so each of those readings gets an
// epoch of its own, and the slots between them stay unknown.
func (s *Source) expect(l *life) {
	if s.Seam, s.coming = l.seam, (&pace{l.Period, l.Hold}); s.Next <= l.seam {
		return
	}
	if l.Period != s.Period {
		if s.waiting == 0 || s.misnumbered == (span{}) {
			s.misnumbered.from = l.seam
		}
		s.misnumbered.until = s.Next
	}
	s.turn()
}

func (s *Source) turn() {
	if s.coming.period != s.Period {
		s.Broken = s.Broken || s.Epoch != s.Seam || s.Next != s.Seam
		s.Period, s.Next, s.periodFrom = s.coming.period, model.Ceil(s.Next, int64(s.coming.period)), s.Seam
	}
	s.Hold, s.coming = s.coming.hold, nil
}

// Turn gives a source the period and hold of its new term, if time t lies in that and the archive has
// confirmed it. With another period it is Broken, unless an empty epoch begins at the seam.
func (tx *Tx) Turn(s *Source, t int64) {
	if s.coming != nil && t >= s.Seam {
		s.turn()
	}
}

// Cross says that a source took nothing from its last reading to its Seam, and begins an epoch there.
// Neither term sees the other's facts, so each would otherwise have a tail at the seam.
func (tx *Tx) Cross(s *Source) {
	tx.Put(s, s.Epoch, s.Seq, s.Seam, math.NaN())
	s.Restart(s.Seam)
}

// slotOf returns a time from which the archive finds the slot of t. An earlier term may have had
// another period, and knows it best.
func (s *Source) slotOf(t int64) int64 {
	if t <= s.periodFrom {
		return t
	}
	return s.Tick(t)
}
