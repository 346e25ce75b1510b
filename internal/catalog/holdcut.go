package catalog

import (
	"iter"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Where a term shortens a hold, a producer that was not told goes on at its old pace, and the machine would count as
// off between its readings. So the stream remembers its former hold. Before a fact that states no hold is saved, the
// holes that it falls in are declared unaware. Levels doubt the pauses there that the former hold would have bridged.
// Time that was no hole rests on other facts, and stays as it is.

func (s *Stream) unaware() []model.Span { return s.corrected().Doubted }

// noteFormerHold gives a stream of some term the former hold that it has from the source before it. No producer can
// have gone by a term that is declared in the same change. A whole entry for a term in the past, such as a listing's,
// says itself what former holds it has. Neither is so of the restore of a release that knows of no former holds.
func (e *entry) noteFormerHold(m *Machine, s *Stream, before Source, hold int64) {
	former := before.FormerHold
	if before.Machine.ID != 0 || e.restoring {
		former = before.longestHold()
	}
	listed := !e.restoring && m.Since < e.now && e.in.Site != "" && e.in.Streams[e.metricName(s.Metric)].Period != 0
	if s.FormerHold = 0; former > max(hold, s.Period) && !listed && e.base.cluster.Features >= placement.CheckedFeatures {
		s.FormerHold = former
	}
}

// longestHold returns the longest pace that a producer of the stream may go by.
func (s *Stream) longestHold() int64 { return max(s.FormerHold, s.Hold, s.Period) }

// declareFormerHold applies what an entry says of a stream's former hold. That only makes levels less sure.
func (e *entry) declareFormerHold(s *Stream, former int64) *wire.Error {
	if former != 0 && e.base.cluster.Features < placement.CheckedFeatures {
		return wire.Unavailablef(`"former_hold" needs a newer lacuna on every node: finish the upgrade`)
	}
	if former > max(s.Hold, s.Period) {
		s.FormerHold = max(s.FormerHold, former)
	}
	return nil
}

// HoldShortened tells whether a producer may go by a longer hold than the stream's.
func (s *Stream) HoldShortened() bool { return s.Hold != 0 && s.FormerHold > s.Hold }

// Doubted returns the spans in which the stream's pauses are doubted. There are mostly none.
func (s *Stream) Doubted() []model.Span {
	if !s.HoldShortened() {
		return nil
	}
	return s.unaware()
}

// Claimable returns the time in which a fact may claim a pause that the former hold would bridge, and whether some of
// that is not doubted yet.
func (s *Stream) Claimable(f *model.Fact, horizon int64) (_ model.Span, undoubted bool) {
	reach := model.Span{From: max(f.Epoch, horizon), To: model.Floor(f.Last(), s.Period) + model.Ceil(s.FormerHold, s.Period)}
	reach = reach.Intersect(model.Span{From: s.Start, To: s.End})
	return reach, !s.doubts(reach)
}

func (s *Stream) doubts(span model.Span) bool {
	return span.Empty() || slices.ContainsFunc(s.unaware(), func(own model.Span) bool { return own.From <= span.From && span.To <= own.To })
}

// A producer that goes on without a hold gets so many times the time ahead that it has behind it, up to a day. So its
// writes seldom wait for a declaration, and the doubt ends soon after they do.
const unawareGrowth = 3

// NewlyUnaware returns what must be declared unaware before facts are saved that state no hold, given the holes that
// they touch and their [Stream.Claimable] time. A gap goes in whole, so that it needs one declaration.
func (s *Stream) NewlyUnaware(holes []model.Hole, claimable model.Span, horizon int64) (spans []model.Span) {
	for _, hole := range holes {
		whole := hole.Span().Intersect(model.Span{From: horizon, To: s.End})
		span := whole
		if hole.IsTail() {
			span = span.Intersect(claimable)
		}
		if s.doubts(span) {
			continue
		}
		for _, own := range s.unaware() {
			if own.From < whole.From && whole.From <= own.To {
				span = whole.Intersect(model.Span{From: whole.From, To: span.To + min(unawareGrowth*(whole.From-own.From), model.Day)})
			}
		}
		spans = append(spans, span)
	}
	return model.Union(spans, wire.MaxRetracted)
}

// UnawareBySource yields each source in whose life an entry has unaware spans, with those parts of them.
func (s *Catalog) UnawareBySource(entry *wire.Machine) iter.Seq2[Source, []model.Span] {
	return func(yield func(Source, []model.Span) bool) {
		for metric, spans := range entry.Unaware {
			id, _ := s.MetricID(metric)
			for _, term := range s.Terms(entry.Name) {
				source, ok := term.Source(id)
				var parts []model.Span
				for i := 0; ok && i < len(spans); i++ {
					if part := model.Span(spans[i]).Intersect(model.Span{From: source.Start, To: source.End}); !part.Empty() {
						parts = append(parts, part)
					}
				}
				if len(parts) > 0 && !yield(source, parts) {
					return
				}
			}
		}
	}
}

// firstUndoubted returns the earliest time in some spans that is not unaware, or [model.Forever].
func (s *Stream) firstUndoubted(spans []model.Span) int64 {
	first := int64(model.Forever)
	for _, span := range spans {
		for _, own := range s.unaware() {
			if own.From <= span.From {
				span.From = max(span.From, own.To)
			}
		}
		if !span.Empty() {
			first = min(first, span.From)
		}
	}
	return first
}

// NeedsWholeListing tells whether a source has something that the listings of the first set of features cannot say, and
// without which a copy of it would trust false pauses.
func (s *Catalog) NeedsWholeListing(source Source) bool {
	return source.HoldShortened() || s.losesHold(source.Machine, source.Stream)
}

// losesHold tells whether a stream is listed with [wire.Stream.NoHold].
func (s *Catalog) losesHold(m *Machine, in *Stream) bool {
	before, ok := s.termBefore(m).Source(in.Metric)
	return ok && before.Hold != 0 && in.Hold == 0 && s.cluster.Features >= placement.CheckedFeatures
}

// unawareInTerm returns the unaware spans of a backup's entry up to the end of its term, which it may not know.
func (e *entry) unawareInTerm() map[string][]wire.Span {
	at, _ := termIndex(e.terms, e.in.Term)
	byMetric := map[string][]wire.Span{}
	for metric, spans := range e.in.Unaware {
		source, ok := e.terms[at].Source(e.metricID(metric))
		for _, span := range spans {
			if ok && source.Resumes != 0 {
				span.To = min(span.To, source.End)
			}
			if span.From < span.To {
				byMetric[metric] = append(byMetric[metric], span)
			}
		}
	}
	return byMetric
}
