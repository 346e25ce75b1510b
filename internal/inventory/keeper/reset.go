package keeper

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/model"
)

// ExtentsFunc returns how far the facts of some sources of one machine reach, as seen from a time. It sees every
// fact that was acknowledged on an inventory before the snapshot.
type ExtentsFunc func(context.Context, *inventory.Snapshot, []catalog.Source, int64) (map[model.SourceID]catalog.Extent, error)

// ResetMachine frees a machine whose facts or starts lie in the future; see [inventory.Snapshot.Reset].
func (k *Keeper) ResetMachine(ctx context.Context, name string) error {
	return k.set(ctx, request{FreeMachine: &name})
}

func (l *leader) reset(r request) (*inventory.Snapshot, error) {
	return l.withWritesHeld(*r.FreeMachine, func(s *inventory.Snapshot) (*inventory.Change, error) { return l.judgeReset(s, r) })
}

// withWritesHeld commits a change to one machine that rests on how far its facts reach. The plan may give a change with its refusal.
func (l *leader) withWritesHeld(name string, plan changePlan) (*inventory.Snapshot, error) {
	l.planning.Lock()
	defer l.planning.Unlock()
	s := l.Current()
	change, refusal := plan(s)
	if change != nil && len(change.Machines) > 0 {
		announcement := s.Next()
		announcement.Intent = catalog.ResetIntent(name)
		var err error
		if s, err = l.announce(announcement); err != nil {
			return nil, err
		}
		// No write of the machine is acknowledged from now on, so this plan misses none.
		change, refusal = plan(s)
		change = cmp.Or(change, s.Next())
		if err = l.saveResetEnds(s, change); err != nil {
			return nil, err
		}
	}
	s, err := l.commit(change)
	return s, cmp.Or(err, refusal)
}

// saveResetEnds saves the ends of a reset that no fact contradicts, so that a node which misses it saves none beyond them.
// The reset holds even if none of this succeeds.
func (l *leader) saveResetEnds(s *inventory.Snapshot, reset *inventory.Change) error {
	ends := s.Ends(reset.Machines)
	if len(ends) == 0 {
		return nil
	}
	listing := s.Next()
	listing.Intent, listing.Ending = s.Intent(), slices.Concat(s.Ending, ends)
	listed, err := l.commit(listing)
	if err != nil {
		return err
	}
	reset.Postpone()
	judgeEnds(l.lasting, l.cfg.SaveEnds, listed, ends)
	return nil
}

// judgeReset is judge for a reset. Replicas or clocks that fail give no verdict, so that a copy may succeed.
func (l *leader) judgeReset(s *inventory.Snapshot, r request) (*inventory.Change, error) {
	name, now := *r.FreeMachine, l.now()
	var failure error
	change, refusal := l.judge(s, r, fmt.Sprintf("the reset of %.255q", name), func(s *inventory.Snapshot) (*inventory.Change, error) {
		if failure = l.lastingDoubt(l.lasting); failure != nil {
			return nil, failure
		}
		ctx, cancel := context.WithTimeout(l.lasting, endsTimeout)
		defer cancel()
		var extents map[model.SourceID]catalog.Extent
		if extents, failure = l.cfg.Extents(ctx, s, s.Unended(name, now), now); failure != nil {
			return nil, failure
		}
		reset, err := s.Reset(name, now, extents, r.By.author(s))
		return s.With(reset), err
	})
	if failure != nil {
		return nil, failure
	}
	return change, refusal
}
