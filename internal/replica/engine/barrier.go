package engine

import (
	"maps"
	"slices"
	"sync"

	"github.com/lacuna-archive/lacuna/internal/replica/protocol"
)

// round gathers the requests whose barriers will begin together, and so share a frame to each peer. Each shard
// still runs a barrier of its own: a round decides only when, and whom it asks first. Nobody joins a round that
// has been sent, since that could miss a fact acknowledged meanwhile. journal/shared-barriers.md has the designs
// that lost.
type round struct {
	mu      sync.Mutex
	waiting map[int][]func(View) // by shard
}

func (r *round) join(shards []int, done func(int, View)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.waiting == nil {
		r.waiting = make(map[int][]func(View), len(shards))
	}
	for i, shard := range shards {
		r.waiting[shard] = append(r.waiting[shard], func(view View) { done(i, view) })
	}
}

func (r *round) take() (waiting map[int][]func(View)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	waiting, r.waiting = r.waiting, nil
	return waiting
}

// Barrier runs a barrier on each shard, and calls done once for each index. Done must not block.
//
// While the node is busy, a request for several shards waits until the next tick for others to share them with.
// One for a single shard never does: it costs only a frame each way, and its question is the most urgent kind.
func (e *Engine) Barrier(shards []int, done func(i int, view View)) {
	if len(shards) == 1 {
		e.beginBarrier(shards[0], "", func(view View) { done(0, view) })
	} else {
		e.round.join(shards, done)
		if e.cfg.Busy == nil || !e.cfg.Busy() || e.closed.Load() {
			e.beginRound()
		}
	}
	e.flushOutboxes()
}

// beginRound begins the barriers of all who wait. The caller flushes the outboxes.
func (e *Engine) beginRound() {
	waiting := e.round.take()
	if len(waiting) == 0 {
		return
	}
	shards := slices.Sorted(maps.Keys(waiting))
	choices := make([]protocol.Choice, len(shards))
	for i, shard := range shards {
		if r := e.find(shard); r != nil {
			choices[i] = r.status.load().choice
		}
	}
	for i, peer := range fewestPeers(e.cfg.Name, choices) {
		e.beginBarrier(shards[i], peer, waiting[shards[i]]...)
	}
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
