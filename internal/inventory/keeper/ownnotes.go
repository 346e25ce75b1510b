package keeper

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/internal/inventory"
)

// NoteOwn returns once every shard has some notes of series' own labels. It acts on the node's own authority.
func (k *Keeper) NoteOwn(ctx context.Context, notes []catalog.OwnNote) error {
	_, err := k.request(context.WithValue(ctx, authorityKey{}, nil), request{NoteOwn: notes})
	return err
}

func (r request) planOwnNotes(s *inventory.Snapshot) (*inventory.Change, error) {
	return s.With(s.NoteOwn(r.NoteOwn)), nil
}
