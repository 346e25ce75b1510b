package api

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file judges answers: by a tolerance, and by whether they end a wait.

// queryAsDocument answers in JSON from the decoded figures, which a calendar, a tolerance and a wait all need.
func (s *server) queryAsDocument(w http.ResponseWriter, r *http.Request, q wire.Query) error {
	goal := goal{wait: q.Wait, anyChange: q.Tolerance != ""}
	return s.answer(w, r, goal, func(ctx context.Context) (finding, error) {
		a, err := s.Queries.Answer(ctx, query.Request{Query: q, Asker: asker(r), CouldBePartial: true})
		if err != nil {
			return finding{}, err
		}
		found := finding{partial: len(a.Unavailable) > 0}
		found.send = func(r *http.Request, waited *wire.Waited) error {
			a.Waited = waited
			return s.writeLargeJSON(w, r, a, itemsOf(a))
		}
		if tolerance, given := toleranceOf(q.Tolerance); given {
			count := sync.OnceValues(func() (leastCounts, error) { return s.leastCountsOf(ctx, asker(r), q) })
			if err := markAnswer(a, tolerance, count); err != nil {
				return finding{}, err
			}
			if *a.GoodEnough {
				found.reason = wire.WaitedGoodEnough
			}
		}
		if a.Complete {
			found.reason = wire.WaitedComplete
		}
		return found, nil
	})
}

func itemsOf(a *wire.Answer) (items int) {
	for _, series := range a.Series {
		items += 1 + len(series.Stored)
	}
	for _, report := range a.Sources {
		items += 1 + len(report.Gaps) + len(report.Tails)
	}
	return items
}

// toleranceOf takes a parameter that has been checked.
func toleranceOf(text string) (_ wire.Tolerance, given bool) {
	if text == "" {
		return wire.Tolerance{}, false
	}
	tolerance, err := wire.ParseTolerance(text)
	return tolerance, err == nil
}

// leastCounts has, for each cell, the fewest readings or sources that can give it a value. Its keys are from [keyOf].
type leastCounts map[string]wire.Floats

func keyOf(s *wire.Series) string { return fmt.Sprintf("%t%q", s.Unseen, s.Labels) }

func (s *server) leastCountsOf(ctx context.Context, asker string, q wire.Query) (leastCounts, error) {
	if q.Detail = wire.DetailSummary; q.Over != "" {
		q.Over, q.Across = "count", "sum"
	} else {
		q.Across, q.Then = "count", "max"
	}
	a, err := s.Queries.Answer(ctx, query.Request{Query: q, Asker: asker, CouldBePartial: true})
	if err != nil {
		return nil, err
	}
	counts := leastCounts{}
	for i := range a.Series {
		counts[keyOf(&a.Series[i])] = a.Series[i].Lower
	}
	return counts, nil
}

// markAnswer marks the cells that are good enough, and the answer if all are. None is of a series that may lack sources,
// or may turn out to have no value.
func markAnswer(a *wire.Answer, tolerance wire.Tolerance, count func() (leastCounts, error)) error {
	all := len(a.Unavailable) == 0
	isTotal := a.Over == "" && (a.Across == "sum" || a.Across == "count") // whose level is 0 while nothing is there
	for i := range a.Series {
		s := &a.Series[i]
		whole, key := !a.MayLack(s), keyOf(s)
		s.GoodEnough = make([]bool, len(s.Lower))
		for j := range s.GoodEnough {
			s.GoodEnough[j] = whole && tolerance.Allows(s.Lower[j], s.Upper[j])
			if s.GoodEnough[j] && s.Missing[j] > 0 && math.IsNaN(s.Observed[j]) && !isTotal {
				counts, err := count()
				if err != nil {
					return err
				}
				s.GoodEnough[j] = counts[key] != nil && counts[key][j] > 0
			}
		}
		all = all && !slices.Contains(s.GoodEnough, false)
	}
	a.GoodEnough = &all
	return nil
}

func goodEnough(p bounds.Point, tolerance wire.Tolerance) bool {
	outer := p.Outer()
	return p.Settled() || p.Presence == bounds.Certain && !p.MayBeNaN && tolerance.Allows(outer.Lower, outer.Upper)
}

func allGoodEnough(result *expr.Result, tolerance wire.Tolerance) bool {
	return result.Decided() && !slices.ContainsFunc(result.Series, func(s expr.Series) bool {
		return slices.ContainsFunc(s.Points, func(p bounds.Point) bool { return !goodEnough(p, tolerance) })
	})
}

// reasonFor returns why the result of an expression ends a wait, if it does.
func reasonFor(x wire.Expression, chooses bool, result *expr.Result) string {
	switch tolerance, given := toleranceOf(x.Tolerance); {
	case result.Exact():
		return wire.WaitedExact
	case given && allGoodEnough(result, tolerance):
		return wire.WaitedGoodEnough
	case !given && chooses && result.Decided():
		return wire.WaitedDecided
	}
	return ""
}
