package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// takeIn has substitutes count. The node finds their time itself, so that a write token can only ever fill holes with it.
func (s *server) takeIn(w http.ResponseWriter, r *http.Request) error {
	var request wire.TakeIn
	if err := readSmallJSON(w, r, &request); err != nil {
		return err
	}
	if !s.Tokens {
		if err := checkOwner(r); err != nil {
			return err
		}
	}
	snapshot, terms, err := s.matchMachines(r, request.Match)
	if err != nil {
		return err
	}
	var from int64
	if caller := callerOf(r); !caller.IsAdmin() {
		from = time.Now().UnixMilli() - snapshot.BackdatingSpan()
		terms = slices.DeleteFunc(terms, func(m *catalog.Machine) bool {
			return !caller.CanWrite(m.Site) || !caller.CanWrite(snapshot.Machine(m.Name).Site) || m.Label(wire.MaybeDouble) != ""
		})
	}
	list := wire.CorrectionList{Inventory: snapshot.Version, Corrections: []wire.Correction{}}
	for _, m := range terms {
		entries, err := snapshot.PlanTakeIn(m, from, func(metric string, in model.Span) (catalog.Stored, error) {
			return s.readStored(r.Context(), asker(r), wire.Selection{Metric: metric, Match: wire.MatchMachines(m.Name), From: in.From, To: in.To})
		})
		if err != nil {
			return err
		}
		list.Corrections = append(list.Corrections, entries...)
	}
	return s.correct(w, r, list, request.Preview || len(list.Corrections) == 0)
}

// readStored returns the holes and the times of the one source that a selection names.
func (s *server) readStored(ctx context.Context, asker string, selection wire.Selection) (stored catalog.Stored, _ error) {
	err := s.Queries.StoredReadings(ctx, asker, selection, func(source *wire.SourceReadings) error {
		if source.Target != "" && source.Target != selection.Metric { // it gives series of that name
			return nil
		}
		for _, gap := range source.Gaps {
			stored.Holes = append(stored.Holes, model.Span{From: gap.From, To: gap.To})
		}
		for _, tail := range source.Tails {
			if span := (model.Span{From: tail.From, To: cmp.Or(tail.To, model.Forever)}); tail.Retracted() {
				stored.Retracted = append(stored.Retracted, span)
			} else {
				stored.Holes = append(stored.Holes, span)
			}
		}
		for _, run := range source.Runs {
			stored.Times = append(stored.Times, run.Times...)
		}
		return nil
	})
	return stored, err
}

func takesIn(d *wire.Declaration) bool {
	return slices.ContainsFunc(d.Machines, func(m wire.Machine) bool {
		return slices.ContainsFunc(m.Corrections, func(c wire.Correction) bool { return c.Kind == wire.TakenIn })
	})
}
