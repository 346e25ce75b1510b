package movein

import (
	"context"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/cadence"
	"github.com/lacuna-archive/lacuna/internal/feed/listings"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/model/scrape"
	"github.com/lacuna-archive/lacuna/wire"
)

// A listed target was declared by what was known and selected then. So each scrape is cut to the target that it goes into: it keeps
// the metrics of its profile, and is stored only if those series all have its labels.

// owns tells whether an outlet has all that a source may give.
func (j *job) owns(o *outlet, h *home) bool {
	if o.life == nil || h.Target == nil {
		return o.life == nil && h.Target == nil
	}
	return j.describes(h, o.life.Labels) && len(listings.RulesBeyond(h.Target.Profile, o.stream.Target.Profile)) == 0
}

// eventsFor returns what some views have of an outlet, as scrapes of a target.
func (j *job) eventsFor(o *outlet, views []*view, t *client.Target) (events []event) {
	for _, v := range views {
		switch {
		case v.Identity != o.life.Identity:
		case o.report != "":
			events = append(events, j.reported(v, o.report, t)...)
		default:
			events = append(events, j.scrapes(v, t)...)
		}
	}
	return events
}

// under returns the name that a series of a view has under a target, and whether it fits that.
func (j *job) under(t *client.Target, v *view, m *member, stored scrape.Series) (_ scrape.Series, fits bool) {
	fixed := wire.WithOwnLabels(t.Labels)
	for name, value := range fixed {
		if j.overrides(m.Series, name, value) {
			return stored, false
		}
	}
	if len(fixed) == len(v.Labels) {
		return stored, true
	}
	return withoutLabels(stored, fixed), true
}

func withoutLabels(series scrape.Series, fixed map[string]string) scrape.Series {
	var open []scrape.Label
	for name, value := range series.Labels() {
		if fixed[name] != value {
			open = append(open, scrape.Label{Name: name, Value: value})
		}
	}
	series, _ = scrape.NewSeries(series.Metric(), open...) // it was valid with more
	return series
}

// holesOf returns a source's report on those that touch a span.
func (j *job) holesOf(ctx context.Context, h *home, span model.Span) (client.Report, error) {
	if span = span.Intersect(model.Span{From: max(j.horizon, j.horizons[h.name]), To: j.now}); span.Empty() {
		return client.Report{}, nil
	}
	answer, err := j.archive.Query(ctx, client.Query{
		Metric: h.name, Match: client.MatchMachines(h.machine), From: span.From, To: span.To, Over: "count", Detail: client.DetailHoles, Partial: true,
	})
	for i := 0; err == nil && i < len(answer.Sources); i++ {
		if max(answer.Sources[i].Term, 1) == h.term {
			return answer.Sources[i], nil
		}
	}
	return client.Report{}, err
}

// mayMisfit tells whether a source of an outlet has a label that some series of its job override.
func (j *job) mayMisfit(o *outlet, h *home) bool {
	for name := range h.Target.Labels {
		if j.overridden[jobLabel{o.life.of.job, "", name}] {
			return j.describes(h, o.life.Labels)
		}
	}
	return false
}

// firstUnfit returns the time of an outlet's first scrape in a span that lacks a label of a source, or else zero.
func (j *job) firstUnfit(ctx context.Context, o *outlet, h *home, span model.Span) (first int64, _ error) {
	span = span.Intersect(model.Span{From: o.life.first, To: min(o.life.last+1, o.life.until)})
	err := j.viewAll(ctx, o.life.of, span, func(views []*view) bool {
		for _, e := range j.eventsFor(o, views, h.Target) {
			if e.isUnfit {
				first = least(first, e.time)
			}
		}
		return first == 0
	})
	return first, err
}

// mayReachBack tells whether a source could take all of an outlet's scrapes from some time up to its beginning.
func (j *job) mayReachBack(ctx context.Context, o *outlet, h *home, from int64) (bool, error) {
	if owns := j.owns(o, h); !owns || o.life == nil || !j.mayMisfit(o, h) {
		return owns, nil
	}
	unfit, err := j.firstUnfit(ctx, o, h, model.Span{From: from, To: h.span.From})
	return unfit == 0, err
}

// like returns what declares a listed target, which may be nil, in another term.
func like(t *client.Target) *client.Target {
	if t == nil {
		return nil
	}
	return &client.Target{Labels: t.Labels, Profile: t.Profile}
}

// outgrown returns from when the targets of a machine's latest term no longer take whole scrapes, by name. It looks only after their
// last facts, and only if a copy has written those.
func (j *job) outgrown(ctx context.Context, m *machine) (map[string]int64, error) {
	times := map[string]int64{}
	for _, o := range m.outlets {
		kin, _ := j.kin(o, m.listed[len(m.listed)-1:]) // the plan reports that
		for _, h := range kin {
			if h.End != nil || !j.owns(o, h) || o.stream.Target.SelectsAs(h.Target) {
				continue
			}
			last := min(h.span.To, j.now)
			holes, err := j.holesOf(ctx, h, model.Span{From: last - int64(h.Period), To: last})
			if err != nil {
				return nil, err
			}
			for _, tail := range holes.Tails {
				var first int64
				switch rest := (model.Span{From: tail.From, To: j.To}); {
				case tail.Retracted() || !h.hasClaimed(tail):
				case len(listings.RulesBeyond(o.stream.Target.Profile, h.Target.Profile)) > 0:
					if first, err = j.firstRan(ctx, o, rest); first == 0 && cadence.Silent(rest.Length(), j.interval) {
						first = tail.From // or each copy would make one more addition for the silence
					}
				default:
					first, err = j.firstUnfit(ctx, o, h, rest)
				}
				if err != nil {
					return nil, err
				} else if first != 0 {
					times[h.name] = least(times[h.name], first)
				}
			}
		}
	}
	return times, nil
}
