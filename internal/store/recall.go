package store

// Recall lowers a horizon that lies after now to the given one. Only a wrong clock can have put it
// there, and it would refuse every read. What it deleted stays a gap, by the marks that Expire left.
func (s *Shard) Recall(horizon, now int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.horizon > now && now > 0 && horizon > 0 {
		s.horizon = min(s.horizon, horizon)
	}
}
