package movein

import (
	"cmp"
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/movein/origin"
	"github.com/lacuna-archive/lacuna/internal/feed/selection"
	"github.com/lacuna-archive/lacuna/model"
)

// revive brings a retired machine back from when it ran again, as a relay would have: in a new term, or by moving the
// next one back. A stream that was ended by itself stays so.
func (j *job) revive(ctx context.Context, m *machine) error {
	declaration := client.Declaration{Backdate: true}
	for i, term := range m.listed {
		away, next := model.Span{From: termSpan(term).To, To: j.To}, term
		entry := client.Machine{Name: m.name, Term: max(term.Term, 1) + 1, Streams: map[string]client.Stream{}}
		isLast := i+1 == len(m.listed)
		if !isLast {
			next = m.listed[i+1]
			away.To = min(away.To, termSpan(next).From)
		}
		for _, o := range m.outlets {
			if away.Intersect(o.due).Empty() || j.DryRun {
				continue
			}
			kin, err := j.kin(o, []client.Machine{next})
			kin = slices.DeleteFunc(kin, func(h *home) bool { return h.End != nil && isLast })
			var ran int64
			if err == nil && len(kin) > 0 {
				ran, err = j.firstRan(ctx, o, o.due.Intersect(model.Span{From: model.Ceil(away.From, int64(kin[0].Period)), To: away.To}))
			}
			if err != nil {
				return err
			} else if ran == 0 {
				continue
			}
			entry.Since = new(min(kin[0].slot(ran), *cmp.Or(entry.Since, &ran)))
			if isLast {
				entry.Streams[kin[0].name] = client.Stream{GivenUp: &j.To}
			}
		}
		if entry.Since != nil {
			declaration.Machines = append(declaration.Machines, entry)
		}
	}
	if len(declaration.Machines) == 0 {
		return nil
	}
	if _, err := j.archive.Declare(ctx, declaration); err != nil {
		return err
	}
	return j.lookUpMachines(ctx, []*machine{m})
}

// firstRan returns the first time in a span at which an outlet's target was up, or its stream had a sample, or else zero.
func (j *job) firstRan(ctx context.Context, o *outlet, span model.Span) (first int64, _ error) {
	var selectors []origin.Selector
	switch {
	case o.life == nil:
		s := o.machine.streams[slices.IndexFunc(o.machine.streams, func(s *stream) bool { return s.rule.As == o.name })]
		for a := range s.from {
			selectors = append(selectors, j.at(a, selectorOf(s.rule)...))
		}
	case o.life.of.hasUp():
		selectors = append(selectors, j.at(o.life.of.address, equal(selection.NameLabel, selection.Up)))
	default:
		selectors = j.selected(j.at(o.life.of.address)...)
	}
	for from := span.From; from < span.To && first == 0; from += month {
		for _, selector := range selectors {
			err := j.old.Read(ctx, selector, model.Span{From: from, To: min(from+month, span.To)}, func(s *origin.Series) error {
				isUp := s.Label(selection.NameLabel) == selection.Up
				for _, sample := range s.Samples {
					if !sample.IsMarker() && (!isUp || sample.Value == 1) {
						first = least(first, sample.Time)
					}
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
