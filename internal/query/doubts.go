package query

import (
	"context"
	"errors"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/view"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// A scan reads facts that are newer than its plan. If some time came into doubt in between, a fact without a hold may
// have been saved there since. Such a declaration is spread before the fact is saved, so a second barrier meets it.

var errDoubtedMeanwhile = wire.Unavailablef("pauses that the question has read have come into doubt meanwhile; try again")

// checkDoubts returns the head of a reply that sends the plan back, if a scan has trusted pauses that are now in doubt.
func (e *Service) checkDoubts(ctx context.Context, from string, r *request, selected []catalog.Selected, span model.Span) (*replyHead, error) {
	again := *r
	again.Final, again.Shards = false, nil
	for _, s := range selected {
		again.Shards = append(again.Shards, s.Slice.Shard)
	}
	slices.Sort(again.Shards)
	again.Shards = slices.Compact(again.Shards)
	_, v, err := admit(ctx, e, from, &again)
	latest := e.Inventory.Current()
	outdated := func(s catalog.Selected) bool { return view.DoubtedSince(latest, s.Sources, span) }
	switch {
	case err != nil:
		return nil, err
	case len(v.failed) > 0:
		return nil, errors.New(v.cause)
	case !v.stale || !slices.ContainsFunc(selected, outdated):
		return nil, nil
	case r.Final:
		return nil, errDoubtedMeanwhile
	}
	return &v, nil
}
