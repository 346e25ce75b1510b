package spool

import "time"

// Audit has the next audit come now. It returns a function that tells whether it is over.
func (s *Spool) Audit() (over func() bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.audits.since, s.audits.steps = time.Time{}, 0
	return func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		return !s.audits.since.IsZero()
	}
}
