package api

import (
	"net/http"

	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// withOwnLabels returns a selection's match, in which the matchers that evidently mean a series' own site or machine name the exported label.
func (s *server) withOwnLabels(r *http.Request, q wire.Selection) (string, error) {
	if q.Match == "" || !s.hasSeries(r, q.Metric) {
		return q.Match, nil
	}
	held := s.Account.Open(r.Context(), asker(r))
	defer held.Release()
	matchers, err := s.Queries.ParseMatchers(r.Context(), asker(r), q.Match, held)
	if err != nil {
		return "", err
	}
	overruled, err := s.Queries.OverruledMatchers(r.Context(), query.SeriesChoice{
		Asker: asker(r), Names: query.Named(q.Metric), Matchers: matchers, Span: model.Span{From: q.From, To: q.To},
	})
	if len(overruled) == 0 {
		return q.Match, err
	}
	for _, i := range overruled {
		matchers[i] = matchers[i].OnExported()
	}
	return matchers.String(), nil
}
