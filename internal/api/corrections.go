package api

import (
	"cmp"
	"context"
	"net/http"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/expr"
	"github.com/lacuna-archive/lacuna/wire"
)

// countedInventory gives expressions the snapshots on which their questions are planned.
type countedInventory struct{ declared expr.Inventory }

func (c countedInventory) Current() *inventory.Snapshot { return c.declared.Current().Counted() }

func (c countedInventory) Refresh(ctx context.Context) (*inventory.Snapshot, error) {
	snapshot, err := c.declared.Refresh(ctx)
	if err != nil {
		return nil, err
	}
	return snapshot.Counted(), nil
}

func (s *server) listCorrections(w http.ResponseWriter, r *http.Request) error {
	v, err := formParameters(w, r)
	if err != nil {
		return err
	}
	if err := wire.CheckParameters(v, "match", "id"); err != nil {
		return err
	}
	snapshot, machines, err := s.matchMachines(r, v.Get("match"))
	if err != nil {
		return err
	}
	id := v.Get("id")
	list := snapshot.ListCorrections(machines, func(c *catalog.Correction) bool {
		if err != nil || id != "" && c.ID() != id {
			return false
		}
		err = memory.Grow(r.Context(), entryBytes)
		return true
	})
	late := snapshot.ListLate(machines, id)
	if err = cmp.Or(err, memory.Grow(r.Context(), int64(len(late))*entryBytes)); err != nil {
		return err
	}
	return writeJSON(w, http.StatusOK, wire.CorrectionList{Inventory: snapshot.Version, Corrections: append(list, late...)})
}

func (s *server) void(w http.ResponseWriter, r *http.Request) error {
	var v wire.Void
	if err := readSmallJSON(w, r, &v); err != nil {
		return err
	}
	if strings.Trim(v.Match, "{}, \t\r\n") == "" {
		return wire.Invalidf(`the void has no "match": name its machines, such as {site="ayr"}`)
	}
	snapshot, machines, err := s.matchMachines(r, v.Match)
	if err != nil {
		return err
	}
	v.ID = cmp.Or(v.ID, wire.NewCorrectionID())
	entries, err := snapshot.PlanVoid(&v, machines)
	if err != nil {
		return err
	}
	return s.correct(w, r, wire.CorrectionList{Inventory: snapshot.Version, Corrections: entries}, v.Preview)
}

func (s *server) reverse(w http.ResponseWriter, r *http.Request) error {
	var reversal wire.Reversal
	if err := readSmallJSON(w, r, &reversal); err != nil {
		return err
	}
	snapshot, err := s.Keeper.Refresh(r.Context())
	if err != nil {
		return err
	}
	entries, err := snapshot.PlanReversal(&reversal)
	if err != nil {
		return err
	}
	return s.correct(w, r, wire.CorrectionList{Inventory: snapshot.Version, Corrections: entries}, reversal.Preview)
}

// correct makes some entries, unless they are only previewed, and replies with them.
func (s *server) correct(w http.ResponseWriter, r *http.Request, list wire.CorrectionList, preview bool) (err error) {
	if !preview {
		declaration := wire.Correcting(list.Corrections)
		declaration.Seen = list.Inventory
		if list.Inventory, err = s.Keeper.Declare(r.Context(), declaration); err != nil {
			return err
		}
		s.giveReceipt(w)
		first := &list.Corrections[0]
		s.Logger.Info("corrected the past", "kind", first.Kind, "id", first.ID, "reason", first.Reason, "by", callerOf(r).Name())
	}
	return writeJSON(w, http.StatusOK, list)
}
