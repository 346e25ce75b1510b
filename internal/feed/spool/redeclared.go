package spool

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// Somebody may declare a machine that the archive has lost before its spool is back, and so give it another start. The spool feeds
// that machine, so all that it remembers applies. But if it was declared otherwise than it was, that stands from its start on,
// also for the kept readings of that time.

// isDeclaredOtherwise tells whether a listing has another start than the remembered one, and begins with no term of that.
// A first term that was left empty shows nothing.
func isDeclaredOtherwise(listed, was []client.Machine) bool {
	return len(listed) > 0 && !continues(listed, was) && !slices.ContainsFunc(was, func(m client.Machine) bool {
		return listed[0].Term < was[0].Term || m.Term == listed[0].Term && timeOf(&m).To != *m.Start && fits(&m, &listed[0])
	})
}

// noteRedeclared is called as a machine's present listing takes the place of the remembered one.
func (d *declarer) noteRedeclared(machine string) {
	if was := d.remembered(machine); len(was) > 0 && isDeclaredOtherwise(d.known[machine], was) {
		d.state.Redeclared = d.presentOfArchive()
	}
}

// findAliases finds out which of the machines that are declared otherwise a restore has brought under another name.
func (d *declarer) findAliases(ctx context.Context, losses map[string]loss) error {
	machines := map[string]string{}
	d.mu.Lock()
	for machine, l := range losses {
		if !l.overtaken {
			continue
		}
		if was := d.remembered(machine); len(was) > 0 && isDeclaredOtherwise(d.known[machine], was) {
			machines[wire.Alias(machine, *was[0].Start)] = machine
		}
	}
	d.mu.Unlock()
	d.aliased = map[string]bool{}
	for aliases := range inLookUps(slices.Sorted(maps.Keys(machines))) {
		listed, err := d.listTerms(ctx, client.MatchMachines(aliases...))
		if err != nil {
			return err
		}
		for alias := range listed {
			d.aliased[machines[alias]] = true
		}
	}
	return nil
}

// lostBefore returns the parts of some remembered terms that lie before such a machine's first, and do not fit it. Time that the
// archive has as that one's history, or under an alias, needs a stand-in only if it may have unsent readings.
func (d *declarer) lostBefore(first *client.Machine, was []client.Machine) (parts []client.Machine) {
	start := *cmp.Or(first.Since, first.Start)
	history := start
	for _, s := range first.Streams {
		history = min(history, max(*cmp.Or(s.History, &start), timeOf(first).From))
	}
	for _, part := range was {
		if fits(&part, first) {
			continue
		}
		spans := []model.Span{{From: d.firstUnsent(part.Name, ""), To: start}}
		if !d.aliased[part.Name] {
			spans = append(spans, model.Span{From: countsFrom(&part), To: history})
		}
		part.Streams = maps.Clone(part.Streams)
		maps.DeleteFunc(part.Streams, func(metric string, _ client.Stream) bool { return wire.IsReplacement(metric) })
		own := timeOf(&part).Intersect(model.Span{From: d.expired, To: model.Forever})
		for _, span := range model.Union(slices.DeleteFunc(spans, model.Span.Empty), math.MaxInt) {
			if span = span.Intersect(own); !span.Empty() {
				part.Since, part.End = &span.From, &span.To
				parts = append(parts, part)
			}
		}
	}
	return parts
}
