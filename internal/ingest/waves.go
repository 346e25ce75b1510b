package ingest

import (
	"context"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/model"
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

// moreDays returns how many days a fact may touch beyond its first. A replica keeps each day of a run as a fact of its own.
func moreDays(f *model.Fact) int64 {
	if f.Len() < 2 {
		return 0
	}
	return min(f.Last()/model.Day-f.Time/model.Day, int64(f.Len()-1))
}

// dayBytes returns the memory that a write takes for such days.
func (b *resolvedWrite) dayBytes() (bytes int64) {
	for _, p := range b.writes {
		for i := range p.facts {
			bytes += factBytes * moreDays(&p.facts[i])
		}
	}
	return bytes
}

// cut divides shard writes into pieces of about the given cost, and has the shards take turns.
func cut(writes []shardWrite, limit int64) []shardWrite {
	pieces := make([]shardWrite, 0, len(writes))
	for len(writes) > 0 {
		for i := range writes {
			p, n, cost := &writes[i], 0, int64(0)
			for ; n < len(p.facts) && cost < limit; n++ {
				cost += factCost*(1+moreDays(&p.facts[n])) + int64(p.facts[n].Weight())
			}
			pieces = append(pieces, shardWrite{shard: p.shard, facts: p.facts[:n], index: p.index[:n], cost: cost})
			p.facts, p.index = p.facts[n:], p.index[n:]
		}
		writes = slices.DeleteFunc(writes, func(p shardWrite) bool { return len(p.facts) == 0 })
	}
	return pieces
}
