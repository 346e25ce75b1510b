package query

import "context"

// ForProducer returns a context in which the time that only some streams have lost is not refused, but shows as holes. Agents
// and relays go by the cluster's horizon, and would wait for an answer until that has passed too.
func ForProducer(ctx context.Context) context.Context {
	return withOptions(ctx, func(o *options) { o.forProducer = true })
}

// horizon returns the earliest time about which the plan's sources may be asked.
func (p *plan) horizon(ctx context.Context) int64 {
	if optionsOf(ctx).forProducer {
		return p.snapshot.Horizon
	}
	if optionsOf(ctx).backup && len(p.selected) > 0 { // it asks for targets by their own names
		return p.snapshot.HorizonOfAll(p.selected, nil)
	}
	return p.snapshot.HorizonOfAll(p.selected, p.targets)
}
