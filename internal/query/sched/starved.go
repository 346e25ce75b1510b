package sched

import "time"

// Heavy jobs are starved once their tasks have been waiting for starvedAfter without a break. That is then told at tellEvery.
const starvedAfter, tellEvery = 30 * time.Millisecond, 10 * time.Millisecond

// Starved tells whether heavy jobs are waiting for cores. Work that nobody waits for should then yield.
func (s *Scheduler) Starved() bool {
	since := s.heavy.behindSince.Load()
	return since != nil && time.Since(*since) >= starvedAfter
}

// OnStarved has tell called many times a second while heavy jobs are starved. It must not block.
func (s *Scheduler) OnStarved(tell func()) {
	s.heavy.mu.Lock()
	defer s.heavy.mu.Unlock()
	s.heavy.alarm = time.AfterFunc(starvedAfter, func() {
		if s.Starved() {
			tell()
			s.heavy.mu.Lock()
			defer s.heavy.mu.Unlock()
			s.heavy.alarm.Reset(tellEvery)
		}
	})
}
