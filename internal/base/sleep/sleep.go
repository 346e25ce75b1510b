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

// Beat is the grid of the wall clock on which loops that run all day wake. Waking a process costs more than what they do,
// so they do it together.
const Beat = 20 * time.Millisecond

// About is [For] up to the last beat within d, or else the next.
func About(ctx context.Context, d time.Duration) error {
	d = max(d, Beat)
	return For(ctx, d-time.Duration(time.Now().Add(d).UnixNano())%Beat)
}
