package node

import (
	"context"

	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/internal/inventory/keeper"
	"github.com/lacuna-archive/lacuna/internal/placement"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/internal/replica"
	"github.com/lacuna-archive/lacuna/model"
)

// follower tells the replicas what the inventory has decided about them.
type follower struct {
	replica *replica.Set
	cluster *placement.Cluster
	horizon int64
}

func (f *follower) update(s *inventory.Snapshot) {
	if s.Cluster != f.cluster {
		f.cluster = s.Cluster
		f.replica.SetPlacement(placements(s.Cluster))
	}
	if s.Horizon > 0 && s.Horizon != f.horizon && s.Version > 0 { // until then it may move back
		f.horizon = s.Horizon
		f.replica.Expire(s.Horizon)
	}
}

func placements(c *placement.Cluster) []replica.Placement {
	all := make([]replica.Placement, len(c.Shards))
	for i, shard := range c.Shards {
		all[i] = replica.Placement{Shard: shard.ID, Learner: shard.Learner, Former: shard.Former}
		all[i].Witnessed, all[i].Pardons = c.CanWitness(), pardons(shard.Pardons)
		for j, seat := range shard.Seats {
			holder, _ := c.Node(seat.Node)
			all[i].Seats[j] = replica.Seat(seat)
			all[i].Outgoing[j] = holder.State != placement.Active || shard.Learner != "" && shard.LearnerSeat == j
		}
	}
	return all
}

func pardons(recorded [placement.Replicas]placement.Pardon) (all [placement.Replicas]replica.Pardon) {
	for i, p := range recorded {
		all[i] = replica.Pardon(p)
	}
	return all
}

// witness lets the replicas keep their pardons in the inventory.
type witness struct{ keeper *keeper.Keeper }

func (w witness) Pardons(ctx context.Context, shard int) ([placement.Replicas]replica.Pardon, error) {
	recorded, err := w.keeper.Pardons(ctx, shard)
	return pardons(recorded), err
}

func (w witness) Pardon(ctx context.Context, p replica.Placement, seat int, pardon replica.Pardon) error {
	var seats [placement.Replicas]placement.Seat
	for i, s := range p.Seats {
		seats[i] = placement.Seat(s)
	}
	return w.keeper.Pardon(ctx, p.Shard, seats, seat, placement.Pardon(pardon))
}

// shardReports tells the inventory how far this node has come with its shards, which paces moves.
func (n *Node) shardReports() map[int]placement.ShardReport {
	reports := map[int]placement.ShardReport{}
	for _, s := range n.shardStatus() {
		r := placement.ShardReport{Serving: s.Serving, Generation: s.Generation, Excludes: s.Excludes, Copied: s.Copied, Progress: s.Progress}
		if n.Features() >= placement.DatedFeatures {
			r.Bytes = s.Bytes
		}
		reports[s.Shard] = r
	}
	return reports
}

// standing tells the inventory which holders of a shard may vouch for a change.
func (n *Node) standing(shard int) keeper.Standing {
	if r := n.replica.Load(); r != nil {
		return keeper.Standing{Unwitnessed: !r.Witnessed(shard), Serving: r.Serving(shard), Out: r.Outcasts(shard)}
	}
	return keeper.Standing{}
}

// barrier lets the query service read the replicas.
func barrier(r *replica.Set) query.Barrier {
	return func(ctx context.Context, shards []int) []query.View {
		found := r.Barrier(ctx, shards)
		views := make([]query.View, len(found))
		for i, v := range found {
			views[i] = query.View{Shard: &found[i], Err: v.Err, Peer: v.Peer, Revision: v.Revision}
		}
		return views
	}
}

// heldSources tells the inventory what the replicas have, before they are opened.
func (n *Node) heldSources() ([]model.SourceID, error) {
	n.assembly.Wait()
	return replica.HeldSources(n.reserve, n.replicaDir(), n.keeper.Marker(), n.cfg.Cores, n.log)
}

// isOldCopy tells the inventory, before the replicas are opened, whether they are from an earlier time.
func (n *Node) isOldCopy() bool {
	n.assembly.Wait()
	return replica.IsOldCopy(n.reserve, n.replicaDir(), n.keeper.Marker())
}

func (n *Node) proofStands() bool {
	r := n.replica.Load()
	return r != nil && r.ProofStands()
}

func (n *Node) isServing() bool {
	r := n.replica.Load()
	return r != nil && r.Ready() == nil
}
