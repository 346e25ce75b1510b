package engine

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// round is barriers that begin together, and so share a frame to each peer. It holds those who wait, by shard.
// Each shard still runs a barrier of its own: a round decides only when, and whom it asks first.
type round map[int][]func(View)

// rounds lets requests for several shards share barriers. They join the next round, never one that has been
// sent, since that could miss a fact acknowledged meanwhile. The next is sent once the last has ended, and at
// each tick, so that a shard which is behind holds up the others for no longer. journal/shared-barriers.md has
// the designs that lost.
type rounds struct {
	mu   sync.Mutex
	next round
	// sent counts the rounds, and awaited is the number of the one for which the next waits, or 0.
	sent, awaited uint64
}

// Barrier runs a barrier on each shard, and calls done once for each index. Done must not block.
func (e *Engine) Barrier(shards []int, done func(i int, view View)) {
	switch len(shards) {
	case 0:
	case 1: // it costs one frame each way, and belongs to the kind of question that is most urgent
		e.beginBarrier(shards[0], "", func(view View) { done(0, view) })
		e.flushOutboxes()
	default:
		e.rounds.join(shards, done)
		e.sendRound(0)
	}
}

func (rs *rounds) join(shards []int, done func(int, View)) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if rs.next == nil {
		rs.next = make(round, len(shards))
	}
	for i, shard := range shards {
		rs.next[shard] = append(rs.next[shard], func(view View) { done(i, view) })
	}
}

// anyRound stands for whichever round is awaited.
const anyRound = ^uint64(0)

// take stops waiting for the round with some number. If none is awaited then, it hands out the next, if any.
func (rs *rounds) take(ended uint64) (next round, number uint64) {
	rs.mu.Lock()
	defer rs.mu.Unlock()
	if ended == rs.awaited || ended == anyRound {
		rs.awaited = 0
	}
	if rs.awaited != 0 || rs.next == nil {
		return nil, 0
	}
	rs.sent++
	next, rs.next, rs.awaited = rs.next, nil, rs.sent
	return next, rs.sent
}

// sendRound sends the next round, unless that waits for another than the one which has ended.
func (e *Engine) sendRound(ended uint64) {
	next, number := e.rounds.take(ended)
	if next == nil {
		return
	}
	shards := slices.Sorted(maps.Keys(next))
	choices := make([]protocol.Choice, len(shards))
	for i, shard := range shards {
		if r := e.find(shard); r != nil {
			choices[i] = r.status.Load().choice
		}
	}
	var left atomic.Int64
	left.Store(int64(len(shards)))
	count := func(View) {
		if left.Add(-1) == 0 {
			e.cfg.Go(func() { e.sendRound(number) }) // this replica is busy, and would send a frame of its own
		}
	}
	for i, peer := range fewestPeers(e.cfg.Name, choices) {
		e.beginBarrier(shards[i], peer, append(next[shards[i]], count)...)
	}
	e.flushOutboxes()
}

// beginBarrier runs one barrier for all who wait for a shard. The caller flushes the outboxes.
func (e *Engine) beginBarrier(shard int, first string, waiting ...func(View)) {
	r := e.find(shard)
	tell := func(view View) {
		for _, done := range waiting {
			done(view)
		}
	}
	if r == nil {
		tell(View{Err: ErrNotHere})
		return
	}
	r.mail.run(func() {
		r.core.SharedBarrier(first, len(waiting), func(p protocol.Passed, err error) {
			tell(View{Err: err, Peer: p.Peer, Revision: p.Revision, replica: r, life: p.Life})
		})
	})
}

// fewestPeers picks one peer of each choice, or "" of an empty one, so that few different ones are picked. It
// begins with those that have no alternative, and then takes whichever serves the most shards that are left.
func fewestPeers(self string, choices []protocol.Choice) []string {
	picked := make([]string, len(choices))
	pick := func(peer string) {
		for i, c := range choices {
			if picked[i] == "" && (c[0] == peer || c[1] == peer) {
				picked[i] = peer
			}
		}
	}
	for i, c := range choices {
		if picked[i] == "" && c[1] == "" {
			pick(c[0])
		}
	}
	for {
		best, serves := "", map[string]int{}
		for i, c := range choices {
			if picked[i] != "" || c[1] == "" {
				continue
			}
			for _, peer := range c {
				if serves[peer]++; serves[peer] > serves[best] || serves[peer] == serves[best] && follows(self, peer, best) {
					best = peer
				}
			}
		}
		if best == "" {
			return picked
		}
		pick(best)
	}
}

// follows tells whether one name comes sooner after self than another does, going round. Ties that went to
// the first name would have the same node answer every other's barriers.
func follows(self, name, other string) bool {
	if (name > self) != (other > self) {
		return name > self
	}
	return name < other
}
