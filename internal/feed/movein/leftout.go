package movein

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// What no source may give is certainly absent. So what the old archive has, and the copy leaves out, needs a tail.

const (
	// leftOutReport is how the name of such a tail goes on after its target's. No metric begins like that.
	leftOutReport = "left-out@"
	timeInName    = "2006-01-02T150405"
)

// lack is something that the old archive has, and no source stands for.
type lack struct {
	model.Span
	// of is the target that its tail is named after, and like has the pace of that tail.
	of     string
	like   client.Stream
	target client.Target
}

// uncovered compares all that the survey has seen of a machine with the sources of its plan, and returns the rest.
// This is the one check that nothing is left out in silence, whatever the planning has done.
func (j *job) uncovered(ctx context.Context, m *machine) (lacks []lack, _ error) {
	for _, o := range m.outlets {
		rest := model.Union(slices.DeleteFunc([]model.Span{o.due, o.lost}, model.Span.Empty), math.MaxInt)
		without := func(span model.Span) {
			if !span.Empty() {
				rest = model.Subtract(rest, []model.Span{span})
			}
		}
		for _, h := range o.homes {
			without(h.takes())
		}
		for _, part := range m.parts {
			without(part.span)
		}
		whole := lack{of: o.name, like: o.stream, target: *cmp.Or(o.stream.Target, &client.Target{Profile: []client.Rule{{Metric: o.name}}})}
		ends := []int64{termSpan(m.terms[0]).To}
		for _, h := range j.rivals(o, m.terms) {
			switch ends = append(ends, h.span.To); {
			case o.plain != nil && h.Target != nil:
				whole.of, whole.target.Labels = h.name, h.Target.Labels
			case o.plain != nil: // no target may stand beside it
				whole.like.Hold, whole.like.Interval = whole.like.Period, whole.like.Period
				h.span.To = min(h.span.To, model.MaxTime) + int64(h.Hold)
			case h.Target == nil || o.owns(h):
				continue
			default:
				more, err := j.lackedBy(ctx, o, h, rest)
				if err != nil {
					return nil, err
				}
				lacks = append(lacks, more...)
			}
			without(h.span)
		}
		for _, whole.Span = range rest {
			if before := slices.DeleteFunc(slices.Clone(ends), func(end int64) bool { return end > whole.From }); len(before) > 0 {
				// Somebody has said that it was gone, which holds until it runs.
				ran, err := j.firstRan(ctx, o, model.Span{From: slices.Max(before), To: whole.To})
				if err != nil {
					return nil, err
				}
				whole.From = max(whole.From, cmp.Or(ran, whole.To))
			}
			lacks = append(lacks, whole)
		}
	}
	return slices.DeleteFunc(lacks, lack.Empty), nil
}

// lackedBy returns what another target of an outlet's exporter does not stand for in some spans. Neighbours may share a slot.
func (j *job) lackedBy(ctx context.Context, o *outlet, h *home, spans []model.Span) (lacks []lack, _ error) {
	for _, span := range spans {
		if span = span.Intersect(h.span); span.Length() <= int64(h.Period) {
			continue
		}
		rules, err := j.rulesLackedBy(ctx, o, h, span)
		if err != nil {
			return nil, err
		}
		for some := range slices.Chunk(rules, scrape.MaxRules) {
			lacks = append(lacks, lack{span, h.name, h.Stream, client.Target{Labels: o.life.Labels, Profile: some}})
		}
	}
	return lacks, nil
}

func (j *job) rulesLackedBy(ctx context.Context, o *outlet, h *home, span model.Span) ([]client.Rule, error) {
	own := o.stream.Target
	isOutdated := func(l *life) bool { return l.identity != o.life.identity && maps.Equal(l.Labels, h.Target.Labels) }
	if slices.ContainsFunc(o.life.of.lives, isOutdated) {
		if !cadence.Silent(span.Length(), j.interval) { // a twin has met the change at its own turn
			return nil, nil
		}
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

// addTail plans a target without scrapes in each term, for as much of a lack as no earlier copy has one. It returns the time that lies in no term.
func (m *machine) addTail(l lack) (homeless []model.Span) {
	rest := []model.Span{l.Span}
	for _, h := range homesIn(m.terms) {
		if _, report := split(h.name); strings.HasPrefix(report, leftOutReport) && l.target.SelectsAs(h.Target) && !h.span.Intersect(l.Span).Empty() {
			rest, m.tails = model.Subtract(rest, []model.Span{h.span}), append(m.tails, Stretch{m.name, h.name, h.span})
		}
	}
	homeless = rest
	for i, term := range m.terms {
		homeless = model.Subtract(homeless, []model.Span{termSpan(term)})
		for _, part := range rest {
			part.From = max(part.From, model.Ceil(termSpan(term).From, int64(l.like.Period)))
			if part = part.Intersect(termSpan(term)); part.Empty() {
				continue
			}
			stream := client.Stream{Period: l.like.Period, Hold: l.like.Hold, Interval: l.like.Interval, GivenUp: &part.To, Target: new(l.target)}
			for _, h := range homesIn(m.terms[i : i+1]) {
				if h.Target == nil && h.span.Contains(part.From) && answers(&l.target, h.name) {
					stream.Target.LeftOut = append(stream.Target.LeftOut, h.name)
				}
			}
			of, _ := split(l.of)
			name := selection.ReportName(of, leftOutReport+time.UnixMilli(part.From).UTC().Format(timeInName))
			for slices.ContainsFunc(homesIn(m.terms), func(h *home) bool { return h.name == name }) {
				name += "+"
			}
			m.cover(name, stream, part, true)
			m.tails = append(m.tails, Stretch{m.name, name, part})
		}
	}
	return homeless
}

// addStandIns plans the tails that a machine cannot take itself, on one of their own for each era.
func (j *job) addStandIns(m *machine, lacks []lack) {
	for _, e := range m.eras {
		standIn := &machine{name: m.name + "@left-out"}
		labels := e.over(j.Labels)
		labels[wire.HistoryOf] = m.name
		isTaken := func(name string) bool {
			listed := m.namesake(name)
			return slices.ContainsFunc(m.parts, func(part *machine) bool { return part.name == name }) ||
				listed != nil && (!maps.Equal(listed[0].Labels, labels) || listed[0].End != nil || len(voidedIn(listed, "")) > 0)
		}
		for n := 2; isTaken(standIn.name); n++ {
			standIn.name = fmt.Sprintf("%s@left-out-%d", m.name, n)
		}
		standIn.listed, standIn.planned = m.namesake(standIn.name), []client.Machine{{Name: standIn.name, Term: 1, Site: j.Site, Labels: labels}}
		standIn.beginPlan()
		for _, l := range lacks {
			if l.Span = l.Intersect(e.Span); !l.Empty() {
				standIn.addTail(l)
			}
		}
		if len(standIn.tails) > 0 {
			m.parts = append(m.parts, standIn)
		}
	}
}
