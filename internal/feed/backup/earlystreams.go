package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A stream may resume ahead of its planned term, and the term before ends it there. If a restore leaves the planned term out,
// no source has the time in between, which would pass for a pause. So that time gets a target without scrapes, which is a tail.

// coverEarlyStreams declares such a target for each stream that has resumed ahead of a term which is left out.
func (r *restorer) coverEarlyStreams(ctx context.Context, planned client.Machine, home string) error {
	if _, later := r.hasLaterState(); later { // it knows what became of the plan
		return nil
	}
	for _, metric := range slices.Sorted(maps.Keys(planned.Streams)) {
		s := planned.Streams[metric]
		l, _ := lifeOf(&planned, s)
		term := r.target.machines[home].at(l.begin)
		if s.Since == nil || term == nil || s.Target != nil && s.Target.Aside {
			continue
		}
		span := model.Span{From: l.begin, To: min(l.end, *planned.Since, *cmp.Or(term.End, planned.Since))}
		if has, lives := lifeOf(term, term.Streams[metric]); lives && has.begin <= span.From && (has.target == nil || has.target.SelectsAs(l.target)) {
			span.From = max(span.From, has.end)
		}
		if span.Empty() {
			continue
		}
		name, tail := tailFor(metric, s, term, span)
		err := r.step(ctx, wire.Restore{}, client.Machine{Name: home, Term: term.Term, Streams: map[string]client.Stream{name: tail}})
		if disagrees(err) {
			r.refused.note(fmt.Errorf("the hole of %s on %s from %s: %w", metric, home, spellTime(span.From), err))
		} else if err != nil {
			return err
		}
	}
	return nil
}

// tailFor returns a target of some term that stands for a stream in a span, and its name.
func tailFor(metric string, s client.Stream, term *client.Machine, span model.Span) (name string, tail client.Stream) {
	tail = client.Stream{Period: s.Period, Hold: s.Period, Start: &span.From, End: &span.To, GivenUp: &span.To}
	if s.Target == nil {
		name = wire.TargetPrefix + metric
		tail.Target = &client.Target{Profile: []client.Rule{{Metric: metric, Min: (*float64)(s.Min), Max: (*float64)(s.Max)}}}
	} else {
		name, tail.Target = metric, &client.Target{Labels: s.Target.Labels, Profile: s.Target.Profile}
	}
	for _, other := range slices.Sorted(maps.Keys(term.Streams)) {
		if l, _ := lifeOf(term, term.Streams[other]); l.target == nil && l.begin < span.To && span.From < l.end && listings.Answers(tail.Target, other) {
			tail.Target.LeftOut = append(tail.Target.LeftOut, other)
		}
	}
	return name + "/left-out@" + time.UnixMilli(span.From).UTC().Format("2006-01-02T150405"), tail
}
