package movein

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
	"github.com/lacuna-archive/lacuna/model"
)

// newTerms returns the terms of a machine that the archive does not have, without their streams.
func (j *job) newTerms(m *machine) (terms []client.Machine) {
	labels := maps.Collect(maps.All(j.Labels))
	if m.name != m.given {
		labels[spool.SharedNameLabel] = m.given
	}
	for _, e := range m.eras {
		if e.Intersect(m.span).Empty() {
			continue
		}
		term := client.Machine{Name: m.name, Term: len(terms) + 1, Site: j.Site, Labels: e.over(labels)}
		if len(terms) > 0 {
			term.Since, terms[len(terms)-1].End = &e.From, &e.From
		}
		terms = append(terms, term)
	}
	return terms
}

// follow begins the terms of a listed machine that a relay would have begun: where it ran again after its retirement, and
// where its labels or a target's have changed. The archive refuses one before saved facts, and [job.setApart] then has that time.
func (j *job) follow(ctx context.Context, m *machine) (err error) {
	for i := range m.listed {
		if err := j.revive(ctx, m, i); err != nil {
			return err
		}
	}
	if m.outgrown, err = j.outgrown(ctx, m); err != nil {
		return err
	}
	changes := slices.Collect(maps.Values(m.outgrown))
	known := slices.Max(append(changes, m.ever.To-1)) + 1
	for _, e := range m.eras {
		changes = append(changes, max(e.From, m.ever.From))
	}
	for _, l := range m.lives {
		for _, other := range l.of.lives {
			changes = append(changes, other.first)
		}
	}
	for _, t := range slices.Compact(slices.Sorted(slices.Values(changes))) {
		if len(m.listed) == 0 || m.listed[len(m.listed)-1].End != nil {
			break
		}
		t = max(t, j.horizon, beginning(homesIn(m.listed[len(m.listed)-1:]))+j.period)
		for last := min(t+cadence.Hold(j.interval), j.To, known); t < last; t += j.period { // a twin's facts may reach to its own turn
			next, differs := j.nextTerm(m, t)
			if !differs {
				break
			}
			if err := j.beginTerm(ctx, m, next); err != nil {
				return err
			}
		}
	}
	return nil
}

func beginning(homes []*home) int64 {
	first := int64(model.MaxTime)
	for _, h := range homes {
		first = min(first, h.span.From)
	}
	return first
}

// nextTerm returns the term that would begin at time t, and whether that has news. Labels that the old archive has yet to show are none.
func (j *job) nextTerm(m *machine, t int64) (next client.Machine, differs bool) {
	latest, e := m.listed[len(m.listed)-1:], m.eraAt(t)
	next = client.Machine{
		Name: m.name, Term: max(latest[0].Term, 1) + 1, Since: new(model.Floor(t, j.period)), Labels: latest[0].Labels, Streams: map[string]client.Stream{},
	}
	for name, s := range e.passed {
		one := era{passed: map[string]sighting{name: s}}
		wasListed := func(former era) bool { return former.To <= t && former.passed[name].value == latest[0].Labels[name] }
		if !j.fits(one, m.listed) && (latest[0].End != nil || s.From > beginning(homesIn(latest)) || slices.ContainsFunc(m.eras, wasListed)) {
			next.Labels, differs = one.over(next.Labels), true
		}
	}
	for _, o := range m.outlets {
		kin, _ := j.kin(o, latest) // the plan reports that
		for _, h := range kin {
			l := o.lifeAt(h.slot(t) + int64(h.Period) - 1)
			if l == nil || h.End != nil {
				continue
			}
			target := j.targetFor(l.Labels, o.report)
			isOutgrown := m.outgrown[h.name] != 0 && !target.SelectsAs(h.Target) // any term will do
			wasListed := func(former *life) bool { return former.until <= l.first && j.describes(h, former.Labels) }
			isOutdated := !j.describes(h, l.Labels) && (slices.ContainsFunc(l.of.lives, wasListed) || h.GivenUp != nil && max(*h.GivenUp, h.span.From) <= l.first)
			if isOutgrown || isOutdated {
				if !isOutgrown && !j.targetFor(h.Target.Labels, o.report).SelectsAs(h.Target) { // its selectors are somebody else's
					target.Profile = nil
				}
				next.Streams[h.name] = client.Stream{Target: target, GivenUp: &j.To}
				next.Since, differs = new(min(*next.Since, h.slot(t))), true
			}
		}
	}
	for _, o := range m.outlets { // the time after the seam is the copy's, if that before was
		kin, _ := j.kin(o, latest)
		for _, h := range kin {
			isOurs := latest[0].End != nil || h.GivenUp != nil && *h.GivenUp > h.fedFrom
			if _, has := next.Streams[h.name]; isOurs && !has && h.End == nil {
				next.Streams[h.name] = client.Stream{GivenUp: &j.To}
			}
		}
	}
	return next, differs
}

// lifeAt returns that of an outlet's exporter at some time, which may be outside the range, or nil.
func (o *outlet) lifeAt(t int64) *life {
	if o.life == nil {
		return nil
	}
	for _, l := range o.life.of.lives {
		if l.Machine == o.life.Machine && !o.life.beside[l.Identity] && l.first <= t && t < l.until {
			return l
		}
	}
	return nil
}

// ranAfter returns the time from when a machine first ran after the listed term with some index, up to the next term. Its outlet tells what ran.
func (j *job) ranAfter(ctx context.Context, m *machine, i int) (ran model.Span, first *outlet, _ error) {
	away := model.Span{From: termSpan(m.listed[i]).To, To: m.span.To}
	if i+1 < len(m.listed) {
		away.To = min(away.To, termSpan(m.listed[i+1]).From)
	}
	for _, o := range m.outlets {
		if away.Intersect(m.span).Empty() {
			break
		}
		t, err := j.firstRan(ctx, o, model.Span{From: model.Ceil(away.From, j.period), To: min(away.To, j.To)})
		if err != nil {
			return ran, nil, err
		} else if t != 0 && (first == nil || t < ran.From) {
			ran, first = model.Span{From: max(t, m.span.From), To: away.To}, o
		}
	}
	return ran, first, nil
}

// revive brings a machine back from when it ran after the term with some index: in a new term, or by moving the next one back.
func (j *job) revive(ctx context.Context, m *machine, i int) error {
	ran, first, err := j.ranAfter(ctx, m, i)
	if first == nil || len(model.Subtract([]model.Span{ran}, j.timeApart(m))) == 0 {
		return err
	}
	if i+1 < len(m.listed) {
		misfits := func(e era) bool { return !e.Intersect(ran).Empty() && !j.fits(e, m.listed[i+1:i+2]) }
		if slices.ContainsFunc(m.eras, misfits) {
			return nil
		}
		return j.beginTerm(ctx, m, client.Machine{Name: m.name, Term: m.listed[i+1].Term, Since: new(model.Floor(ran.From, j.period))})
	}
	next, _ := j.nextTerm(m, ran.From)
	next.Site = j.Site
	if !slices.ContainsFunc(homesIn(m.listed[i:]), func(h *home) bool { return h.End == nil }) { // a term needs a stream
		stream := first.stream
		stream.GivenUp = &j.To
		next.Streams[first.name] = stream
	}
	return j.beginTerm(ctx, m, next)
}

// beginTerm declares a term, or moves one back, unless the archive refuses that.
func (j *job) beginTerm(ctx context.Context, m *machine, term client.Machine) error {
	if j.DryRun {
		return j.supposeTerm(ctx, m, term)
	}
	if _, err := j.archive.Declare(ctx, client.Declaration{Backdate: true, Machines: []client.Machine{term}}); err != nil && !isRefusal(err) {
		return err
	}
	return j.lookUpMachines(ctx, m)
}

// supposeTerm is beginTerm for a dry run.
func (j *job) supposeTerm(ctx context.Context, m *machine, entry client.Machine) error {
	m.listed = slices.Clone(m.listed)
	if at := slices.IndexFunc(m.listed, func(term client.Machine) bool { return term.Term == entry.Term }); at >= 0 {
		m.listed[at].Since = entry.Since
		return nil
	}
	if has, err := j.hasReadings(ctx, m, model.Span{From: *entry.Since, To: j.now}); has || err != nil {
		return err
	}
	latest := &m.listed[len(m.listed)-1]
	next := client.Machine{Name: m.name, Term: entry.Term, Since: entry.Since, Start: latest.Start, Site: cmp.Or(entry.Site, latest.Site), Labels: entry.Labels}
	next.Streams, latest.End = maps.Clone(entry.Streams), cmp.Or(latest.End, entry.Since)
	for name, s := range latest.Streams {
		if changed := entry.Streams[name].Target; s.End == nil && changed != nil {
			s.Target = new(*s.Target)
			s.Target.Labels = changed.Labels
		}
		if s.GivenUp = cmp.Or(entry.Streams[name].GivenUp, s.GivenUp); s.End == nil {
			next.Streams[name] = s
		}
	}
	m.listed = append(m.listed, next)
	return nil
}

// hasReadings tells whether the archive has any of a machine in a span.
func (j *job) hasReadings(ctx context.Context, m *machine, span model.Span) (bool, error) {
	for _, h := range homesIn(m.declared) {
		own := span.Intersect(h.span).Intersect(model.Span{From: max(j.horizon, j.horizons[h.name]), To: j.now})
		if own.Empty() {
			continue
		}
		answer, err := j.archive.Query(ctx, client.Query{
			Metric: h.name, Match: client.MatchMachines(m.name), From: own.From, To: own.To, Over: "count", Detail: client.DetailSummary, Partial: true,
		})
		if err != nil || answer.Stored > 0 {
			return true, err
		}
	}
	return false, nil
}

// firstRan returns the first time in a span at which an outlet's target was up, or its stream had a sample, or else zero.
func (j *job) firstRan(ctx context.Context, o *outlet, span model.Span) (first int64, _ error) {
	var selectors []origin.Selector
	counts, byUp := j.isSelected, o.life != nil && o.life.of.hasUp()
	switch {
	case o.plain != nil:
		counts = func(s *origin.Series) bool { return j.feeds(s, o.plain) }
		for a := range o.plain.from {
			selectors = append(selectors, j.at(a, named(o.plain.rule.Name)))
		}
	case byUp:
		counts = func(s *origin.Series) bool {
			t := j.targetOf(s)
			return t.Machine == o.life.Machine && !o.life.beside[t.Identity]
		}
		selectors = append(selectors, j.at(o.life.of.address, named(selection.Up)))
	default:
		selectors = j.selected(j.at(o.life.of.address)...)
	}
	for from := span.From; from < span.To && first == 0; from += month {
		for _, selector := range selectors {
			err := j.old.Read(ctx, selector, model.Span{From: from, To: min(from+month, span.To)}, func(s *origin.Series) error {
				at := slices.IndexFunc(s.Samples, func(s origin.Sample) bool { return !s.IsMarker() && (!byUp || s.Value == 1) })
				if at >= 0 && counts(s) {
					first = least(first, s.Samples[at].Time)
				}
				return nil
			})
			if err != nil {
				return 0, err
			}
		}
	}
	return first, nil
}
