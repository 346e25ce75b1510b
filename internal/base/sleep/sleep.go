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
