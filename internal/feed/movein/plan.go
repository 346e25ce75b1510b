package movein

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// plan works out the changes of a machine and its parts, and the homes of their outlets.
func (j *job) plan(ctx context.Context, m *machine) error {
	m.outlets, m.parts, m.tails, m.trouble = nil, nil, nil, nil
	for _, o := range m.wanted {
		m.outlets = append(m.outlets, o.of(m))
	}
	if m.planned = j.newTerms(m); len(m.listed) > 0 {
		if err := j.follow(ctx, m); err != nil {
			return err
		}
		if err := j.setApart(ctx, m); err != nil {
			return err
		}
	}
	var homeless []lack
	for _, member := range m.family() {
		if err := j.planSources(ctx, member); err != nil {
			return err
		}
		lacks, err := j.uncovered(ctx, member)
		if err != nil {
			return err
		}
		for _, l := range lacks {
			if member.refusal != nil {
				homeless = append(homeless, l)
			} else {
				homeless = append(homeless, j.addTail(member, l)...)
			}
		}
	}
	j.barRivals(m)
	j.addStandIns(m, homeless)
	if m.refusal != nil {
		m.trouble = append(m.trouble, fmt.Errorf("%s is copied only where it has sources already, since the archive refuses the others: %w\n"+
			"  once that is mended, copy again, and run: lacuna machines void %[1]s@left-out --reason copied --yes", m.name, m.refusal))
	}
	return nil
}

func (m *machine) beginPlan() {
	m.terms, m.changes = slices.Clone(m.listed), map[int]client.Machine{}
	if len(m.listed) > 0 {
		return
	}
	m.terms = slices.Clone(m.planned)
	for i, term := range m.terms {
		if i+1 < len(m.terms) { // the next one ends it
			term.End = nil
		}
		term.Feeder, term.Streams = wire.ImportFeeder, map[string]client.Stream{}
		m.changes[i] = term
	}
}

func (j *job) planSources(ctx context.Context, m *machine) error {
	m.beginPlan()
	for _, o := range slices.Backward(m.outlets) { // so that each finds its successor
		if m.refusal != nil {
			clear(m.changes)
			break
		}
		if err := j.provide(ctx, o); err != nil {
			return err
		}
	}
	for i := len(m.outlets) - 1; i >= 0 && m.refusal == nil; i-- {
		if err := j.planAdditions(ctx, m.outlets[i]); err != nil {
			return err
		}
	}
	m.keepApart()
	for _, o := range m.outlets {
		if err := j.settle(o); err != nil {
			return err
		}
	}
	return nil
}

// cover plans a stream for a span, in every term that has a part of that.
func (m *machine) cover(name string, stream client.Stream, span model.Span, ends bool) {
	begun := slices.ContainsFunc(m.terms, func(term client.Machine) bool { return term.Streams[name].Period != 0 })
	from := model.Floor(max(span.From, termSpan(m.terms[0]).From), int64(stream.Period))
	for i := range m.terms {
		term := &m.terms[i]
		if own := termSpan(*term); own.To <= span.From || span.To <= own.From {
			continue
		}
		change := stream
		if stream.Target != nil { // each term leaves out its own streams
			change.Target = new(*stream.Target)
		}
		if m.isPart && termSpan(*term).Empty() { // nothing stands after it
			change.Hold, change.Interval = change.Period, change.Period
		}
		_, listed := term.Streams[name]
		switch {
		case listed:
			change = client.Stream{History: &from}
		case begun:
			change.History = &from
		default:
			change.Start, begun = &from, true
		}
		if ends && span.To <= termSpan(*term).To {
			change.End = &span.To
		}
		m.change(i, name, change)
	}
}

// change plans a new stream, or an earlier history of one, in the term with some index.
func (m *machine) change(i int, name string, change client.Stream) {
	term := &m.terms[i]
	planned := cmp.Or(term.Streams[name], change)
	planned.History = change.History
	term.Streams = maps.Collect(maps.All(term.Streams))
	term.Streams[name] = planned
	if m.changes[i].Name == "" {
		m.changes[i] = client.Machine{Name: m.name, Term: max(term.Term, 1), Streams: map[string]client.Stream{}}
	}
	m.changes[i].Streams[name] = change
}

// keepApart has new targets leave out the metrics of the machine's streams. One that is not copied reaches back as far as
// the target, as a tail: a total would otherwise be complete without the machine.
func (m *machine) keepApart() {
	for i, changes := range m.changes {
		homes := homesIn(m.terms[i : i+1])
		for _, t := range homes {
			change, changed := changes.Streams[t.name]
			if !changed || t.Target == nil {
				continue
			}
			for _, s := range homes {
				if s.Target == nil && s.span.To >= t.span.To && listings.Answers(change.Target, s.name) {
					change.Target.LeftOut = append(change.Target.LeftOut, s.name)
				}
				isCopied := slices.ContainsFunc(m.streams, func(other *stream) bool { return other.rule.As == s.name })
				if slices.Contains(t.Target.LeftOut, s.name) && !isCopied && t.span.From < s.span.From {
					s.span.From = t.span.From
					m.change(i, s.name, client.Stream{History: new(t.span.From)})
				}
			}
		}
	}
}
