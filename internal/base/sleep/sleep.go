// Package sleep waits for time to pass, unless a context ends first.
package sleep

import (
	"context"
	"time"
)

// For returns after d, or once ctx has ended. The error is that of ctx.
func For(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return ctx.Err()
}

// Until is [For] up to a time.
func Until(ctx context.Context, t time.Time) error { return For(ctx, time.Until(t)) }

// Beat is the time between two moments at which a node does its periodic work. Waking an idle process costs more than most of that.
const Beat = 20 * time.Millisecond

// ToBeat shortens a wait so that it ends on a beat, if one falls into it. Beats go by the wall clock, so nodes share them too.
func ToBeat(d time.Duration) time.Duration {
	over := time.Duration(time.Now().Add(d).UnixNano()) % Beat
	if over < d {
		return d - over
	}
	return d
}

// Poll is [For] between the turns of a loop that never ends. It may return up to a beat sooner.
func Poll(ctx context.Context, d time.Duration) error { return For(ctx, ToBeat(d)) }
