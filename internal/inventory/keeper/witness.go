package keeper

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/inventory"
)

type pardonRequest struct {
	Shard  int
	Seats  [inventory.Replicas]inventory.Seat
	Seat   int
	Pardon inventory.Pardon
}

func (p *pardonRequest) plan(c *inventory.Cluster) (*inventory.Cluster, error) {
	return c.Pardon(p.Shard, p.Seats, p.Seat, p.Pardon)
}

// Pardon returns once a pardon is spread, so that every later call of Pardons finds it. Seeing it in a
// snapshot is not enough: that may be on too few disks yet.
func (k *Keeper) Pardon(
	ctx context.Context, shard int, seats [inventory.Replicas]inventory.Seat, seat int, pardon inventory.Pardon,
) error {
	_, err := k.request(ctx, request{Pardon: &pardonRequest{shard, seats, seat, pardon}})
	return err
}

// Pardons returns a shard's pardons, with all that Pardon had confirmed anywhere before the call.
func (k *Keeper) Pardons(ctx context.Context, shard int) ([inventory.Replicas]inventory.Pardon, error) {
	for {
		asked := k.Current().Cluster
		s, err := k.Refresh(ctx)
		if err != nil {
			return [inventory.Replicas]inventory.Pardon{}, err
		}
		if k.Current().Cluster == asked { // if seats have moved, those were not the ones to ask
			return s.Shards[shard].Pardons, k.save(ctx) // barriers show only what is durable
		}
	}
}
