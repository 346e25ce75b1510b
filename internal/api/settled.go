package api

import (
	"net/http"
	"net/url"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/wire"
)

// questionParameters is formParameters with a time in place of each "settled". It also returns the question's present.
func (s *server) questionParameters(w http.ResponseWriter, r *http.Request) (url.Values, time.Time, error) {
	v, err := formParameters(w, r)
	now := s.Keeper.Now()
	if err != nil {
		return nil, now, err
	}
	return v, now, wire.ResolveSettled(v, func() (int64, error) { return s.settled(r, v, now.UnixMilli()) })
}

func (s *server) tellSettled(w http.ResponseWriter, r *http.Request) error {
	v, err := formParameters(w, r)
	if err == nil {
		err = wire.CheckParameters(v, "metric", "match", "expr")
	}
	if err != nil {
		return err
	}
	if (v.Get("expr") == "") == (v.Get("metric") == "") || v.Get("expr") != "" && v.Get("match") != "" {
		return wire.Invalidf(`give either a metric and perhaps a match, as in metric=load&match={site="ayr"}, or an expr`)
	}
	settled, err := s.settled(r, v, s.Keeper.Now().UnixMilli())
	if err != nil {
		return err
	}
	w.Header().Set("Cache-Control", "no-store")
	return writeJSON(w, http.StatusOK, wire.Settled{Settled: settled})
}

// settled returns the time before which all readings of a selection were due. An expression's range includes
// its end, so for that it is the instant before.
func (s *server) settled(r *http.Request, v url.Values, now int64) (int64, error) {
	ctx := r.Context()
	if v.Get("expr") == "" {
		held := s.Account.Open(ctx, asker(r))
		defer held.Release()
		matchers, err := s.Queries.ParseMatchers(ctx, asker(r), v.Get("match"), held)
		if err != nil {
			return 0, err
		}
		return s.Queries.Settled(ctx, asker(r), query.Named(v.Get("metric")), matchers, now)
	}
	parsed, err := expr.Parse(ctx, v.Get("expr"))
	if err != nil {
		return 0, err
	}
	earliest := now
	for _, matchers := range parser.ExtractSelectors(parsed) {
		selector := expr.NewSelector(matchers)
		settled, err := s.Queries.Settled(ctx, asker(r), selector.Names, selector.Machines, now)
		if err != nil {
			return 0, err
		}
		earliest = min(earliest, settled)
	}
	return earliest - 1, nil
}
