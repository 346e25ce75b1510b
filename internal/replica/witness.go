package replica

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// Witness is protocol.Witness with calls that block.
type Witness interface {
	Pardons(ctx context.Context, shard int) ([protocol.Seats]Pardon, error)
	Pardon(ctx context.Context, placement Placement, seat int, pardon Pardon) error
}

// witness makes each such call in the background.
type witness struct{ *Set }

func (w witness) Pardons(shard int, done func([protocol.Seats]Pardon, error)) {
	w.work.Go(func() { done(w.cfg.Witness.Pardons(w.ctx, shard)) })
}

func (w witness) Pardon(placement Placement, seat int, pardon Pardon, done func(error)) {
	w.work.Go(func() { done(w.cfg.Witness.Pardon(w.ctx, placement, seat, pardon)) })
}
