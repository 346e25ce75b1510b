package ingest

import (
	"context"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/peer"
	"github.com/lacuna-archive/lacuna/internal/replica"
)

// writeJoined is [Replica.Write] with one batch for all the writes of a shard. Each keeps its own verdicts.
func writeJoined(ctx context.Context, r Replica, lane peer.Lane, writes []replica.ShardFacts) ([][]error, uint64) {
	joined, places := make([]replica.ShardFacts, 0, len(writes)), make([]int, len(writes))
	for i, w := range writes {
		places[i] = slices.IndexFunc(joined, func(j replica.ShardFacts) bool { return j.Shard == w.Shard })
		if places[i] < 0 {
			places[i], joined = len(joined), append(joined, replica.ShardFacts{Shard: w.Shard, Facts: slices.Clip(w.Facts)})
		} else {
			joined[places[i]].Facts = append(joined[places[i]].Facts, w.Facts...)
		}
	}
	all, revision := r.Write(ctx, lane, joined)
	verdicts := make([][]error, len(writes))
	for i, w := range writes {
		verdicts[i], all[places[i]] = all[places[i]][:len(w.Facts)], all[places[i]][len(w.Facts):]
	}
	return verdicts, revision
}
