package catalog

import (
	"slices"

	"github.com/lacuna-archive/lacuna/model"
)

// EndedBy tells whether a stream, its last hold included, lies wholly before a time.
func (s *Stream) EndedBy(t int64) bool { return s.lastHoldEnd() <= t }

func (s *Stream) lastHoldEnd() int64 {
	if s.End == NoEnd {
		return NoEnd
	}
	return s.End + s.Reach()
}

// LevelKeptFrom returns the time from which a stream's level rests on no reading from before a horizon.
func (s *Stream) LevelKeptFrom(horizon int64) int64 {
	if s.Start >= min(horizon, s.End) {
		return 0
	}
	return min(model.Ceil(horizon, s.Period)+s.Reach(), s.HeldTo())
}

// ends sums up when some sources end, so that most slices need no look at each of them.
type ends struct {
	first, last int64
	start       int64 // the earliest
	broken      bool  // a limit of one of them is remembered to be
}

func endsOf(sources []Source) ends {
	e := ends{first: NoEnd, start: NoEnd}
	for _, s := range sources {
		e.first, e.last = min(e.first, s.lastHoldEnd()), max(e.last, s.lastHoldEnd())
		e.start, e.broken = min(e.start, s.Start), e.broken || s.Outliers != nil
	}
	return e
}

// Life returns the time from the first start of a slice's sources of a metric to the end of their last hold.
func (s *Slice) Life(metric uint32) model.Span {
	e := s.metricSources(metric).ends
	return model.Span{From: e.start, To: e.last}
}

// Ended describes the sources that have no part in a question, because they had ended before its range.
type Ended struct {
	// By is the beginning of the range.
	By int64
	// Broken includes those that have broken a limit. They get a report whatever the range.
	Broken bool
}

// Has tells whether a source is among them.
func (e Ended) Has(s Source) bool { return s.EndedBy(e.By) && (e.Broken || s.Outliers == nil) }

// Count returns how many of the selected sources have ended.
func (e Ended) Count(s *Selected) (n int) {
	switch {
	case s.ends.first > e.By:
		return 0
	case s.ends.last <= e.By && (e.Broken || !s.ends.broken):
		return len(s.Sources)
	}
	for _, source := range s.Sources {
		n += one(e.Has(source))
	}
	return n
}

// Without returns a selection less its ended sources, but for those of some machines, whose ids are
// sorted. That may leave none.
func (e Ended) Without(s Selected, kept []uint32) Selected {
	n := e.Count(&s)
	if n == 0 {
		return s
	}
	left := make([]Source, 0, len(s.Sources)-n+len(kept))
	if cap(left) > 0 {
		for _, source := range s.Sources {
			if _, keep := slices.BinarySearch(kept, source.Machine.ID); keep || !e.Has(source) {
				left = append(left, source)
			}
		}
	}
	s.Sources, s.Whole = left, s.Whole && len(left) == len(s.Sources)
	return s
}

// MayGoOn tells whether the source may take over from one of an earlier term, without a break. A stream that has an end of its
// own there can return at that very time.
func (s *Source) MayGoOn() bool {
	return s.Carried || s.Resumed != 0 || s.Age > 0 && s.Start == s.Machine.Seam(s.Period)
}

// HeldInto returns the time in which a reading of an earlier term would still stand at the start of a source, and the
// earlier terms' sources that lived in it. Known tells that those are all, and that this time is kept.
func (s *Catalog) HeldInto(source *Source) (span model.Span, earlier []Source, known bool) {
	terms := s.Terms(source.Machine.Name)
	span = model.Span{From: source.Start - source.Reach(), To: source.Start}
	for _, m := range terms {
		before, has := m.Source(source.Metric)
		if !has || m.Term() >= source.Machine.Term() || before.Start >= before.End {
			continue
		}
		if from := source.Start - max(before.Reach(), source.Reach()); before.End > from {
			span.From, earlier = min(span.From, from), append(earlier, before)
		}
	}
	// Terms before the first that is kept have ended by the horizon, unless they are yet to be restored.
	absent := terms[0].Term() > 1 && span.From < terms[0].Since && source.Origin() >= s.Horizon
	return span, earlier, span.From >= s.HorizonOf(source.Metric) && !absent && !s.isAtTakeIn(source)
}
