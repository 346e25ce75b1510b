package store

// recalled returns a horizon, or the earlier one to which the inventory has recalled it from the future. Every
// use of the shard's horizon goes through here, so a recall holds as soon as the node's inventory has it.
// What the wrong horizon deleted stays a gap, by the marks that Expire left.
func (s *Shard) recalled(horizon int64) int64 {
	if s.options.Recalled == nil {
		return horizon
	}
	return s.options.Recalled(horizon)
}

// Recall forgets a horizon that was recalled, which would count again once the clock had reached it.
func (s *Shard) Recall() { s.raiseHorizon(0) }
