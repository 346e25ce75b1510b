package ingest

import (
	"context"
	"math/rand/v2"
	"time"
)

const (
	probeEvery = 10 * time.Millisecond
	// steerFor is how long after the backlog's window was last full the probes go on.
	steerFor = time.Second
)

// NoteQuestion says that the node has a question to answer, for which backlog should leave room.
func (s *Service) NoteQuestion() { s.pacer.question(time.Now()) }

// steer feeds the pacer with probes for as long as the window is what holds backlog back.
func (s *Service) steer() {
	if !s.backlog.gate.full() || !s.pacer.begin() {
		return
	}
	go func() {
		defer s.pacer.end()
		for full := time.Now(); time.Since(full) < steerFor; time.Sleep(probeEvery) {
			if s.backlog.gate.full() {
				full = time.Now()
			}
			if !s.starvation.yielding() && !s.appointments.crowd() {
				s.probe()
			}
		}
	}()
}

// probe times a barrier on any shard that this node serves. It passes through the queues of two
// replicas and the link between them, so it shows what a question would meet, even if none is asked here.
//
// A node that hands its backlog on because it is slow would time only its own sickness, and narrow the
// window for work that sound nodes do. Its probes count as instant, and only live writes narrow it.
func (s *Service) probe() {
	if self, now := s.transport.Name(), time.Now(); s.gauge.Shunned(self, s.backlog.kind) {
		s.pacer.probed(self, now, now)
		return
	}
	shards := len(s.inventory.Current().Shards)
	first := rand.IntN(shards)
	for i := range shards {
		shard := (first + i) % shards
		if !s.origin.serving(shard) {
			continue
		}
		ctx, cancel := context.WithTimeout(context.Background(), dispatchTimeout)
		defer cancel()
		began := time.Now()
		if view := (*s.origin.replica.Load()).Barrier(ctx, []int{shard})[0]; view.Err == nil {
			s.pacer.probed(view.Peer, began, time.Now())
		}
		return
	}
}
