package ingest

import (
	"sync"
	"time"
)

const (
	// What a core is reckoned to need for a producer's handshake and live write, and for a small backlog. These err
	// on the short side: one who comes too early only gets another appointment.
	arrivalTakes, backlogTakes = time.Millisecond, 700 * time.Microsecond
	// A refusal shows that the reckoning was too short, and its appointment takes refusedTakes.
	refusedTakes = 3 * backlogTakes
	// No appointment lies beyond longestDelay, which leaves a client with 30 s of patience another try.
	longestDelay = 15 * time.Second
	// longestQueue, for each core, is how many backlogs may wait at the node.
	longestQueue = 512
	// fewArrivals, for each core, are worked off before backlog could be in their way.
	fewArrivals = 8
)

// appointments spreads a crowd's backlogs over the time after its live readings. A producer that waits at home holds
// no memory here, and has its connection free for the next live reading. Nobody is held to an appointment.
type appointments struct {
	cores time.Duration
	// arriving returns how many producers wait to hand in a live reading.
	arriving func() int

	mu   sync.Mutex
	next time.Time
}

// crowd tells whether backlog would hold up live readings.
func (a *appointments) crowd() bool { return a.arriving() > fewArrivals*int(a.cores) }

// book returns how long a backlog should stay away.
func (a *appointments) book(now time.Time, takes time.Duration) time.Duration {
	arrivals := time.Duration(a.arriving()) * arrivalTakes / a.cores
	a.mu.Lock()
	defer a.mu.Unlock()
	delay := min(max(a.next.Sub(now), arrivals), longestDelay)
	a.next = now.Add(delay + takes/a.cores)
	return delay
}

// Appoint returns how long a producer that has just saved a live reading should wait before it sends its backlog.
func (s *Service) Appoint() time.Duration { return s.appointments.book(time.Now(), backlogTakes) }
