package query

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// AsStored returns a context whose questions pay no heed to voids. It is not for expressions.
func AsStored(ctx context.Context) context.Context {
	return withOptions(ctx, func(o *options) { o.asStored = true })
}

// touching returns the corrections that touch a selection, for each machine that the asker may see. Late descriptions
// come last, in one entry.
func (e *Service) touching(
	ctx context.Context, asker string, s wire.Selection, matchers catalog.Matchers, snapshot *inventory.Snapshot,
) (found []wire.Correction, _ error) {
	if snapshot.Features < placement.ToldFeatures || optionsOf(ctx).asStored {
		return nil, nil
	}
	visible, err := limitToSites(ctx, matchers)
	if err != nil {
		return nil, err
	}
	names := namesOf(ctx, s.Metric)
	find := func() error {
		span := model.Span{From: s.From, To: s.To}
		found = snapshot.Touching(names, visible, span)
		late, _ := snapshot.LateAmong(names, visible, span)
		late = snapshot.WithRefused(late, s.Metric, visible, span)
		if late.Machines > 0 {
			found = append(found, late)
		}
		return nil
	}
	if visible.Costly() || names.Costly() {
		err = e.Run(ctx, sched.Single(asker, time.Duration(snapshot.MostMatched(visible))*matchCost, find))
	} else {
		err = find()
	}
	return found, err
}

// checkAllVoided names the void, if one has left a selection without any source.
func (e *Service) checkAllVoided(
	ctx context.Context, asker string, s wire.Selection, matchers catalog.Matchers, snapshot *inventory.Snapshot,
) error {
	s.From, s.To = 0, wire.MaxTime
	found, err := e.touching(ctx, asker, s, matchers, snapshot)
	found = slices.DeleteFunc(found, func(c wire.Correction) bool { return c.Kind != wire.Voided })
	if err != nil || len(found) == 0 {
		return err
	}
	noteCorrections(ctx, found)
	return wire.Errorf(http.StatusNotFound, wire.CodeNoMatch, "every source that matches is voided, as by %v", nameOnce(found)[0])
}

// nameOnce joins the entries of each correction, as answers name them: the voids first, then the latest, and last all late
// descriptions in one.
func nameOnce(entries []wire.Correction) []wire.Correction {
	if len(entries) == 0 {
		return nil
	}
	byID, seen := map[string]wire.Correction{}, map[[2]string]bool{}
	var late wire.Correction
	for _, c := range entries {
		if c.Kind == wire.Late {
			late = wire.JoinLate(late, c)
			continue
		}
		all, known := byID[c.ID]
		if !known {
			all = c
			all.Token = ""
		}
		if key := [2]string{c.ID, c.Machine}; !seen[key] {
			all.Machines, seen[key] = all.Machines+1, true
		}
		all.Machine, all.From, all.To, all.Made = min(all.Machine, c.Machine), min(all.From, c.From), max(all.To, c.To), max(all.Made, c.Made)
		byID[c.ID] = all
	}
	rank := map[wire.CorrectionKind]int{wire.Voided: -1}
	named := slices.SortedFunc(maps.Values(byID), func(a, b wire.Correction) int {
		return cmp.Or(rank[a.Kind]-rank[b.Kind], cmp.Compare(b.Made, a.Made), cmp.Compare(a.ID, b.ID))
	})
	if late.Kind == "" {
		return named[:min(len(named), wire.MaxNamedCorrections)]
	}
	return append(named[:min(len(named), wire.MaxNamedCorrections-1)], late)
}
