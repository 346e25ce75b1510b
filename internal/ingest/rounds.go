package ingest

import (
	"context"
	"slices"
	"time"
)

// partsAtOnce is the least number of parts in a full round, so that it keeps several shards busy.
const partsAtOnce = 4

// largestPart lets the rounds of a request follow a window that narrows meanwhile.
const largestPart = 64 << 10

// save dispatches a batch in rounds no larger than its lane's window. The gate
// lets a request of any size through, and one of millions of readings would
// otherwise land on the replicas all at once, in front of every live reading.
func (s *Service) save(ctx context.Context, l *lane, b *batch) error {
	if l == s.backlog {
		s.steer()
	}
	b.parts = cut(b.parts, min(l.gate.window.Load()/partsAtOnce, largestPart))
	for rest := b.parts; len(rest) > 0; {
		n, cost, began := 0, int64(0), time.Now()
		for room := l.gate.window.Load(); n < len(rest) && cost < room; n++ {
			cost += rest[n].cost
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

// cut divides parts into pieces of about the given cost, and has the shards take turns.
func cut(parts []part, limit int64) []part {
	pieces := make([]part, 0, len(parts))
	for len(parts) > 0 {
		for i := range parts {
			p, n, cost := &parts[i], 0, int64(0)
			for ; n < len(p.facts) && cost < limit; n++ {
				cost += factCost + int64(p.facts[n].Len())
			}
			pieces = append(pieces, part{shard: p.shard, facts: p.facts[:n], index: p.index[:n], cost: cost})
			p.facts, p.index = p.facts[n:], p.index[n:]
		}
		parts = slices.DeleteFunc(parts, func(p part) bool { return len(p.facts) == 0 })
	}
	return pieces
}
