package movein

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// What no source may give is certainly absent. So what the old archive has, and the copy leaves out, needs a tail.

const (
	// leftOutReport is how the name of such a tail goes on after its target's. No metric begins like that.
	leftOutReport = "left-out@"
	timeInName    = "2006-01-02T150405.999"
	// mostUnfit is how many tails a target's holes get, so that a term has room for them.
	mostUnfit = 128
)

// lack is something that the old archive has, and no source stands for.
type lack struct {
	model.Span
	// of is the target that its tail is named after, and like has the pace of that tail.
	of     string
	like   client.Stream
	target client.Target
}

// lacks is the one comparison of what an outlet has seen with its machine's plan. Its exporter's targets have many names, and a relay
// may have given them other labels. So it says which of them stand for the outlet, and leaves the rest to [listings.Uncovered].
func (j *job) lacks(o *outlet, stands func(*home) bool, spans ...model.Span) []listings.Lack {
	terms, seen := o.machine.terms, listings.Sighting{Name: o.name, Lived: true}
	if o.life != nil {
		seen.Name, seen.Target = "", new(*o.stream.Target)
		if o.metrics != nil {
			seen.Target.Profile = o.metrics
		}
		terms = j.termsOf(o, stands)
	}
	spans = model.Union(slices.DeleteFunc(spans, model.Span.Empty), math.MaxInt)
	for _, part := range o.machine.parts {
		spans = model.Subtract(spans, []model.Span{part.span})
	}
	var all []listings.Sighting
	for _, seen.Span = range spans {
		all = append(all, seen)
	}
	// Once the old archive has ended, a later --to brings no news for an addition.
	return slices.DeleteFunc(listings.Uncovered(all, terms, j.horizon), func(l listings.Lack) bool {
		endsThere := func(h *home) bool { return isAddition(h.name) && h.closes == l.From }
		return l.From > j.ever.To+cadence.Hold(j.interval) && slices.ContainsFunc(j.targetsOf(o), endsThere)
	})
}

// termsOf returns the planned terms with only the targets that stand for an outlet: under its labels, and without their empty scrapes.
func (j *job) termsOf(o *outlet, stands func(*home) bool) []client.Machine {
	terms := slices.Clone(o.machine.terms)
	homes := j.targetsOf(o)
	for i := range terms {
		terms[i].Streams = map[string]client.Stream{}
		for _, h := range homes {
			if s := h.Stream; h.term == max(terms[i].Term, 1) && stands(h) {
				s.Target = &client.Target{Labels: o.stream.Target.Labels, Profile: h.Target.Profile}
				if h.closes != 0 {
					s.End = new(h.takes().To)
				}
				terms[i].Streams[h.name] = s
			}
		}
	}
	return terms
}

// targetsOf returns an outlet's planned kin, and their additions.
func (j *job) targetsOf(o *outlet) []*home {
	kin, _ := j.kin(o, o.machine.terms) // the plan reports that
	homes := slices.Concat(kin, additionsTo(kin, o.machine.terms))
	markClosings(homes)
	return homes
}

// uncovered returns all that the survey has seen of a machine, and no source of its plan stands for. A source is due until the
// range ends, silent or not. This is the check that nothing is left out in silence, whatever the planning has done.
func (j *job) uncovered(ctx context.Context, m *machine) (lacks []lack, _ error) {
	for _, o := range m.outlets {
		isCurrent := func(h *home) bool {
			return !slices.ContainsFunc(o.life.of.lives, func(l *life) bool { return l.identity != o.life.identity && j.describes(h, l.Labels) })
		}
		for _, l := range j.lacks(o, isCurrent, o.span.Intersect(model.Span{To: j.To}), o.lost) {
			if l.Kind == listings.Ceded {
				continue
			}
			tail, err := j.tailFor(ctx, o, l)
			if err != nil {
				return nil, err
			}
			for tail.target.Profile = range slices.Chunk(tail.target.Profile, scrape.MaxRules) {
				lacks = append(lacks, tail)
			}
		}
		unfit, err := j.unfit(ctx, o)
		if err != nil {
			return nil, err
		}
		lacks = append(lacks, unfit...)
	}
	return slices.DeleteFunc(lacks, lack.Empty), nil
}

// tailFor returns the tail that a lack needs, which may be empty.
func (j *job) tailFor(ctx context.Context, o *outlet, l listings.Lack) (lack, error) {
	tail := lack{l.Span, o.name, o.stream, client.Target{Profile: []client.Rule{{Metric: o.name}}}}
	if o.life != nil {
		tail.target = client.Target{Labels: o.stream.Target.Labels, Profile: l.Rules}
	}
	ends := []int64{termSpan(o.machine.terms[0]).To}
	for _, h := range j.rivals(o, o.machine.terms) {
		if !isAddition(h.name) {
			ends = append(ends, h.span.To)
		} else if h.span.To == l.From { // its last slot has only the empty scrape
			tail.From -= int64(h.Period)
		}
		switch {
		case o.plain != nil && h.Target != nil:
			tail.of, tail.target.Labels = h.name, h.Target.Labels
		case o.plain != nil: // no target may stand beside it
			tail.like.Hold, tail.like.Interval = tail.like.Period, tail.like.Period
			if h.span.To <= l.From {
				tail.From = max(tail.From, h.span.To+int64(h.Hold))
			}
		case h.Target != nil && h.span.Contains(l.From):
			if tail.of, tail.like = h.name, h.Stream; !cadence.Silent(l.Length(), j.interval) { // a twin has met a change at its own turn
				tail.To = tail.From
			}
			return tail, nil
		}
	}
	if ends = slices.DeleteFunc(ends, func(end int64) bool { return end > l.From }); len(ends) == 0 {
		return tail, nil
	}
	// Somebody has said that it was gone, which holds until it runs.
	ran, err := j.firstRan(ctx, o, model.Span{From: slices.Max(ends), To: min(l.To, o.due.To)})
	tail.From, tail.To = max(tail.From, cmp.Or(ran, l.To)), min(l.To, o.due.To)
	return tail, err
}

// unfit returns the holes of an outlet's targets, from each first scrape on whose series lack one of their labels.
func (j *job) unfit(ctx context.Context, o *outlet) (lacks []lack, _ error) {
	if o.life == nil {
		return nil, nil
	}
	labels := maps.Clone(o.stream.Target.Labels)
	maps.DeleteFunc(labels, func(name, _ string) bool { return j.overridden[jobLabel{o.life.of.job, "", name}] })
	for _, h := range slices.DeleteFunc(j.targetsOf(o), func(h *home) bool { return !j.mayMisfit(o, h) }) {
		own := h.takes().Intersect(o.span).Intersect(model.Span{To: j.To})
		var err error
		holes := client.Report{Tails: []client.Tail{{From: h.span.From}}}
		if slices.ContainsFunc(homesIn(o.machine.declared), func(listed *home) bool { return listed.name == h.name && listed.term == h.term }) {
			holes, err = j.holesOf(ctx, h, own)
		}
		if err != nil {
			return nil, err
		}
		var spans []model.Span
		for _, tail := range holes.Tails {
			span := tailSpan(tail).Intersect(own)
			if span.From, err = j.firstUnfit(ctx, o, h, span); err != nil {
				return nil, err
			} else if span.From != 0 && cadence.Silent(span.Length(), j.interval) {
				spans = append(spans, span)
			}
		}
		for _, span := range model.Union(spans, mostUnfit) {
			lacks = append(lacks, lack{span, h.name, h.Stream, client.Target{Labels: labels, Profile: h.Target.Profile}})
		}
	}
	return lacks, nil
}

// addTail plans a target without scrapes in each term, for as much of a lack as no earlier copy has one. It returns what lies in no term.
func (j *job) addTail(m *machine, l lack) (homeless []lack) {
	terms := slices.Clone(m.terms)
	for i := range terms {
		terms[i].Streams = map[string]client.Stream{}
		for _, h := range homesIn(m.terms[i : i+1]) {
			if _, report := split(h.name); !strings.HasPrefix(report, leftOutReport) || !j.describes(h, j.shared(l.target.Labels)) || h.span.Intersect(l.Span).Empty() {
				continue
			}
			h.Target = &client.Target{Labels: l.target.Labels, Profile: h.Target.Profile}
			if terms[i].Streams[h.name] = h.Stream; !slices.ContainsFunc(m.tails, func(s Stretch) bool { return s.Name == h.name }) {
				m.tails = append(m.tails, Stretch{m.name, h.name, h.span})
			}
		}
	}
	for _, rest := range listings.Uncovered([]listings.Sighting{{Span: l.Span, Target: new(l.target)}}, terms, j.horizon) {
		l.Span, l.target.Profile = rest.Span, rest.Rules
		for _, l.Span = range m.placeTail(l) {
			homeless = append(homeless, l)
		}
	}
	return homeless
}

// placeTail plans one in each term, and returns the time that lies in none.
func (m *machine) placeTail(l lack) (homeless []model.Span) {
	homeless = []model.Span{l.Span}
	for i, term := range m.terms {
		homeless = model.Subtract(homeless, []model.Span{termSpan(term)})
		part := l.Intersect(model.Span{From: model.Ceil(termSpan(term).From, int64(l.like.Period)), To: termSpan(term).To})
		if part.Empty() {
			continue
		}
		stream := client.Stream{Period: l.like.Period, Hold: l.like.Hold, Interval: l.like.Interval, GivenUp: &part.To, Target: new(l.target)}
		for _, h := range homesIn(m.terms[i : i+1]) {
			if h.Target == nil && h.span.Contains(part.From) && listings.Answers(&l.target, h.name) {
				stream.Target.LeftOut = append(stream.Target.LeftOut, h.name)
			}
		}
		of, _ := split(l.of)
		name := m.unusedName(selection.ReportName(of, leftOutReport), part.From)
		m.cover(name, stream, part, true)
		m.tails = append(m.tails, Stretch{m.name, name, part})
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
				listed != nil && (!maps.Equal(listed[0].Labels, labels) || listed[0].End != nil || len(listings.VoidedIn(listed, "")) > 0)
		}
		for n := 2; isTaken(standIn.name); n++ {
			standIn.name = fmt.Sprintf("%s@left-out-%d", m.name, n)
		}
		standIn.listed, standIn.planned = m.namesake(standIn.name), []client.Machine{{Name: standIn.name, Term: 1, Site: j.Site, Labels: labels}}
		standIn.beginPlan()
		for _, l := range lacks {
			if l.Span = l.Intersect(e.Span); !l.Empty() {
				j.addTail(standIn, l)
			}
		}
		if len(standIn.tails) > 0 {
			m.parts = append(m.parts, standIn)
		}
	}
}
