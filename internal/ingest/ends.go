package ingest

import (
	"context"
	"errors"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// CheckEnds returns, for each End fact, a *model.Conflict if a saved fact lies
// beyond it. It saves nothing. The snapshot must know the facts' machines.
func (s *Service) CheckEnds(ctx context.Context, snapshot *inventory.Snapshot, ends []model.Fact) ([]error, error) {
	return s.ends(ctx, opCheck, snapshot, ends)
}

// SaveEnds is CheckEnds, but saves each fact that is in no conflict.
func (s *Service) SaveEnds(ctx context.Context, snapshot *inventory.Snapshot, ends []model.Fact) ([]error, error) {
	return s.ends(ctx, opSave, snapshot, ends)
}

func (s *Service) ends(ctx context.Context, op operation, snapshot *inventory.Snapshot, ends []model.Fact) ([]error, error) {
	shardOf := func(i int) int { return snapshot.MachineByID(ends[i].Source.Machine()).Shard }
	split := newSplitter(len(snapshot.Shards), len(ends), shardOf)
	for i := range ends {
		split.add(shardOf(i), i, &ends[i])
	}
	writes := split.writes
	if err := s.dispatch(ctx, op, s.live, func() *inventory.Snapshot { return snapshot }, writes); err != nil {
		return nil, err
	}
	verdicts := make([]error, len(ends))
	for _, p := range writes {
		for i, verdict := range p.verdicts {
			verdicts[p.index[i]] = verdict
		}
	}
	return verdicts, nil
}

// checkEnds compares End facts with this replica's timelines, after a barrier.
func checkEnds(ctx context.Context, r Replica, writes []replica.ShardFacts) []outcome {
	shards := make([]int, len(writes))
	for i, p := range writes {
		shards[i] = p.Shard
	}
	outcomes := make([]outcome, len(writes))
	for i, view := range r.Barrier(ctx, shards) {
		verdicts := make([]error, len(writes[i].Facts))
		for j := range verdicts {
			verdicts[j] = checkEnd(&view, &writes[i].Facts[j])
		}
		outcomes[i] = judge(shards[i], verdicts)
	}
	return outcomes
}

func checkEnd(view *replica.View, end *model.Fact) error {
	if view.Err != nil {
		return view.Err
	}
	// Any timeline has the last hole, which is all that counts here. The span is one that never expires, since the end itself may have.
	reader, err := view.Read([]model.SourceID{end.Source}, model.Span{From: model.MaxTime - 1, To: model.MaxTime})
	if err != nil {
		return err
	}
	defer reader.Close()
	_, err = reader.Timeline(0).Check(end, nil)
	return err
}

// How long a write waits for a retirement to be decided, and how often it tries meanwhile.
const (
	retirementPatience = dispatchTimeout // long enough for a new leader of the inventory to decide
	retirementPoll     = 20 * time.Millisecond
)

// metAnEnd reports whether an End fact that the inventory did not show stopped one of the facts.
// That is no verdict: either the inventory follows, or the End is lifted.
func (b *resolvedWrite) metAnEnd() bool {
	for _, p := range b.writes {
		for _, verdict := range p.verdicts {
			if c, ok := errors.AsType[*model.Conflict](verdict); ok && c.Reason == model.ReasonEnded {
				return true
			}
		}
	}
	return false
}

// awaitOutcome returns when a write that met an end, or is held back, should be tried again.
func (s *Service) awaitOutcome(ctx context.Context, began time.Time) error {
	if time.Since(began) > retirementPatience {
		return wire.Unavailablef("a machine in the request is being declared, retired or reset, and the outcome is not yet known: send the request again")
	}
	if sleep.For(ctx, retirementPoll) != nil {
		return ctx.Err()
	}
	_, err := s.inventory.Refresh(ctx)
	return err
}
