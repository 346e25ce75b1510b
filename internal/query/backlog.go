package query

import "time"

// Backlog estimates for how long the light work in hand will keep all cores busy.
func (e *Service) Backlog() time.Duration { return e.scheduler.Backlog() }
