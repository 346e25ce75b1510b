package inventory

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A producer of data without numbers may learn that its source is faster than it declared, or that what
// it has written is false. It then shortens the interval, or retracts some time. Like a wider limit,
// both only make answers less sure, so they need no term and no administrator.

// Retraction is a stream's retracted slots, in order and apart. It is replaced, never changed.
type Retraction struct{ Spans []model.Span }

// Amended tells whether the stream's holes count otherwise than its facts alone say.
func (s *Stream) Amended() bool { return s.hasInterval() || s.Retraction != nil }

// Amendments returns how they count.
func (s *Stream) Amendments() model.Amendments {
	return model.Amendments{Interval: s.Interval, Retracted: s.retracted()}
}

func (s *Stream) retracted() []model.Span {
	if s.Retraction == nil {
		return nil
	}
	return s.Retraction.Spans
}

// declareInterval gives a stream its interval, or shortens it.
func declareInterval(s *Stream, interval int64, mayChangePast bool) *wire.Error {
	switch {
	case interval%s.Period != 0:
		return wire.Invalidf("interval %v is no whole number of periods of %v; use a multiple, such as %v",
			wire.Duration(interval), wire.Duration(s.Period),
			wire.Duration(max(model.Floor(interval, s.Period), s.Period)))
	case interval == 0, s.Interval != 0 && interval >= s.Interval:
		return nil
	case s.Interval == 0 && interval > s.Period && !mayChangePast:
		return backdatedf("it has no interval, and one would change answers already given; begin a new term, or %s",
			askToBackdate)
	}
	s.Interval = interval
	return nil
}

// hasInterval tells whether the stream has one that makes a difference. One of a single period does not.
func (s *Stream) hasInterval() bool { return s.Interval > s.Period }

// carryInterval gives the stream of a new term its interval, by default that of the term before.
func carryInterval(s, before *Stream, declared int64) *wire.Error {
	if declared == 0 && before.hasInterval() {
		declared = max(model.Floor(before.Interval, s.Period), s.Period)
	}
	s.Interval = 0
	return declareInterval(s, declared, true)
}

// retract adds the entry's retracted spans, each to the terms in which it lies.
func (e *entry) retract() error {
	for _, metric := range slices.Sorted(maps.Keys(e.in.Retracted)) {
		id, spans, known := e.metricID(metric), e.in.Retracted[metric], false
		if slices.ContainsFunc(spans, func(s wire.Span) bool { return s.To > e.now+model.Day }) {
			return aboutStream(wire.Invalidf("only what has been written can be retracted; end the span by now"),
				e.in.Name, metric)
		}
		for at, m := range e.terms {
			source, ok := m.Source(id)
			if known = known || ok; !ok {
				continue
			}
			kept := model.Span{From: max(m.Seam(source.Period), e.base.Horizon), To: source.End}
			if all := source.retractedWith(spans, kept); len(all) > 0 && !slices.Equal(all, source.retracted()) {
				source, _ = e.edit(at).Source(id)
				source.Retraction = &Retraction{all}
			}
		}
		if !known {
			return wire.Invalidf("machine %q has no stream %q to retract from; check the name", e.in.Name, metric)
		}
	}
	return nil
}

// retractedWith returns the stream's retracted spans with some more, as far as those lie in a kept span.
// Earlier ones that have left that span go only if there is news.
func (s *Stream) retractedWith(more []wire.Span, kept model.Span) []model.Span {
	var spans []model.Span
	for _, in := range more {
		if span := model.Span(in).Intersect(kept); !span.Empty() {
			spans = append(spans, span.Whole(s.Period))
		}
	}
	spans = model.Union(append(spans, s.retracted()...), wire.MaxRetracted)
	if slices.Equal(spans, s.retracted()) {
		return spans
	}
	return slices.DeleteFunc(spans, func(span model.Span) bool { return span.To <= kept.From })
}

// describeRetracted returns what a term lists as retracted.
func (s *Snapshot) describeRetracted(m *Machine) (byMetric map[string][]wire.Span) {
	for i := range m.Streams {
		for _, span := range m.Streams[i].retracted() {
			if byMetric == nil {
				byMetric = map[string][]wire.Span{}
			}
			metric := s.MetricName(m.Streams[i].Metric)
			byMetric[metric] = append(byMetric[metric], wire.Span(span))
		}
	}
	return byMetric
}

func validateRetracted(byMetric map[string][]wire.Span) error {
	for metric, spans := range byMetric {
		for _, s := range spans {
			err := firstError(checkTime("from", &s.From), checkTime("to", &s.To))
			if err == nil && s.From >= s.To {
				err = errors.New("a span is empty; give from before to")
			}
			if err != nil {
				return fmt.Errorf("retracted of %.60q: %w", metric, err)
			}
		}
	}
	return nil
}
