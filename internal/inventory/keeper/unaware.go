package keeper

import (
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

// A write without a hold has its holes declared unaware. Another write may fill them first, and be in answers, which
// the doubt would take back. So the leader holds the questions back by an intent, and then looks at the holes again.

// holesTimeout is short, since questions wait meanwhile.
const holesTimeout = 3 * time.Second

// HolesFunc returns each of some entries with those parts of its unaware spans that no acknowledged fact has filled.
type HolesFunc func(context.Context, *inventory.Snapshot, []wire.Machine) ([]wire.Machine, error)

// Doubt is [Keeper.Amend] for facts that are saved already: it declares the spans whole.
func (k *Keeper) Doubt(ctx context.Context, entries []wire.Machine) error {
	_, err := k.Declare(context.WithValue(ctx, authorityKey{}, nil), wire.Declaration{Backdate: true, Machines: entries})
	return err
}

// inHoles returns the entries of a batch that are limited to holes.
func inHoles(batch []*queued) (entries []wire.Machine) {
	for _, q := range batch {
		if q.inHoles {
			entries = append(entries, q.Machines...)
		}
	}
	return entries
}

// cutToHoles applies that limit. If the holes cannot be seen, it refuses those declarations, and returns the others.
func (l *leader) cutToHoles(s *inventory.Snapshot, batch []*queued) []*queued {
	entries := inHoles(batch)
	if len(entries) == 0 {
		return batch
	}
	ctx, cancel := context.WithTimeout(l.lasting, l.group.Stretch(holesTimeout))
	defer cancel()
	entries, err := l.cfg.Holes(ctx, s, entries)
	return slices.DeleteFunc(batch, func(q *queued) bool {
		switch n := len(q.Machines); {
		case !q.inHoles:
			return false
		case err != nil:
			q.refusal = wire.Unavailablef("the leader cannot look for holes: %v", err)
		default:
			q.Declaration, entries = &wire.Declaration{Backdate: true, Machines: entries[:n]}, entries[n:]
		}
		return err != nil
	})
}
