package keeper

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/placement"
)

type pardonRequest struct {
	Shard  int
	Seats  [placement.Replicas]placement.Seat
	Seat   int
	Pardon placement.Pardon
}

func (p *pardonRequest) plan(c *placement.Cluster) (*placement.Cluster, error) {
	return c.Pardon(p.Shard, p.Seats, p.Seat, p.Pardon)
}

// Pardon returns once a pardon is spread, so that every later call of Pardons finds it. Seeing it in a
// snapshot is not enough: that may be on too few disks yet.
func (k *Keeper) Pardon(
	ctx context.Context, shard int, seats [placement.Replicas]placement.Seat, seat int, pardon placement.Pardon,
) error {
	_, err := k.request(ctx, request{Pardon: &pardonRequest{shard, seats, seat, pardon}})
	return err
}

// Pardons returns a shard's pardons, with all that Pardon had confirmed anywhere before the call.
func (k *Keeper) Pardons(ctx context.Context, shard int) ([placement.Replicas]placement.Pardon, error) {
	for {
		asked := k.Current().Cluster
		s, err := k.Refresh(ctx)
		if err != nil {
			return [placement.Replicas]placement.Pardon{}, err
		}
		if k.Current().Cluster == asked { // if seats have moved, those were not the ones to ask
			return s.Shards[shard].Pardons, k.save(ctx) // barriers show only what is durable
		}
	}
}

// noteWitnessed records that a cluster has outlived the fence-outs from when it had three nodes. That is so once
// every replica serves, knows of the growth, and knows of no fence-out.
func (l *leader) noteWitnessed(reports map[string]report) error {
	s := l.Current()
	if s.Witnessed || !s.CanWitness() || s.Moves() > 0 {
		return nil
	}
	holders := s.Holders()
	if slices.ContainsFunc(holders, func(name string) bool { return reports[name].Revision < s.Revision }) {
		return nil
	}
	ctx, cancel := context.WithTimeout(l.lasting, helloTimeout)
	defer cancel()
	replies := callAll[probeReply](ctx, l.Keeper, holders, peer.Live, methodProbe, probe{})
	if slices.ContainsFunc(holders, func(name string) bool {
		return replies[name].Durable < s.Revision || len(replies[name].Doubts) > 0
	}) {
		return nil
	}
	_, err := l.editCluster(func(c *placement.Cluster) (*placement.Cluster, error) {
		if c != s.Cluster {
			return nil, nil // ask again after the next survey
		}
		next := c.Clone()
		next.Witnessed = true
		return next, nil
	})
	return err
}
