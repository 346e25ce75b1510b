package keeper

import (
	"cmp"
	"context"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

// ExtentsFunc returns how far the facts of some sources of one machine reach, as seen from a time. It sees every
// fact that was acknowledged on an inventory before the snapshot.
type ExtentsFunc func(context.Context, *inventory.Snapshot, []inventory.Source, int64) (map[model.SourceID]inventory.Extent, error)

// ResetMachine frees a machine whose facts or starts lie in the future; see [inventory.Snapshot.Reset]. It drops nothing
// that has come to pass, so it needs no ticket.
func (k *Keeper) ResetMachine(ctx context.Context, name string) error {
	s, err := k.Refresh(ctx)
	if err != nil {
		return err
	}
	// An earlier program would show the facts beyond the end, and would not hold writes back.
	if err := s.Require(inventory.CheckedFeatures, "resetting a machine"); err != nil {
		return err
	}
	_, err = k.request(ctx, request{FreeMachine: &name})
	return err
}

func (l *leader) reset(by *authority, name string) (*inventory.Snapshot, error) {
	l.planning.Lock()
	defer l.planning.Unlock()
	change, err := l.planReset(by, l.Current(), name)
	if err != nil {
		return nil, err
	} else if change == nil {
		return l.commit(nil)
	}
	announcement := l.Current().Next()
	announcement.Intent = inventory.ResetIntent(name)
	s, err := l.announce(announcement)
	if err != nil {
		return nil, err
	}
	// No write of the machine is acknowledged from now on, so this plan misses none.
	change, refusal := l.planReset(by, s, name)
	s, err = l.commit(cmp.Or(change, s.Next()))
	return s, cmp.Or(err, refusal)
}

func (l *leader) planReset(by *authority, s *inventory.Snapshot, name string) (*inventory.Change, error) {
	now := l.now()
	if err := cmp.Or(by.check(s, now), l.doubt()); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(l.lasting, endsTimeout)
	defer cancel()
	extents, err := l.cfg.Extents(ctx, s, s.Unended(name, now), now)
	if err != nil {
		return nil, err
	}
	return s.Reset(name, now, extents)
}
