package query

// Starved tells whether wide questions get less than their share of this node's cores.
func (e *Service) Starved() bool { return e.scheduler.Starved() }

// OnStarved has tell called many times a second while that lasts. It must not block.
func (e *Service) OnStarved(tell func()) { e.scheduler.OnStarved(tell) }
