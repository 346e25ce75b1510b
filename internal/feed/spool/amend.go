package spool

import (
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A relay numbers samples on a guess of when they are due. When a later sample proves a guess wrong, the
// facts that rest on it may be saved already, so the spool amends the source's declaration instead.

// Quicken says that readings are due at some pace, if that is faster than the source's.
func (tx *Tx) Quicken(s *Source, pace client.Duration) {
	if s.Pace != 0 && intervalFor(pace, s.Period) >= intervalFor(s.Pace, s.Period) {
		return
	}
	if s.Pace = pace; s.Start != 0 {
		s.quickened = true
		tx.spool.redeclare(s)
	}
}

// intervalFor returns the interval to declare for a pace, which jitter may have made a little short.
func intervalFor(pace, period client.Duration) client.Duration {
	if pace == 0 {
		return 0
	}
	return max(period, (pace+pace/20)/period*period)
}

// Retract says that what the source has numbered in some time is false. The archive counts it as a tail.
func (tx *Tx) Retract(s *Source, wrong model.Span) { tx.spool.retract(s, wrong) }

// HasRetracted tells whether all of a span lies in one that the source has retracted.
func (s *Source) HasRetracted(span model.Span) bool {
	return s.nameHasRetracted(span) &&
		!slices.ContainsFunc(s.displaced, func(p *displacement) bool { return !span.Intersect(p.span(s.Metric)).Empty() })
}

func (s *Source) nameHasRetracted(span model.Span) bool {
	covers := func(wrong model.Span) bool { return wrong.From <= span.From && span.To <= wrong.To }
	return slices.ContainsFunc(s.told, covers) || slices.ContainsFunc(s.retracted, covers)
}

// retract has some of a source's time retracted, wherever its readings go.
func (s *Spool) retract(source *Source, wrong ...model.Span) {
	for _, p := range source.displaced {
		if p.retract(source.Metric, wrong...) {
			s.displacedChanged, s.standInsSeen = true, false
		}
	}
	s.retractUnderName(source, wrong...)
}

func (s *Spool) retractUnderName(source *Source, wrong ...model.Span) {
	spans := slices.Clone(source.retracted)
	for _, span := range wrong {
		spans = append(spans, span.Whole(int64(source.Period)))
	}
	source.retracted = model.Union(spans, wire.MaxRetracted)
	s.retractSubstitutes(source, wrong...)
	s.redeclare(source)
}

// addRetracted adds what a source has yet to retract to its machine's declaration.
func addRetracted(machine *client.Machine, source *Source) {
	for _, wrong := range source.retracted {
		if machine.Retracted == nil {
			machine.Retracted = map[string][]client.Span{}
		}
		machine.Retracted[source.Metric] = append(machine.Retracted[source.Metric], client.Span(wrong))
	}
}

// noteRetracted takes note that the archive has accepted the declarations of some machines.
func (d *declarer) noteRetracted(machines []client.Machine) {
	for _, m := range machines {
		for metric, spans := range m.Retracted {
			d.retracted[name{m.Name, metric}] = spans
		}
	}
}

// dropRetracted moves what the archive has accepted to what is told. What has been added meanwhile goes next time.
func (d *declarer) dropRetracted(source *Source) {
	done := d.retracted[name{source.Machine, source.Metric}]
	if len(done) > 0 {
		told := slices.DeleteFunc(slices.Clone(source.told),
			func(wrong model.Span) bool { return wrong.To <= d.horizon })
		for _, wrong := range done {
			told = append(told, model.Span(wrong))
		}
		source.told = model.Union(told, wire.MaxRetracted)
		source.retracted = slices.DeleteFunc(slices.Clone(source.retracted),
			func(wrong model.Span) bool { return slices.Contains(done, client.Span(wrong)) })
	}
	if len(source.retracted) > 0 {
		source.outdated, source.retry = true, time.Now().Add(retryAfter/10)
	}
}
