package keeper

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// SearchFunc returns the slots from the first to the last reading of some sources of one machine. It
// sees every fact that was acknowledged on an inventory before the snapshot.
type SearchFunc func(context.Context, *inventory.Snapshot, []catalog.Search) (map[model.SourceID]model.Span, error)

// refit has the leader apply a [catalog.Refit]. Any node can try one.
func (k *Keeper) refit(ctx context.Context, d *wire.Declaration) (uint64, error) {
	s, err := k.Refresh(ctx)
	if err != nil {
		return 0, err
	}
	if d.Restore.Try {
		_, err := planRefit(ctx, k.cfg.Search, s, d, k.now())
		return s.Version, err
	}
	if _, err := s.Refit(d); err != nil {
		return 0, err
	}
	out, err := k.request(ctx, request{Refit: d})
	return out.Version, err
}

func (l *leader) refit(r request) (*inventory.Snapshot, error) {
	return l.withWritesHeld(r.Refit.Machines[0].Name, func(s *inventory.Snapshot) (*inventory.Change, error) {
		now := l.now()
		if err := r.By.check(s, now); err != nil {
			return nil, err
		}
		change, err := planRefit(l.lasting, l.cfg.Search, s, r.Refit, now)
		return s.With(change), err
	})
}

func planRefit(ctx context.Context, search SearchFunc, s *inventory.Snapshot, d *wire.Declaration, now int64) (*catalog.Change, error) {
	refit, err := s.Refit(d)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, endsTimeout)
	defer cancel()
	read, err := search(ctx, s, refit.Searches(now))
	if err != nil {
		return nil, err
	}
	return refit.Change(now, read)
}
