package api

import (
	"cmp"
	"net/http"

	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

func (s *server) setRetention(w http.ResponseWriter, r *http.Request) error {
	var change wire.RetentionChange
	if err := readSmallJSON(w, r, &change); err != nil {
		return err
	}
	retention, err := placement.ParseRetention(change.Retention)
	if err != nil {
		return wire.Invalidf("%v", err)
	}
	name, err := change.Stream()
	switch {
	case err != nil:
		return wire.Invalidf("%v", err)
	case name == "":
		err = s.Keeper.SetRetention(r.Context(), retention, change.Confirm)
	default:
		err = s.Keeper.SetRetentionOf(r.Context(), name, retention, change.Confirm)
	}
	if err != nil {
		return err
	}
	s.Logger.Info("set the retention", "retention", change.Retention, "of", cmp.Or(name, "the cluster"), "by", callerOf(r).Name())
	return writeJSON(w, http.StatusOK, struct{}{})
}

func (s *server) setBackdating(w http.ResponseWriter, r *http.Request) error {
	var change wire.Backdating
	if err := readSmallJSON(w, r, &change); err != nil {
		return err
	}
	if change.Span == nil {
		return wire.Invalidf(`give the "span", such as "7d", or "0s" to leave backdating to administrators`)
	}
	if err := s.Keeper.SetBackdating(r.Context(), int64(*change.Span)); err != nil {
		return err
	}
	s.Logger.Info("set the span for backdating", "span", *change.Span, "by", callerOf(r).Name())
	return writeJSON(w, http.StatusOK, struct{}{})
}

func (s *server) confirmClock(w http.ResponseWriter, r *http.Request) error {
	var confirmation wire.ClockConfirmation
	if err := readSmallJSON(w, r, &confirmation); err != nil {
		return err
	}
	if confirmation.Now <= 0 || confirmation.Now > model.MaxTime {
		return wire.Invalidf(`"now" must be the true time, in Unix milliseconds`)
	}
	if err := s.Keeper.ConfirmClock(r.Context(), confirmation.Now); err != nil {
		return err
	}
	s.Logger.Info("confirmed the clocks", "by", callerOf(r).Name())
	return writeJSON(w, http.StatusOK, struct{}{})
}

func (s *server) endUpgrade(w http.ResponseWriter, r *http.Request) error {
	var upgrade wire.Upgrade
	if err := readSmallJSON(w, r, &upgrade); err != nil {
		return err
	}
	if upgrade.Pauses != wire.TrustPauses && upgrade.Pauses != wire.DoubtPauses {
		return wire.Invalidf(`"pauses" must be %q or %q`, wire.TrustPauses, wire.DoubtPauses)
	}
	if err := s.Keeper.EndUpgrade(r.Context(), upgrade.Pauses); err != nil {
		return err
	}
	s.Logger.Info("ended the upgrade", "pauses", upgrade.Pauses, "by", callerOf(r).Name())
	return writeJSON(w, http.StatusOK, struct{}{})
}

func (s *server) resetMachine(w http.ResponseWriter, r *http.Request) error {
	var reset wire.MachineReset
	if err := readSmallJSON(w, r, &reset); err != nil {
		return err
	}
	if reset.KeepPast != nil && !*reset.KeepPast {
		return wire.Invalidf(`a reset always keeps the past; leave "keep_past" out, or make it true`)
	}
	if err := s.Keeper.ResetMachine(r.Context(), reset.Name); err != nil {
		return err
	}
	s.Logger.Info("reset a machine", "machine", reset.Name, "by", callerOf(r).Name())
	return writeJSON(w, http.StatusOK, struct{}{})
}
