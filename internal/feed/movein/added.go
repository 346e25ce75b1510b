package movein

import (
	"cmp"
	"context"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// A saved scrape takes no more samples. So the metrics that a listed target lacks go into an addition: a target beside it, whose
// profile names each of them, so that no two sources share one. It ends at the time in its name, with an empty scrape.

func isAddition(name string) bool {
	_, report := split(name)
	return wire.AddedTo(name) != "" && !strings.Contains(report, "/")
}

// additionsTo returns those of some sources among some terms.
func additionsTo(kin []*home, terms []client.Machine) []*home {
	return slices.DeleteFunc(homesIn(terms), func(h *home) bool {
		return !isAddition(h.name) || !slices.ContainsFunc(kin, func(main *home) bool { return main.name == wire.AddedTo(h.name) })
	})
}

// planAdditions gives a place to the metrics that an outlet's targets lack.
func (j *job) planAdditions(ctx context.Context, o *outlet) error {
	m := o.machine
	kin, err := j.kin(o, m.terms)
	isNarrower := func(h *home) bool { return len(listings.RulesBeyond(o.stream.Target.Profile, h.Target.Profile)) > 0 }
	if err != nil || o.life == nil || o.report != "" || !slices.ContainsFunc(kin, isNarrower) {
		return err
	}
	if o.metrics, err = j.metricsOf(ctx, o); err != nil {
		return err
	}
	next, err := j.firstRan(ctx, o, model.Span{From: j.To, To: min(j.To+cadence.Hold(j.interval), o.span.To)}) // where a later part goes on
	wanted := model.Span{From: o.span.From, To: min(o.span.To, cmp.Or(next, j.To))}
	if markClosings(kin); wanted.From == o.life.first && o.life.follows() {
		wanted.From = j.nearestEdge(kin, wanted.From)
	}
	if edge := j.nearestEdge(kin, wanted.To); wanted.To == o.life.until || wanted.To == next && edge > next {
		wanted.To = edge
	}
	for len(kin) > 0 && err == nil {
		h, n := kin[0], 1
		for n < len(kin) && kin[n].name == h.name && kin[n].span.From == kin[n-1].span.To {
			n++
		}
		span := wanted.Intersect(model.Span{From: h.span.From, To: kin[n-1].takes().To})
		for _, l := range joined(j.lacks(o, func(*home) bool { return true }, model.Span{From: h.slot(span.From), To: h.slot(span.To)})) {
			err = cmp.Or(err, j.add(ctx, o, h, l.Rules, l.Span))
		}
		kin = kin[n:]
	}
	return err
}

// joined sorts the rules of some lacks anew, so that no metric's time is cut. A source is unknown until its first scrape.
func joined(lacks []listings.Lack) (all []listings.Lack) {
	var rules []client.Rule
	spans := map[string][]model.Span{}
	for _, l := range lacks {
		for _, rule := range l.Rules {
			if spans[rule.Metric] = append(spans[rule.Metric], l.Span); len(spans[rule.Metric]) == 1 {
				rules = append(rules, rule)
			}
		}
	}
	for _, rule := range rules {
		for _, span := range model.Union(spans[rule.Metric], math.MaxInt) {
			at := slices.IndexFunc(all, func(l listings.Lack) bool { return l.Span == span })
			if at < 0 {
				at, all = len(all), append(all, listings.Lack{Sighting: listings.Sighting{Span: span}})
			}
			all[at].Rules = append(all[at].Rules, rule)
		}
	}
	return all
}

// nearestEdge returns when some targets have a change that the old archive has at time t. They may be a twin's, which met it at its own turn.
func (j *job) nearestEdge(kin []*home, t int64) int64 {
	nearest, distance := t, cadence.Hold(j.interval)
	for _, h := range kin {
		for _, edge := range []int64{h.span.From, h.takes().To} {
			if d := max(edge-t, t-edge); d < distance {
				nearest, distance = edge, d
			}
		}
	}
	return nearest
}

// metricsOf returns a rule for each metric that an outlet's profile names, or allows and its job has.
func (j *job) metricsOf(ctx context.Context, o *outlet) (rules []client.Rule, err error) {
	job := o.life.of.job
	if _, known := j.metrics[job]; !known {
		j.metrics[job], err = j.old.Values(ctx, selection.NameLabel, j.ever, j.selected(equal("job", job))...)
	}
	for _, rule := range o.stream.Target.Profile {
		allows := listings.Allows(rule)
		for _, metric := range append([]string{rule.Metric}, j.metrics[job]...) {
			one := rule
			one.Metric, one.Pattern, one.Except = metric, "", ""
			if _, invalid := scrape.NewSeries(metric); invalid == nil && allows(metric) {
				rules = append(rules, one)
			}
		}
	}
	slices.SortStableFunc(rules, func(a, b client.Rule) int { return cmp.Compare(a.Metric, b.Metric) })
	return slices.CompactFunc(rules, func(a, b client.Rule) bool { return a.Metric == b.Metric }), err
}

// add plans additions to a source for some rules in a span. Those that begin where that ends go first.
func (j *job) add(ctx context.Context, o *outlet, to *home, rules []client.Rule, span model.Span) error {
	m, stream := o.machine, client.Stream{Period: to.Period, Hold: to.Hold, Interval: to.Interval, GivenUp: new(min(span.To, j.To))}
	for _, h := range additionsTo([]*home{to}, m.terms) {
		if h.span.From != span.To || len(listings.RulesBeyond(h.Target.Profile, rules)) > 0 {
			continue
		}
		if may, err := j.mayReachBack(ctx, o, h, span.From); err != nil {
			return err
		} else if may {
			stream.Target, rules = like(h.Target), listings.RulesBeyond(rules, h.Target.Profile)
			m.cover(h.name, stream, span, false)
		}
	}
	whole := span
	switch term := termSpan(m.terms[termAt(m.terms, span.To)]); {
	case m.isPart && span.To == m.span.To: // its term ends it
		whole.To = model.Forever
	case term.To >= span.To+int64(to.Period) || termAt(m.terms, span.To+int64(to.Period)) > termAt(m.terms, span.To):
		whole.To += int64(to.Period)
	default: // it has no slot to close in
		whole.To = min(span.To, term.To)
	}
	for some := range slices.Chunk(rules, scrape.MaxRules) {
		stream.Target = &client.Target{Labels: o.stream.Target.Labels, Profile: some, LeftOut: m.streamsThroughout(some, span)}
		m.cover(m.unusedName(to.name+wire.AddedInfix, span.To), stream, whole, whole.To != model.Forever)
	}
	return nil
}

// streamsThroughout returns the metrics of some rules for which a plain stream answers in all of a span. [machine.keepApart] would miss
// one that ends with the span, before the addition's closing slot.
func (m *machine) streamsThroughout(rules []client.Rule, span model.Span) (metrics []string) {
	lives := map[string][]model.Span{}
	for _, h := range homesIn(m.terms) {
		if h.Target == nil {
			lives[h.name] = append(lives[h.name], h.span)
		}
	}
	for _, rule := range rules {
		if lives[rule.Metric] != nil && len(model.Subtract([]model.Span{span}, model.Union(lives[rule.Metric], math.MaxInt))) == 0 {
			metrics = append(metrics, rule.Metric)
		}
	}
	return slices.Clip(metrics) // each term may add its own
}

// termAt returns the index of the last of some terms that had begun by time t.
func termAt(terms []client.Machine, t int64) (at int) {
	for at+1 < len(terms) && termSpan(terms[at+1]).From <= t {
		at++
	}
	return at
}

func timedName(prefix string, t int64) string {
	return prefix + time.UnixMilli(t).UTC().Format(timeInName)
}

func (m *machine) unusedName(prefix string, t int64) string {
	name := timedName(prefix, t)
	for slices.ContainsFunc(m.terms, func(term client.Machine) bool { return term.Streams[name].Period != 0 }) {
		name += "+"
	}
	return name
}

// barHolds keeps an addition's readings out of the time into which those of an earlier one are held, if that had no slot to close in.
func (h *home) barHolds(additions []*home) {
	for _, before := range additions {
		if before.End != nil && before.closes == 0 && before.span.To <= h.span.From {
			h.barred = append(h.barred, model.Span{From: before.span.To, To: before.span.To + int64(before.Hold)})
		}
	}
}

// withheld returns the time in which the target of an addition is retracted, or may yet be fed by a relay with other selectors.
func (w *window) withheld(ctx context.Context, h *home) (spans []model.Span, _ error) {
	for _, main := range h.addedTo {
		if main.declared.Intersect(w.wide).Empty() {
			continue
		}
		held, err := w.read(ctx, main)
		if err != nil {
			return nil, err
		}
		wentOn, err := w.wentOn(ctx, main, held)
		if err != nil {
			return nil, err
		}
		for _, tail := range held.Tails {
			if span := tailSpan(tail).Intersect(model.Span{To: model.MaxTime}); tail.Retracted() {
				spans = append(spans, span)
			} else if main.isLast(tail) && !wentOn && !main.hasClaimed(tail) {
				spans = append(spans, model.Span{From: max(tail.From, main.fedFrom), To: span.To})
			}
		}
	}
	return spans, nil
}
