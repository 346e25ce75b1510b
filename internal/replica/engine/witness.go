package engine

import (
	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

func (r *replica) Pardons(shard int, done func([protocol.Seats]protocol.Pardon, error)) {
	r.engine.cfg.Witness.Pardons(shard, func(pardons [protocol.Seats]protocol.Pardon, err error) {
		r.mail.queue(false, func() { done(pardons, err) })
	})
}

func (r *replica) Pardon(placement protocol.Placement, seat int, pardon protocol.Pardon, done func(error)) {
	r.engine.cfg.Witness.Pardon(placement, seat, pardon, func(err error) {
		r.mail.queue(false, func() { done(err) })
	})
}
