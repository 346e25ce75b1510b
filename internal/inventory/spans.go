package inventory

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Losses are the spans from which a stream's producer will send nothing more, in order and apart. They are replaced,
// never changed.
type Losses struct{ Spans []model.Span }

// Lost returns the stream's [Losses].
func (s *Stream) Lost() []model.Span {
	if s.Losses == nil {
		return nil
	}
	return s.Losses.Spans
}

// spanList is one of a stream's lists of spans, to which a declaration can only add.
type spanList struct {
	// field and verb name it in errors.
	field, verb string
	get         func(*Stream) []model.Span
	set         func(*Stream, []model.Span)
}

var (
	retractions = spanList{
		"retracted", "retract", (*Stream).retracted,
		func(s *Stream, all []model.Span) { s.Retraction = &Retraction{all} },
	}
	losses = spanList{
		"given_up", "give up", (*Stream).Lost, func(s *Stream, all []model.Span) { s.Losses = &Losses{all} },
	}
)

// addSpans adds spans to a list of each metric, in the terms in which they lie.
func (e *entry) addSpans(list spanList, byMetric map[string][]wire.Span) error {
	for _, metric := range slices.Sorted(maps.Keys(byMetric)) {
		id, spans, known := e.metricID(metric), byMetric[metric], false
		if slices.ContainsFunc(spans, func(s wire.Span) bool { return s.To > e.now+model.Day }) {
			return aboutStream(wire.Invalidf("cannot %s the future; end the span by now", list.verb),
				e.in.Name, metric)
		}
		for at, m := range e.terms {
			source, ok := m.Source(id)
			if known = known || ok; !ok {
				continue
			}
			kept := model.Span{From: max(m.Seam(source.Period), e.base.Horizon), To: source.End}
			all := list.with(source.Stream, spans, kept)
			if len(all) > 0 && !slices.Equal(all, list.get(source.Stream)) {
				source, _ = e.edit(at).Source(id)
				list.set(source.Stream, all)
			}
		}
		if !known {
			return wire.Invalidf("machine %q has no stream %q to %s from; check the name", e.in.Name, metric, list.verb)
		}
	}
	return nil
}

// with returns a stream's spans with some more, as far as those lie in a kept span.
// Earlier ones that have left that span go only if there is news.
func (list spanList) with(s *Stream, more []wire.Span, kept model.Span) []model.Span {
	var spans []model.Span
	for _, in := range more {
		if span := model.Span(in).Intersect(kept); !span.Empty() {
			spans = append(spans, span.Whole(s.Period))
		}
	}
	spans = model.Union(append(spans, list.get(s)...), wire.MaxRetracted)
	if slices.Equal(spans, list.get(s)) {
		return spans
	}
	return slices.DeleteFunc(spans, func(span model.Span) bool { return span.To <= kept.From })
}

// describeSpans returns what a term has in a list.
func (s *Snapshot) describeSpans(list spanList, m *Machine) (byMetric map[string][]wire.Span) {
	for i := range m.Streams {
		for _, span := range list.get(&m.Streams[i]) {
			if byMetric == nil {
				byMetric = map[string][]wire.Span{}
			}
			metric := s.MetricName(m.Streams[i].Metric)
			byMetric[metric] = append(byMetric[metric], wire.Span(span))
		}
	}
	return byMetric
}

func (list spanList) validate(byMetric map[string][]wire.Span) error {
	for metric, spans := range byMetric {
		for _, s := range spans {
			err := firstError(checkTime("from", &s.From), checkTime("to", &s.To))
			if err == nil && s.From >= s.To {
				err = errors.New("a span is empty; give from before to")
			}
			if err != nil {
				return fmt.Errorf("%s of %.60q: %w", list.field, metric, err)
			}
		}
	}
	return nil
}
