package ingest

import (
	"context"
	"slices"
	"time"
)

// shardWritesAtOnce is the least number of shard writes in a full wave, so that it keeps several shards busy.
const shardWritesAtOnce = 4

// largestShardWrite lets the waves of a request follow a window that narrows meanwhile.
const largestShardWrite = 64 << 10

// save dispatches a write in waves no larger than its lane's window. The gate
// lets a request of any size through, and one of millions of readings would
// otherwise land on the replicas all at once, in front of every live reading.
func (s *Service) save(ctx context.Context, l *lane, b *resolvedWrite) error {
	if l == s.backlog {
		s.steer()
	}
	b.writes = cut(b.writes, min(l.gate.window.Load()/shardWritesAtOnce, largestShardWrite))
	for rest := b.writes; len(rest) > 0; {
		n, cost, began := 0, int64(0), time.Now()
		for room := l.gate.window.Load(); n < len(rest) && cost < room; n++ {
			cost += rest[n].cost
		}
		if l == s.backlog {
			s.giveWay(ctx, rest[:n])
		}
		var err error
		if cost <= smallWrite {
			began, err = l.joiner.save(ctx, rest[:n])
		} else {
			err = s.dispatch(ctx, opSave, l, s.inventory.Current, rest[:n])
		}
		if err != nil {
			return err
		}
		if l == s.live {
			s.pacer.liveWrite(began, time.Now())
		}
		rest = rest[n:]
	}
	return nil
}

// cut divides shard writes into pieces of about the given cost, and has the shards take turns.
func cut(writes []shardWrite, limit int64) []shardWrite {
	pieces := make([]shardWrite, 0, len(writes))
	for len(writes) > 0 {
		for i := range writes {
			p, n, cost := &writes[i], 0, int64(0)
			for ; n < len(p.facts) && cost < limit; n++ {
				cost += factCost + int64(p.facts[n].Len())
			}
			pieces = append(pieces, shardWrite{shard: p.shard, facts: p.facts[:n], index: p.index[:n], cost: cost})
			p.facts, p.index = p.facts[n:], p.index[n:]
		}
		writes = slices.DeleteFunc(writes, func(p shardWrite) bool { return len(p.facts) == 0 })
	}
	return pieces
}
