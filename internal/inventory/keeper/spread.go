package keeper

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/wire"
)

// A replica that has lost its disk takes the inventory from both its peers, or from one alone if the other is fenced
// out. So a change on two holders is safe only if neither is fenced out, which each of them knows of the other while
// it serves. Should that happen later, the third takes the change before it gives its word; see protocol's consult.

// Standing is how a replica stands with its peers.
type Standing struct {
	Serving bool
	// Out names the peers that it knows to be fenced out.
	Out []string `json:",omitempty"`
	// Unwitnessed says that it would fence a peer out without the inventory as a witness. It is read before Out.
	Unwitnessed bool `json:"-"`
}

func (k *Keeper) doubts() (doubts map[int]Standing) {
	if k.cfg.Standing == nil {
		return nil
	}
	c := k.Current().Cluster
	shards, canWitness := c.Shards, c.CanWitness()
	for i := range shards {
		if shards[i].SeatOf(k.cfg.Name) < 0 {
			continue
		}
		st := k.cfg.Standing(shards[i].ID)
		if st.Serving = st.Serving && (!st.Unwitnessed || !canWitness); !st.Serving || len(st.Out) > 0 {
			if doubts == nil {
				doubts = map[int]Standing{}
			}
			doubts[shards[i].ID] = st
		}
	}
	return doubts
}

// outlastsALoss tells whether each shard would find a revision again after the loss of any one of its replicas.
func outlastsALoss(c *placement.Cluster, revision uint64, replies map[string]probeReply) bool {
	holds := func(node string) bool { return replies[node].Durable >= revision }
	return c.MeetsEveryBarrier(holds) && !slices.ContainsFunc(c.Shards, func(s placement.Shard) bool {
		holders := s.Holders()
		third := slices.IndexFunc(holders, func(node string) bool { return !holds(node) })
		if third < 0 {
			return false
		}
		// One that is starting may have forgotten, unless it is the third that is out. That does no harm where every
		// start from one peer first refreshes the inventory, as it does to read the pardons.
		serving, thirdIsOut := true, false
		for _, node := range holders {
			if node == holders[third] {
				continue
			}
			st, doubtful := replies[node].Doubts[s.ID]
			if replies[node].stood < revision || slices.ContainsFunc(st.Out, func(out string) bool { return out != holders[third] }) {
				return true
			}
			serving, thirdIsOut = serving && (st.Serving || !doubtful), thirdIsOut || st.Serving && len(st.Out) > 0
		}
		return !serving && !thirdIsOut && !c.Witnessed
	})
}

// spread returns once a snapshot is durable on two holders of every shard, as it is and as it was before a move, and
// neither of those is fenced out.
func (k *Keeper) spread(ctx context.Context, s *inventory.Snapshot) error {
	settled := func(r probeReply) bool { return r.stood >= s.Revision && len(r.Doubts) == 0 }
	replies, ok := k.canvass(ctx, s.Cluster, settled, func(replies map[string]probeReply) bool {
		return outlastsALoss(s.Cluster, s.Revision, replies)
	})
	if ok {
		k.noteSpread(s.Revision)
	}
	return unspread(s, replies, ok)
}

// spreadPardon is spread for a change that ends a fence-out. The outcast counts, since a start reads pardons through
// Refresh and never from one peer.
func (k *Keeper) spreadPardon(ctx context.Context, s *inventory.Snapshot) error {
	holds := func(r probeReply) bool { return r.Durable >= s.Revision }
	replies, ok := k.canvass(ctx, s.Cluster, holds, func(replies map[string]probeReply) bool {
		return s.MeetsEveryBarrier(func(node string) bool { return holds(replies[node]) })
	})
	return unspread(s, replies, ok)
}

func unspread(s *inventory.Snapshot, replies map[string]probeReply, ok bool) error {
	if ok {
		return nil
	}
	return wire.Unavailablef("a change to the inventory must reach two serving replicas of every shard, and %s did not save it; "+
		"try again once they are back", absent(s.Cluster, replies, func(r probeReply) bool { return r.Durable >= s.Revision }))
}
