package movein

import (
	"context"
	"fmt"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// No term can go before a machine's first, or among its saved facts. So a time in which the old archive has it under another site
// or other labels than its term is set apart: it becomes the machine NAME@TIME, which begins and ends with that time.
// Where two names have a source for the same thing, the copy writes to neither.

// listedParts returns those that an earlier copy has set apart. One is the name that the machine had while its own was another site's.
func (j *job) listedParts(m *machine) (parts []*machine) {
	for _, terms := range m.namesakes {
		part := &machine{name: terms[0].Name, listed: terms, declared: terms, span: termSpan(terms[0])}
		hasRivals := func(o *outlet) bool { return len(j.rivals(o, terms)) > 0 }
		if came := slices.IndexFunc(m.listed, j.isHere); came > 0 && part.name == j.nameAtSite(m) && slices.ContainsFunc(m.outlets, hasRivals) {
			part.span = model.Span{To: model.Ceil(termSpan(m.listed[came]).From, j.period)}
		} else if terms[0].Labels[wire.HistoryOf] != m.name || terms[0].Since == nil {
			continue
		}
		if len(model.Subtract([]model.Span{part.span}, listings.VoidedIn(terms, ""))) > 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

func (j *job) timeApart(m *machine) (spans []model.Span) {
	for _, part := range j.listedParts(m) {
		spans = append(spans, part.span)
	}
	return model.Union(spans, math.MaxInt)
}

// misfits returns the time of a machine's terms in which they do not describe it.
func (j *job) misfits(m *machine) (spans []model.Span) {
	for i, term := range m.listed {
		for _, e := range m.eras {
			if both := e.Intersect(termSpan(term)).Intersect(m.span); !both.Empty() && !j.fits(e, m.listed[:i+1]) {
				spans = append(spans, both.Whole(j.period))
			}
		}
	}
	return model.Union(spans, math.MaxInt)
}

// setApart gives a listed machine its parts, and takes the time before its own sources out of its outlets.
func (j *job) setApart(ctx context.Context, m *machine) error {
	if len(model.Subtract([]model.Span{{To: model.MaxTime}}, listings.VoidedIn(m.listed, ""))) == 0 { // none of it is to count
		return nil
	}
	began := int64(model.MaxTime)
	for _, o := range m.outlets {
		began = min(began, model.Floor(beginning(j.rivals(o, m.listed)), j.period))
	}
	// A source that reached back through a part would be a tail there, so all that comes before the last such part is apart too.
	lead := model.Span{From: model.Floor(m.span.From, j.period)}
	var apart []model.Span
	for _, span := range j.timeApart(m) {
		if span.From < began && slices.ContainsFunc(m.listed, func(term client.Machine) bool { return termSpan(term).Contains(span.From) }) {
			lead.To = min(span.To, began)
		}
	}
	known := j.To
	if m.listed[len(m.listed)-1].End == nil && cadence.Silent(j.To-m.ever.To, j.interval) { // its labels may have changed since
		known = m.ever.To
	}
	for _, span := range j.misfits(m) {
		if span.From < began {
			lead.To = max(lead.To, min(span.To, began))
		}
		span = span.Intersect(model.Span{From: began, To: model.Ceil(known, j.period)})
		whole := span // the range may begin near the end of a long one
		if !span.Empty() && span.From <= m.span.From {
			whole.From = min(span.From, max(m.eraAt(span.From).From, termSpan(m.listed[termAt(m.listed, span.From)]).From, began, m.ever.From))
		}
		if lags, err := j.isLag(ctx, m, whole); err != nil {
			return err
		} else if !lags {
			apart = append(apart, span)
		}
	}
	for i := range m.listed {
		ran, _, err := j.ranAfter(ctx, m, i)
		if err != nil {
			return err
		}
		apart = append(apart, ran.Whole(j.period))
	}
	j.addParts(m, model.Union(slices.DeleteFunc(append(apart, lead), model.Span.Empty), math.MaxInt))
	for _, o := range m.outlets {
		o.narrow(model.Span{From: lead.To, To: model.Forever})
	}
	return nil
}

// isLag tells whether a misfit is only the time until a twin's turn, or that for which a relay has waited before it passed a new label on.
func (j *job) isLag(ctx context.Context, m *machine, span model.Span) (bool, error) {
	switch {
	case !cadence.Silent(span.Length(), j.interval):
		return true, nil
	case span.Length() > j.labelLag()+2*j.interval:
		return false, nil
	}
	return j.hasReadings(ctx, m, span)
}

// addParts adds those that are listed, and one for each era's share of some other time.
func (j *job) addParts(m *machine, apart []model.Span) {
	add := func(part *machine, span model.Span) {
		part.given, part.lives, part.streams, part.span, part.isPart = m.given, m.lives, m.streams, span, true
		for _, o := range m.outlets {
			if own := o.of(part); !o.span.Intersect(span).Empty() {
				own.narrow(span)
				part.outlets = append(part.outlets, own)
			}
		}
		if len(part.outlets) > 0 {
			m.parts = append(m.parts, part)
		}
	}
	for _, part := range j.listedParts(m) {
		add(part, part.span)
	}
	for _, e := range m.eras {
		others := []model.Span{{To: e.From}, {From: e.To, To: model.Forever}}
		for _, part := range j.listedParts(m) {
			for i, term := range part.listed {
				if span := termSpan(term).Intersect(part.span); !span.Empty() && j.fits(e, part.listed[:i+1]) {
					others = append(others, span)
				}
			}
		}
		others = model.Union(others, math.MaxInt)
		for _, span := range model.Subtract(apart, others) {
			if !cadence.Silent(span.Length(), j.interval) && len(model.Subtract([]model.Span{span}, j.timeApart(m))) == 0 { // a twin's turn
				continue
			}
			if span.From <= m.span.From && span.From < beginning(homesIn(m.listed)) { // with room for a copy of earlier time
				room := model.Subtract([]model.Span{{From: min(span.From, max(j.horizon, model.Floor(m.ever.From-model.Day, j.period))), To: span.To}}, others)
				span.From = room[len(room)-1].From
			}
			name := timedName(m.name+"@", span.To)
			for m.namesake(name) != nil || slices.ContainsFunc(m.parts, func(part *machine) bool { return part.name == name }) {
				name += "+"
			}
			// With its machine's start and a later number, the archive knows it for a term of that. The empty term ends its holds.
			term := client.Machine{Name: name, Term: 2, Since: &span.From, End: &span.To, Start: m.listed[0].Start, Site: j.Site, Labels: e.over(j.Labels)}
			term.Labels[wire.HistoryOf] = m.name
			add(&machine{name: name, planned: []client.Machine{term, {Name: name, Term: 3, Since: &span.To, End: &span.To, Start: term.Start}}}, span)
		}
	}
}

func (m *machine) namesake(name string) []client.Machine {
	for _, terms := range m.namesakes {
		if terms[0].Name == name {
			return terms
		}
	}
	return nil
}

// rivals returns the sources among some terms that give any of what an outlet gives.
func (j *job) rivals(o *outlet, terms []client.Machine) []*home {
	rivals, _ := j.kin(o, terms) // the plan reports that
	for _, h := range homesIn(terms) {
		if o.plain != nil && listings.Answers(h.Target, o.name) || h.Target == nil && listings.Answers(o.stream.Target, h.name) {
			rivals = append(rivals, h)
		}
	}
	return slices.DeleteFunc(rivals, func(h *home) bool { return h.span.Empty() })
}

// barRivals keeps each name of a machine out of the time in which another counts the same. It notes where a part stays a hole for that.
func (j *job) barRivals(m *machine) {
	var names [][]client.Machine
	for _, member := range m.family() {
		names = append(names, member.terms)
	}
	for _, part := range j.listedParts(m) {
		if !slices.ContainsFunc(m.parts, func(planned *machine) bool { return planned.name == part.name }) {
			names = append(names, part.listed)
		}
	}
	for i, member := range m.family() {
		var held model.Span
		for _, o := range member.outlets {
			j.barMisfits(o, m.eras)
			for _, terms := range slices.Concat(names[:i], names[i+1:]) {
				for _, span := range j.countedIn(o, terms) {
					o.bar(span)
					held = hull(held, span.Intersect(o.span).Intersect(m.ever))
				}
			}
		}
		if member.isPart && held.Length() > 2*j.interval {
			m.trouble = append(m.trouble, fmt.Errorf("the old archive has %s under another site or other labels from %s to %s than its sources here, "+
				"so that time is a hole of %s\n  if the old archive is right: lacuna machines void %[1]s --from %s --to %s --reason relabelled --yes, and copy again"+
				"\n  if this one is: lacuna machines void %[4]s --reason mistaken --yes", m.name, spell(member.span.From), spell(member.span.To), member.name))
		}
	}
}

// barMisfits keeps an outlet's readings out of terms that do not describe them.
func (j *job) barMisfits(o *outlet, eras []era) {
	for _, h := range o.homes {
		at := slices.IndexFunc(o.machine.terms, func(term client.Machine) bool { return max(term.Term, 1) == h.term })
		for _, e := range eras {
			if !j.fits(e, o.machine.terms[:at+1]) {
				h.barred = append(h.barred, e.Intersect(model.Span{To: model.MaxTime}))
			}
		}
	}
}

// countedIn returns the times in which a reading of an outlet's rivals among some terms can stand.
func (j *job) countedIn(o *outlet, terms []client.Machine) (spans []model.Span) {
	for _, rival := range j.rivals(o, terms) {
		span := rival.span
		goesOn := func(h *home) bool { return h.name == rival.name && h.span.From == span.To }
		if span.To != model.Forever && !slices.ContainsFunc(homesIn(terms), goesOn) {
			span.To += int64(rival.Hold)
		}
		if !rival.waits.Empty() {
			span.From = min(span.From, rival.waits.From)
		}
		spans = append(spans, model.Subtract([]model.Span{span}, listings.VoidedIn(terms, rival.name))...)
	}
	return spans
}

// bar keeps an outlet's readings from standing in a span.
func (o *outlet) bar(span model.Span) {
	for _, h := range o.homes {
		if span.From < h.span.To {
			h.barred = model.Union(append(h.barred, model.Span{From: span.From - int64(h.Hold), To: min(span.To, model.MaxTime)}.Whole(int64(h.Period))), math.MaxInt)
		}
	}
}
