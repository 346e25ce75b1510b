package api

import (
	"net/http"

	"github.com/lacuna-archive/lacuna/wire"
)

// tellTime gives a producer a second opinion on its clock, and tells it what has expired.
func (s *server) tellTime(w http.ResponseWriter, r *http.Request) error {
	if err := noParameters(r); err != nil {
		return err
	}
	now, err := s.Keeper.Time()
	if err != nil {
		return err
	}
	times := wire.Times{Now: now, Horizon: max(s.Keeper.Current().Horizon, 0), Archive: s.Keeper.Current().ID}
	return writeJSON(w, http.StatusOK, times)
}
