package keeper

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
	"github.com/lacuna-archive/lacuna/wire"
)

// SearchFunc returns the slots from the first to the last reading of some sources of one machine, as seen from a time. It
// sees every fact that was acknowledged on an inventory before the snapshot.
type SearchFunc func(context.Context, *inventory.Snapshot, []catalog.Search, int64) (map[model.SourceID]model.Span, error)

// refit has the leader apply a [catalog.Refit].
func (k *Keeper) refit(ctx context.Context, d *wire.Declaration) (uint64, error) {
	s, err := k.Refresh(ctx)
	if err != nil {
		return 0, err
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
		refit, err := s.Refit(r.Refit)
		if err != nil {
			return nil, err
		}
		ctx, cancel := context.WithTimeout(l.lasting, endsTimeout)
		defer cancel()
		read, err := l.cfg.Search(ctx, s, refit.Searches(), now)
		if err != nil {
			return nil, err
		}
		change, err := refit.Change(now, read)
		return s.With(change), err
	})
}
