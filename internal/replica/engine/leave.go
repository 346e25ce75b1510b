package engine

import "slices"

// PrepareToStop has every replica leave its shard so that the node can restart, also beside an absent
// peer. They go on serving. The function that it returns tells whether they are done.
func (e *Engine) PrepareToStop() (done func() bool) {
	all := e.all()
	for _, r := range all {
		r.mail.queue(false, r.core.PrepareToStop)
	}
	return func() bool {
		return !slices.ContainsFunc(all, func(r *replica) bool { return !r.closed.Load() && !r.mayStop.Load() })
	}
}

// ResignedFor names an outcast in whose favour a replica has resigned, or is "".
func (e *Engine) ResignedFor() string {
	for _, r := range e.all() {
		if outcast := r.resignedFor.Load(); outcast != nil {
			return *outcast
		}
	}
	return ""
}
