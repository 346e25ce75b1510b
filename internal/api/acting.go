package api

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/internal/query/expr/bounds"
	"github.com/lacuna-archive/lacuna/wire"
)

// This file judges answers: by a tolerance, and by whether they end a wait.

// queryAsDocument answers in JSON from the decoded figures, which a calendar, a tolerance and a wait all need.
func (s *server) queryAsDocument(w http.ResponseWriter, r *http.Request, q wire.Query, rest wire.Span) error {
	goal := goal{wait: q.Wait, anyChange: q.Tolerance != ""}
	return s.answer(w, r, goal, func(ctx context.Context) (finding, error) {
		a, err := markedAnswer(q, func(q wire.Query) (*wire.Answer, error) {
			return s.Queries.Answer(ctx, query.Request{Query: q, Asker: asker(r), CouldBePartial: true})
		})
		if err != nil {
			return finding{}, err
		}
		found := finding{partial: len(a.Unavailable) > 0}
		found.send = func(r *http.Request, waited *wire.Waited) error {
			a.Waited, a.Rest = waited, rest
			return s.writeLargeJSON(w, r, a, itemsOf(a))
		}
		if a.GoodEnough != nil && *a.GoodEnough {
			found.reason = wire.WaitedGoodEnough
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

// mostMarkings is how often an answer is marked anew because readings came meanwhile.
const mostMarkings = 3

// markedAnswer answers a query, with the marks for its tolerance. A cell without a value is good enough only if a count shows that it
// will have one. That is another query, so the cell must be the same after it.
func markedAnswer(q wire.Query, ask func(wire.Query) (*wire.Answer, error)) (*wire.Answer, error) {
	a, err := ask(q)
	tolerance, given := toleranceOf(q.Tolerance)
	if err != nil || !given {
		return a, err
	}
	for tries := 1; ; tries++ {
		sure, err := sureOfValue(markCells(a, tolerance), q, ask)
		if err != nil {
			return nil, err
		} else if len(sure) == 0 {
			break
		}
		later, err := ask(q)
		if err != nil {
			return nil, err
		}
		series, isSame := seriesByKey(later), true
		for _, c := range sure {
			c.GoodEnough[c.at] = c.isAsIn(series[c.key])
			isSame = isSame && c.GoodEnough[c.at]
		}
		if isSame || tries == mostMarkings {
			break
		}
		a = later
	}
	a.GoodEnough = new(len(a.Unavailable) == 0 && !slices.ContainsFunc(a.Series, func(s wire.Series) bool { return slices.Contains(s.GoodEnough, false) }))
	return a, nil
}

// cell is one of a series, which has a key in [seriesByKey].
type cell struct {
	*wire.Series
	key string
	at  int
}

func (c cell) isAsIn(s *wire.Series) bool {
	return s != nil && s.Stored[c.at] == c.Stored[c.at] && s.Missing[c.at] == c.Missing[c.at] && s.InTail[c.at] == c.InTail[c.at]
}

func keyOf(s *wire.Series) string { return fmt.Sprintf("%t%q", s.Unseen, s.Labels) }

func seriesByKey(a *wire.Answer) map[string]*wire.Series {
	series := map[string]*wire.Series{}
	for i := range a.Series {
		series[keyOf(&a.Series[i])] = &a.Series[i]
	}
	return series
}

// markCells marks those that are within a tolerance, unless their series may lack sources. It returns the ones that
// it has left out because they may turn out to have no value.
func markCells(a *wire.Answer, tolerance wire.Tolerance) (empty []cell) {
	isTotal := a.Over == "" && (a.Across == "sum" || a.Across == "count") // whose level is 0 while nothing is there
	for i := range a.Series {
		s := &a.Series[i]
		whole, key := !a.MayLack(s), keyOf(s)
		s.GoodEnough = make([]bool, len(s.Lower))
		for j := range s.GoodEnough {
			s.GoodEnough[j] = whole && tolerance.Allows(s.Lower[j], s.Upper[j])
			if s.GoodEnough[j] && s.Missing[j] > 0 && math.IsNaN(s.Observed[j]) && !isTotal {
				s.GoodEnough[j], empty = false, append(empty, cell{s, key, j})
			}
		}
	}
	return empty
}

// sureOfValue returns those of some cells to which at least one reading or source must give a value.
func sureOfValue(cells []cell, q wire.Query, ask func(wire.Query) (*wire.Answer, error)) ([]cell, error) {
	if len(cells) == 0 {
		return nil, nil
	}
	if q.Detail = wire.DetailSummary; q.Over != "" {
		q.Over, q.Across = "count", "sum"
	} else {
		q.Across, q.Then = "count", "max"
	}
	a, err := ask(q)
	if err != nil {
		return nil, err
	}
	counts := seriesByKey(a)
	return slices.DeleteFunc(cells, func(c cell) bool { return counts[c.key] == nil || !(counts[c.key].Lower[c.at] > 0) }), nil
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
