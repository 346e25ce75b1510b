package api

import (
	"net/http"

	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/wire"
)

func (s *server) queryByCalendar(w http.ResponseWriter, r *http.Request, q wire.Query) error {
	answer, err := s.Queries.Answer(r.Context(), query.Request{Query: q, Asker: asker(r)})
	if err != nil {
		return err
	}
	items := len(answer.Series) * len(answer.Edges)
	for _, report := range answer.Sources {
		items += 1 + len(report.Gaps) + len(report.Tails)
	}
	return s.writeLargeJSON(w, r, answer, items)
}
