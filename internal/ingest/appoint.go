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
	refusedTakes = 2 * backlogTakes
	// No appointment lies beyond longestDelay, which leaves a client with 30 s of patience another try.
	longestDelay = 15 * time.Second
	// longestQueue, for each core, is how many backlogs may wait at the node.
	longestQueue = 512
	// fewArrivals, for each core, are worked off before backlog could be in their way.
	fewArrivals = 8
	// Producers whose link is down dial about every two seconds, so a crowd goes on growing for gatheringFor.
	gatheringFor = 3 * time.Second
	// crowdLingers is the lull that ends a crowd.
	crowdLingers = time.Second
)

// appointments spreads a crowd's backlogs over the time after its live readings. A producer that waits at home holds
// no memory here, and has its connection free for the next live reading. Nobody is held to an appointment.
type appointments struct {
	cores time.Duration
	// arriving returns how many producers wait to hand in a live reading.
	arriving func() int

	mu   sync.Mutex
	next time.Time
	// The present crowd was first and last seen at these times, between which so many of it have handed in a live reading.
	began, seen time.Time
	arrived     int
}

// crowd tells whether backlog would hold up live readings.
func (a *appointments) crowd() bool { return a.arriving() > fewArrivals*int(a.cores) }

// arrive notes a producer that has handed in its live reading.
func (a *appointments) arrive(now time.Time) {
	if !a.crowd() {
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if now.Sub(a.seen) > crowdLingers {
		a.began, a.arrived = now, 0
	}
	a.seen = now
	a.arrived++
}

// book returns how long a backlog should stay away. A crowd's pace so far shows how much time the node has to spare for it,
// so its backlogs come no faster.
func (a *appointments) book(now time.Time, takes time.Duration) time.Duration {
	arriving := time.Duration(a.arriving())
	a.mu.Lock()
	defer a.mu.Unlock()
	var pace, gathering time.Duration
	if now.Sub(a.seen) <= crowdLingers {
		pace, gathering = a.seen.Sub(a.began)/time.Duration(a.arrived), gatheringFor-now.Sub(a.began)
	}
	delay := min(max(a.next.Sub(now), gathering, arriving*max(pace, arrivalTakes/a.cores)), longestDelay)
	a.next = now.Add(delay + max(pace, takes/a.cores))
	return delay
}

// Appoint returns how long a producer that has just saved a live reading should wait before it sends its backlog.
func (s *Service) Appoint() time.Duration {
	now := time.Now()
	s.appointments.arrive(now)
	return s.appointments.book(now, backlogTakes)
}
