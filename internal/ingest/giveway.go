package ingest

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/gauge"
	"github.com/lacuna-archive/lacuna/internal/base/priority"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

// methodStarved is a message without a payload: the sender's wide questions get less than their share of its cores.
const methodStarved = "ingest.starved"

// starvedFor is how long this node counts as starved after it was last said to be.
const starvedFor = 20 * time.Millisecond

// starvation holds which nodes' questions lack cores. Backlog for their shards yields to them. A node cannot see to
// that alone, since the backlog that others take reaches it as replication.
type starvation struct {
	mu    sync.Mutex
	until map[string]time.Time
	// quiet is when this node may tell the others again, and yielded when backlog last waited.
	quiet, yielded time.Time
}

// NoteStarved says that this node's wide questions get less than their share of the cores at this moment.
// The other nodes are told once a round, and yield for the rest of it.
func (s *Service) NoteStarved() {
	st, now, self := &s.starvation, time.Now(), s.transport.Name()
	st.note(self, now.Add(starvedFor))
	st.mu.Lock()
	tell := !now.Before(st.quiet)
	if tell {
		st.quiet = priority.NextRound(now)
	}
	st.mu.Unlock()
	if tell {
		for _, node := range s.inventory.Current().Nodes {
			if node.Name != self {
				s.transport.Send(node.Name, peer.Live, methodStarved, nil)
			}
		}
	}
}

// hearStarved ignores a node that is shunned: it is slow for reasons of its own, and is spared questions already.
func (s *Service) hearStarved(from string, _ []byte) {
	if !s.gauge.Shunned(from, gauge.WideQuestion) {
		s.starvation.note(from, priority.NextRound(time.Now()))
	}
}

func (st *starvation) note(node string, until time.Time) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.until == nil {
		st.until = map[string]time.Time{}
	}
	st.until[node] = until
}

// holds tells whether any of the nodes that some work needs is starved.
func (st *starvation) holds(needs func(node string) bool) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	now := time.Now()
	for node, until := range st.until {
		if !now.Before(until) {
			delete(st.until, node)
		} else if needs(node) {
			st.yielded = now
			return true
		}
	}
	return false
}

// yielding tells whether backlog is waiting for questions, so that the node's calm says nothing of the window.
func (st *starvation) yielding() bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	return time.Since(st.yielded) < probeEvery
}

// giveWay holds a wave of backlog back while a crowd waits to hand in live readings, or while this node, or one
// that holds the wave's shards, is starved.
func (s *Service) giveWay(ctx context.Context, wave []shardWrite) {
	needs := func(node string) bool {
		shards := s.inventory.Current().Shards
		return node == s.transport.Name() ||
			slices.ContainsFunc(wave, func(w shardWrite) bool { return slices.Contains(shards[w.shard].Holders(), node) })
	}
	priority.Yield(ctx, func() bool { return s.appointments.crowd() || s.starvation.holds(needs) })
}
