package catalog

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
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

// spanList is one of a stream's lists of spans, to which a declaration can only add, unless an administrator empties it.
type spanList struct {
	// field and verb name it in errors.
	field, verb string
	// ahead says that its spans may lie in the future.
	ahead bool
	get   func(*Stream) []model.Span
	set   func(*Stream, []model.Span)
}

var (
	retractions = spanList{"retracted", "retract", false, (*Stream).retracted, func(s *Stream, all []model.Span) {
		var dropped model.Span
		if s.Retraction != nil {
			dropped = s.Retraction.Dropped
		}
		if s.Retraction = nil; len(all) > 0 {
			s.Retraction = &Retraction{all, dropped}
		}
	}}
	losses = spanList{"given_up", "give up", false, (*Stream).Lost, func(s *Stream, all []model.Span) {
		if s.Losses = nil; len(all) > 0 {
			s.Losses = &Losses{all}
		}
	}}
)

// declareSpans applies all that an entry says of spans.
func (e *entry) declareSpans() error {
	if len(e.in.Unaware) > 0 {
		if err := e.base.cluster.Require(placement.CheckedFeatures, "unaware"); err != nil {
			return err
		}
	}
	return firstError(e.addSpans(retractions, e.in.Retracted), e.addSpans(losses, e.in.GivenUp), e.addSpans(unawareness, e.in.Unaware))
}

// addSpans adds spans to a list of each metric, and files those that a seam has passed in the terms of their time.
func (e *entry) addSpans(list spanList, byMetric map[string][]wire.Span) error {
	more := map[uint32][]model.Span{}
	for _, metric := range slices.Sorted(maps.Keys(byMetric)) {
		id, spans := e.metricID(metric), byMetric[metric]
		latest := e.now + model.Day
		for _, m := range e.terms { // a listing has whole slots
			if s, ok := m.Source(id); ok {
				latest = max(latest, model.Ceil(e.now+model.Day, s.Period))
			}
		}
		if !list.ahead && slices.ContainsFunc(spans, func(s wire.Span) bool { return s.To > latest }) {
			return aboutStream(wire.Invalidf("cannot %s the future; end the span by now", list.verb),
				e.in.Name, metric)
		}
		if _, known := e.sourceBefore(len(e.terms), id); !known {
			return wire.Invalidf("machine %q has no stream %q to %s from; check the name", e.in.Name, metric, list.verb)
		}
		for _, span := range spans {
			more[id] = append(more[id], model.Span(span))
		}
	}
	e.fileWithStrays(list, more)
	return nil
}

// fileWithStrays files more spans of each metric, and those that lie outside their term's time.
func (e *entry) fileWithStrays(list spanList, more map[uint32][]model.Span) {
	for _, m := range e.terms {
		for i := range m.Streams {
			s := &m.Streams[i]
			if spans := list.get(s); len(spans) > 0 && (spans[0].From < s.Start || spans[len(spans)-1].To > s.Until()) {
				before, after := model.Span{To: s.Start}, model.Span{From: s.Until(), To: model.Forever}
				more[s.Metric] = append(append(more[s.Metric], within(spans, before)...), within(spans, after)...)
			}
		}
	}
	for metric, spans := range more {
		e.fileSpans(list, metric, spans)
	}
}

// fileSpans adds some spans to the terms of a metric. Each term has the time until the next takes the metric up, and
// the first all before it, so that no span is lost if a term begins there later. Expired ones go only if there is news.
func (e *entry) fileSpans(list spanList, metric uint32, more []model.Span) {
	var own model.Span
	for at, m := range e.terms {
		source, ok := m.Source(metric)
		if !ok {
			continue
		}
		own.From, own.To = own.To, max(own.To, source.Until())
		spans := within(more, own.Intersect(model.Span{From: e.base.Horizon, To: model.Forever}))
		for i := range spans {
			spans[i] = spans[i].Whole(source.Period).Intersect(own)
		}
		had := list.get(source.Stream)
		spans = model.Union(append(spans, within(had, own)...), wire.MaxRetracted)
		if !slices.Equal(spans, had) {
			source, _ = e.edit(at).Source(metric)
			list.set(source.Stream, slices.DeleteFunc(spans, func(s model.Span) bool { return s.To <= e.base.Horizon }))
		}
	}
}

// within returns the parts of some spans that lie in another.
func within(spans []model.Span, whole model.Span) (parts []model.Span) {
	for _, span := range spans {
		if span = span.Intersect(whole); !span.Empty() {
			parts = append(parts, span)
		}
	}
	return parts
}

// describeSpans returns what a term has in a list.
func (s *Catalog) describeSpans(list spanList, m *Machine) (byMetric map[string][]wire.Span) {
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
