package movein

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
)

// What no source may give is certainly absent. So what the old archive has, and the copy leaves out, needs a tail.

// leftOutReport is how the name of such a tail goes on after its target's. No metric begins like that.
const leftOutReport = "left-out@"

// planLeftOut adds those tails to a machine's plan, once its outlets have their homes.
func (j *job) planLeftOut(ctx context.Context, m *machine) error {
	for _, o := range m.outlets {
		if o.life == nil {
			j.reachBackFor(o)
			continue
		}
		kin, err := j.kin(o, m.terms)
		if err != nil {
			return err
		}
		var taken []model.Span
		for _, h := range o.homes {
			taken = append(taken, h.takes())
		}
		for _, h := range kin {
			for _, span := range h.outside(o.due, taken) {
				rules, err := j.lackedBy(ctx, o, h, span)
				if err != nil {
					return err
				}
				for some := range slices.Chunk(rules, scrape.MaxRules) {
					m.addTail(h, &client.Target{Labels: o.life.Labels, Profile: some}, span)
				}
			}
		}
	}
	return nil
}

// outside returns its parts of a span that lie in none of some others, but for the slots that neighbours share.
func (h *home) outside(span model.Span, others []model.Span) []model.Span {
	parts := []model.Span{span.Intersect(h.span)}
	for _, other := range others {
		var rest []model.Span
		for _, part := range parts {
			rest = append(rest, model.Span{From: part.From, To: min(part.To, other.From)}, model.Span{From: max(part.From, other.To), To: part.To})
		}
		parts = slices.DeleteFunc(rest, model.Span.Empty)
	}
	return slices.DeleteFunc(parts, func(part model.Span) bool { return part.To-part.From <= int64(h.Period) })
}

// lackedBy returns the rules for those of an outlet's metrics that another target of its exporter does not stand for in a span.
func (j *job) lackedBy(ctx context.Context, o *outlet, h *home, span model.Span) ([]client.Rule, error) {
	own := o.stream.Target
	isOutdated := func(l *life) bool { return l.identity != o.life.identity && maps.Equal(l.Labels, h.Target.Labels) }
	if slices.ContainsFunc(o.life.of.lives, isOutdated) {
		return own.Profile, nil
	}
	if own.SelectsAs(&client.Target{Labels: own.Labels, Profile: h.Target.Profile}) {
		return nil, nil
	}
	metrics, err := j.old.Values(ctx, selection.NameLabel, span, j.selected(j.at(o.life.of.address)...)...)
	rules := slices.Clone(own.Profile)
	for _, metric := range slices.Sorted(slices.Values(metrics)) {
		if answers(own, metric) && !slices.ContainsFunc(own.Profile, func(r client.Rule) bool { return r.Metric == metric }) {
			rules = append(rules, client.Rule{Metric: metric})
		}
	}
	return slices.DeleteFunc(rules, func(r client.Rule) bool {
		return r.Metric == "" || answers(h.Target, r.Metric) || slices.Contains(h.Target.LeftOut, r.Metric)
	}), err
}

// addTail plans a target without scrapes beside another, for as much of a span as no earlier copy has.
func (m *machine) addTail(beside *home, target *client.Target, span model.Span) {
	homes := homesIn(m.terms)
	var done []model.Span
	for _, h := range homes {
		if _, report := split(h.name); strings.HasPrefix(report, leftOutReport) && target.SelectsAs(h.Target) {
			done = append(done, h.span)
		}
	}
	for _, term := range m.terms {
		if max(term.Term, 1) == beside.term { // or it would have no end of its own, and carry over
			span.To = min(span.To, termSpan(term).To)
		}
	}
	for _, part := range beside.outside(span, done) {
		stream := client.Stream{Period: beside.Period, Hold: beside.Hold, Interval: beside.Interval, GivenUp: &part.To, Target: new(*target)}
		for _, h := range homes {
			if h.Target == nil && h.term == beside.term && h.span.To > part.From && answers(target, h.name) {
				stream.Target.LeftOut = append(stream.Target.LeftOut, h.name)
			}
		}
		of, _ := split(beside.name)
		name := selection.ReportName(of, leftOutReport+time.UnixMilli(part.From).UTC().Format("2006-01-02T150405"))
		for slices.ContainsFunc(homesIn(m.terms), func(h *home) bool { return h.name == name }) {
			name += "+"
		}
		m.cover(name, stream, part, true)
	}
}

// reachBackFor makes a tail of the time of a plain stream that lies before the target which has its metric.
func (j *job) reachBackFor(o *outlet) {
	m := o.machine
	var first *home
	for _, h := range homesIn(m.terms) {
		if (h.name == o.name || answers(h.Target, o.name)) && (first == nil || h.span.From < first.span.From) {
			first = h
		}
	}
	if first != nil && first.Target != nil && first.span.From > max(o.span.From, termSpan(m.terms[0]).From)+cadence.Hold(j.interval) {
		stream := client.Stream{Period: first.Period, Hold: first.Hold, Interval: first.Interval}
		before := &home{Stream: stream, name: first.name, span: model.Span{From: o.span.From, To: first.span.From}}
		m.addTail(before, &client.Target{Labels: first.Target.Labels, Profile: []client.Rule{{Metric: o.name}}}, before.span)
	}
}
