package client

import "context"

type clockSiteKey struct{}

// TellingClock returns a context whose requests tell what this machine's clock shows, as that of a site. /v1/time takes it as a
// witness of the archive's time.
func TellingClock(ctx context.Context, site string) context.Context {
	return context.WithValue(ctx, clockSiteKey{}, site)
}
