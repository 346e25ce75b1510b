package query

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file has the part of an availability report that is about holes which will stay.

// listedAtOnce is how many machines' holes are held at a time. Their names fit in one match.
const listedAtOnce = 1000

// holesRequest returns the cheapest request that lists every hole of some sources in a span.
func (a *availability) holesRequest(match string, span model.Span) Request {
	return Request{Asker: a.asker, Query: wire.Query{
		Metric: a.Metric, From: span.From, To: span.To, Match: match, Over: "count", Detail: wire.DetailHoles,
	}}
}

// givenUp returns the time before which a source's producer will send nothing more. A producer says that of
// its machine's latest term, and means the earlier ones too.
func (a *availability) givenUp(s servedSource) (before int64) {
	for _, m := range a.plan.snapshot.Terms(s.Machine.Name) {
		if other, ok := m.Source(s.Metric); ok {
			before = max(before, other.GivenUp)
		}
	}
	return before
}

// addGivenUp adds up the time that will stay in holes, given the reports on the sources that have any. Holes are
// listed later than those were made, and only shrink, so this never exceeds the time in holes.
func (a *availability) addGivenUp(ctx context.Context, reports []wire.Report) error {
	var names []string
	for i := range reports {
		s := a.sources[termName{reports[i].Machine, reports[i].Term}]
		s.group.givenUp += a.retractedIn(s, s.Start, s.End)
		if a.givenUp(s) > a.From || s.Losses != nil {
			names = append(names, s.Machine.Name)
		}
	}
	for some := range slices.Chunk(slices.Compact(names), listedAtOnce) {
		answer, err := a.Answer(ctx, a.holesRequest(wire.MatchMachines(some...), a.span()))
		if err != nil {
			return err
		}
		for i := range answer.Sources {
			r := &answer.Sources[i]
			if s, matched := a.sources[termName{r.Machine, r.Term}]; matched {
				s.group.givenUp += a.holesGivenUp(s, r)
			}
		}
	}
	return nil
}

// holesGivenUp returns a source's time in holes that its producer has given up, less what is retracted.
func (a *availability) holesGivenUp(s servedSource, r *wire.Report) (time float64) {
	givenUp := model.Union(append(slices.Clone(s.Lost()), model.Span{To: a.givenUp(s)}), wire.MaxRetracted+1)
	add := func(from, to int64) {
		for _, span := range givenUp {
			if span = span.Intersect(model.Span{From: from, To: to}); !span.Empty() {
				time += a.timeIn(span.From, span.To) - a.retractedIn(s, span.From, span.To)
			}
		}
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
	return time
}

func (a *availability) retractedIn(s servedSource, from, to int64) (time float64) {
	amendments := s.Amendments()
	for _, span := range amendments.RetractedIn(model.Span{From: from, To: to}) {
		time += a.timeIn(max(span.From, from), min(span.To, to))
	}
	return time
}
