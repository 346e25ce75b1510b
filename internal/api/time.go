package api

import (
	"net/http"
	"strconv"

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
	if shown, site, told := wire.ParseClock(r.Header.Get(wire.ClockHeader)); told && callerOf(r).CanWrite(site) {
		s.Keeper.NoteSiteTime(site, shown)
	}
	current := s.Keeper.Current()
	times := wire.Times{Now: now, Horizon: max(current.Horizon, 0), Archive: current.ID, Features: int(current.Features)}
	times.Horizons, times.Backdating = current.Horizons(), wire.Duration(current.BackdatingSpan())
	times.Witnessed = s.Keeper.IsTimeWitnessed()
	return writeJSON(w, http.StatusOK, times)
}

// giveTime lets a producer notice with its next write that its clock has stood still.
func (s *server) giveTime(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get(wire.ClockHeader) != "" {
		now, _ := s.Keeper.Present()
		w.Header().Set(wire.ClockHeader, strconv.FormatInt(now, 10))
	}
}
