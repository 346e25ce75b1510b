package api

import (
	"net/http"

	"github.com/lacuna-archive/lacuna/wire"
)

func (s *server) availability(w http.ResponseWriter, r *http.Request) error {
	v, now, err := s.questionParameters(w, r)
	if err != nil {
		return err
	}
	q, err := wire.ParseAvailabilityQuery(v, now)
	if err != nil {
		return err
	}
	report, err := s.Queries.Availability(r.Context(), asker(r), q)
	if err != nil {
		return err
	}
	return s.writeLargeJSON(w, r, report, 2*len(report.Groups)+len(report.Silent))
}
