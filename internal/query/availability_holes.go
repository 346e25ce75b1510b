package query

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file has the part of an availability report that is about holes which will stay.

// listedAtOnce is how many machines' holes are held at a time. Their names fit in one match.
const listedAtOnce = 1000

// holesRequest returns the cheapest request that lists every hole of some sources in a span.
func (a *availability) holesRequest(match string, span model.Span) Request {
	return Request{Asker: a.asker, Scrapes: true, Query: wire.Query{
		Metric: a.Metric, From: span.From, To: span.To, Match: match, Over: "count", Detail: wire.DetailHoles,
	}}
}

// holesOf lists the holes of some declared machines. Machines that may be undeclared, at any site, cannot change those.
func (a *availability) holesOf(ctx context.Context, metric string, machines []string, span model.Span) (*wire.Answer, error) {
	request := a.holesRequest(wire.MatchMachines(machines...), span)
	request.Metric = metric
	return a.Answer(tolerating(ctx, copyDoubt), request)
}

// addGivenUp adds up the time that will stay in holes, given the reports on the sources that have any. Holes are
// listed later than those were made, and only shrink, so this never exceeds the time in holes.
func (a *availability) addGivenUp(ctx context.Context, reports []wire.Report) error {
	var names []string
	for i := range reports {
		s := a.sources[nameIn(&reports[i])]
		losses := view.LossesOf(a.plan.snapshot, s.Source)
		s.group.givenUp += float64(losses.Retracted(a.span()))
		if s.group.doubtsPauses || losses.MayBeGivenUp(a.span()) {
			names = append(names, s.Machine.Name)
		}
	}
	for some := range slices.Chunk(slices.Compact(names), listedAtOnce) {
		answer, err := a.holesOf(ctx, a.Metric, some, a.span())
		if err != nil {
			return err
		}
		for i := range answer.Sources {
			r := &answer.Sources[i]
			if s, matched := a.sources[nameIn(r)]; matched {
				a.addHoles(s, r)
			}
		}
	}
	return nil
}

// addHoles adds a source's time in listed holes to its group, and what its producer has given up of that and not retracted.
func (a *availability) addHoles(s servedSource, r *wire.Report) {
	losses := view.LossesOf(a.plan.snapshot, s.Source)
	add := func(from, to int64) {
		s.group.listed += a.timeIn(from, min(to, s.End))
		s.group.givenUp += float64(losses.GivenUp(a.span().Intersect(model.Span{From: from, To: to})))
	}
	for _, gap := range r.Gaps {
		add(gap.From, gap.To)
	}
	for _, tail := range r.Tails {
		if tail.To == 0 {
			tail.To = model.Forever
		}
		add(tail.From, tail.To)
	}
}
