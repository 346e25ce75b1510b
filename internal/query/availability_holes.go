package query

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query/render"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file has the two parts of an availability report that need holes listed.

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

// findSilent returns the sources of which nothing is known from a time on, and adds them to their groups.
func (a *availability) findSilent(ctx context.Context, cutoff int64) ([]wire.SilentSource, error) {
	// Holes are listed whole, so one instant shows where a tail begins, and whether it ends.
	at := max(cutoff, a.plan.snapshot.Horizon, 0)
	answer, err := a.answerOn(ctx, a.holesRequest(a.Match, model.Span{From: at, To: at + 1}), a.plan)
	if err != nil {
		return nil, err
	}
	silent := []wire.SilentSource{}
	for _, r := range answer.Sources {
		i := slices.IndexFunc(r.Tails, func(t wire.Tail) bool { return t.To == 0 && t.From <= cutoff })
		if i < 0 {
			continue
		}
		s := a.sources[termName{r.Machine, r.Term}]
		narrowing := a.narrowing(s, r.Tails[i].From)
		s.group.silent++
		s.group.narrowing.LowerRises += narrowing.LowerRises
		s.group.narrowing.UpperFalls += narrowing.UpperFalls
		silent = append(silent, wire.SilentSource{
			Machine: r.Machine, Site: s.Machine.Site, Labels: render.Labels(a.By, s.Machine),
			Since: r.Tails[i].From, Narrowing: narrowing,
		})
	}
	return silent, nil
}

// narrowing returns what ending a source where it fell silent would do. Once its last hold has run out, it may be
// off or anywhere within its limits, and would then be off.
func (a *availability) narrowing(s servedSource, since int64) wire.Narrowing {
	silence := a.timeIn(since+s.Reach(), model.Forever)
	if silence == 0 { // which must not meet an infinite limit
		return wire.Narrowing{}
	}
	share := silence / a.timeIn(s.group.start, model.Forever)
	return wire.Narrowing{LowerRises: wire.Float(share * max(0, -s.Min)), UpperFalls: wire.Float(share * max(0, s.Max))}
}
