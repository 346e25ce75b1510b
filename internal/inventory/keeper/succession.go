package keeper

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/placement"
)

// Raft keeps a committed change only while most voters keep their disks. But voters need not share a shard, so most of
// them can lose theirs while no shard has lost more than one replica. A leader that went by Raft alone would then give
// the number of an acknowledged revision to another change. Every such revision is also on two holders of each shard,
// so a new leader first learns what those have.

// inherit tells whether the node has synced with enough others to have every acknowledged change.
func (k *Keeper) inherit(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, k.group.Stretch(helloTimeout))
	defer cancel()
	enough := func(replies map[string]probeReply) bool {
		return k.TrustsDisk() || mayLead(k.Current().Cluster, replies)
	}
	_, ok := k.canvass(ctx, k.Current().Cluster, anyReply, enough)
	return ok
}

// mayLead tells whether some nodes that have replied are enough for that.
func mayLead(c *placement.Cluster, replies map[string]probeReply) bool {
	replied := func(node string) bool { _, ok := replies[node]; return ok }
	whole := func(shard placement.Shard) bool {
		return !slices.ContainsFunc(shard.Holders(), func(node string) bool { return !replied(node) })
	}
	// A voter that has caught up has made good whatever it lost.
	doubtful := slices.DeleteFunc(slices.Clone(c.Voters), func(node string) bool { return replies[node].CaughtUp })
	// The last lets a cluster start with a node away. Those that reply may all be on old disks, so it rests on Raft.
	return c.Quorums(func(node string) bool { return replies[node].CaughtUp }) > 0 ||
		slices.ContainsFunc(c.Shards, whole) || c.Quorums(replied) == len(c.Shards) && !mayAllBeLost(c, doubtful, len(c.Voters)/2+1)
}

// mayAllBeLost tells whether so many of some nodes could lose their disks while no shard loses more than one replica.
func mayAllBeLost(c *placement.Cluster, nodes []string, count int) bool {
	for i, lost := range nodes {
		apart := slices.DeleteFunc(slices.Clone(nodes[i+1:]), func(other string) bool {
			return slices.ContainsFunc(c.Shards, func(s placement.Shard) bool { return s.SeatOf(lost) >= 0 && s.SeatOf(other) >= 0 })
		})
		if mayAllBeLost(c, apart, count-1) {
			return true
		}
	}
	return count <= 0
}
