package store

// Reach returns the serial number of the shard's newest file. A copy of its folder from before a flush has a lower one.
func (s *Shard) Reach() (serial uint64) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, p := range s.parts {
		serial = max(serial, p.serial)
	}
	return serial
}
