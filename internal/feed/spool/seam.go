package spool

import (
	"cmp"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
)

// The archive files each fact under a term by its time. So a source needs to know of terms only where
// its period or hold changes, and where no term would take its readings.

// pace is the period and the hold of a stream from a seam on.
type pace struct {
	seam         int64
	period, hold client.Duration
}

// life is a stream in one term, as the archive lists it.
type life struct {
	client.Stream
	of        *client.Machine
	term      int
	seam, end int64
	// after is how far back an admission may take it.
	after int64
}

// livesOf returns a metric's stream in each term that has it.
func livesOf(terms []client.Machine, metric string) (lives []life) {
	for i := range terms {
		m := &terms[i]
		if stream, ok := m.Streams[metric]; ok {
			l := life{Stream: stream, of: m, term: max(m.Term, 1), end: model.Forever}
			if l.Start = cmp.Or(l.Start, m.Start); m.Since != nil {
				l.seam = model.Ceil(m.SinceOf(stream), int64(stream.Period))
			}
			if m.End != nil {
				l.end = model.Ceil(*m.End, int64(stream.Period))
			}
			if n := len(lives); n > 0 {
				l.after = lives[n-1].end
				if resumes, ended := listings.ResumesFrom(terms, i, metric); ended != 0 {
					l.after = resumes
				}
			}
			lives = append(lives, l)
		}
	}
	return lives
}

// originOf returns the first slot of a stream, which has some lives.
func originOf(lives []life) int64 {
	stream := &lives[len(lives)-1]
	return max(model.Floor(*cmp.Or(stream.History, stream.Start), int64(lives[0].Period)), 1)
}

// betweenTerms returns the stretches for which a term may yet be begun, or moved back.
func betweenTerms(lives []life) (spans []span) {
	for i, l := range lives {
		if l.after < l.seam {
			spans = append(spans, span{l.after, l.seam})
		}
		if end := *cmp.Or(l.End, &l.end); i == len(lives)-1 && end != model.Forever && !l.isAsideThatEnded() {
			spans = append(spans, span{end, model.Forever})
		}
	}
	return spans
}

// isAsideThatEnded tells whether an administrator wants no more samples set aside. Any other stream returns with a reading.
func (l *life) isAsideThatEnded() bool { return l.End != nil && l.Target != nil && l.Target.Aside }

// afterOwnEnds returns the stretches from each end of a stream to the term in which it returns. An end never moves.
func afterOwnEnds(lives []life) (spans []span) {
	for i, l := range lives {
		if l.End == nil {
			continue
		}
		until := int64(model.Forever)
		if i+1 < len(lives) {
			until = lives[i+1].after
		}
		spans = append(spans, span{*l.End, until})
	}
	return spans
}

// isStranded tells whether an entry is a reading that lies in no term.
func (s *Source) isStranded(e entry) bool {
	return slices.ContainsFunc(s.between, func(between span) bool {
		if !e.isMark() {
			return between.contains(e.time)
		}
		// A mark waits only behind such readings, which it joins to the term.
		return between.contains(e.last()) && between.until != model.Forever &&
			slices.ContainsFunc(s.stranded, func(first model.Span) bool { return between.contains(first.To - 1) })
	})
}

// precedesReturn tells whether an entry lies after an end of its stream, where the machine had other labels than
// in the term that has brought that back.
func (s *Source) precedesReturn(e entry) bool {
	return !s.isAside() && s.displacedAt(e.last()) == nil &&
		slices.ContainsFunc(s.unwanted, func(after span) bool { return after.contains(e.last()) && after.until != model.Forever })
}

// presentLife returns the life by which a source is numbered, and those that it has yet to turn to. That is the life of
// its last slot, unless it has gone on past a seam at the period of an earlier one.
func (s *Source) presentLife(lives []life) (present *life, coming []life) {
	for i := range lives[1:] { // the period may have changed, and changed back
		if next := &lives[i+1]; lives[i].Period == s.Period && next.Period != s.Period && max(s.periodFrom, s.first) < next.seam && next.seam < s.Next {
			return &lives[i], lives[i+1:]
		}
	}
	at := len(lives) - 1
	for at > 0 && s.Next <= lives[at].seam {
		at--
	}
	for i := at - 1; i >= 0 && (i == at-1 || lives[at].Period != s.Period); i-- {
		if lives[i].Period == s.Period {
			return &lives[i], lives[i+1:]
		}
	}
	return &lives[at], lives[at+1:]
}

// expect has a source turn to the pace of each life at its seam. If it has passed that, it turns now. Its
// numbers since then do not tell which of the new slots it skipped, so each of those readings gets an
// epoch of its own, and the slots between them stay unknown.
func (s *Source) expect(lives []life) {
	s.Seam, s.coming = 0, nil
	for _, l := range lives {
		s.Seam, s.coming = lives[0].seam, append(s.coming, pace{l.seam, l.Period, l.Hold})
	}
	reached, changed := s.Next, false
	for len(s.coming) > 0 && reached > s.Seam {
		if s.coming[0].period != s.Period {
			if s.waiting == 0 || s.misnumbered == (span{}) {
				s.misnumbered.from = s.Seam
			}
			s.misnumbered.until, changed = reached, true
		}
		s.turn()
	}
	if changed { // the slots of the terms that it has passed through are over
		s.Next = model.Ceil(reached, int64(s.Period))
	}
}

func (s *Source) turn() {
	next := s.coming[0]
	if next.period != s.Period {
		s.Broken = s.Broken || s.Epoch != s.Seam || s.Next != s.Seam
		s.Period, s.Next, s.periodFrom = next.period, model.Ceil(s.Next, int64(next.period)), s.Seam
	}
	if s.Hold, s.coming = next.hold, s.coming[1:]; len(s.coming) > 0 {
		s.Seam = s.coming[0].seam
	}
}

// Turn gives a source the period and hold of the term in which time t lies, if that is a later one and the archive has
// confirmed it. With another period it is Broken, unless an empty epoch begins at the seam.
func (tx *Tx) Turn(s *Source, t int64) {
	for len(s.coming) > 0 && t >= s.Seam {
		s.turn()
	}
}

// Seams returns those of a source from one time up to another, in order, with any that have yet to be confirmed.
func (tx *Tx) Seams(s *Source, from, to int64) (seams []int64) {
	add := func(seam int64) {
		if at, has := slices.BinarySearch(seams, seam); !has && from <= seam && seam <= to {
			seams = slices.Insert(seams, at, seam)
		}
	}
	add(s.Seam)
	add(s.Start) // the archive takes no epoch from before that
	add(model.Ceil(s.LabelsSince, int64(s.Period)))
	for _, term := range s.holds {
		add(term.seam)
	}
	if c, has := tx.spool.changes[s.local]; has {
		for _, since := range append(slices.Clip(c.earlier), min(c.from, model.MaxTime)) {
			add(model.Ceil(since, int64(s.Period)))
		}
	}
	return seams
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
