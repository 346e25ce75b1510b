package query

import (
	"context"
	"net/http"
	"slices"

	"github.com/lacuna-archive/lacuna/internal/catalog"
	"github.com/lacuna-archive/lacuna/wire"
)

// An asker may be limited to some sites. Every selection of machines passes through [Service.Narrow], which adds
// that limit to its matchers, so no way of asking needs a check of its own. Replicas need not know of it: they
// scan only the slices that the plan names, and a slice has one site. See journal/site-tokens.md.

// WithinSites returns a context whose selections see only the machines of some sites.
func WithinSites(ctx context.Context, sites []string) context.Context {
	return withOptions(ctx, func(o *options) { o.sites, o.limited = sites, true })
}

// SitesOf returns the sites that a context is limited to, if it is.
func SitesOf(ctx context.Context) (sites []string, limited bool) {
	o := optionsOf(ctx)
	return o.sites, o.limited
}

func limitToSites(ctx context.Context, matchers catalog.Matchers) (catalog.Matchers, error) {
	sites, limited := SitesOf(ctx)
	if !limited {
		return matchers, nil
	}
	within, err := catalog.MatchSites(sites)
	return append(slices.Clip(matchers), within), err
}

// checkSitesNamed refuses matchers that name a site outside the asker's. Leaving it out would give a total
// that is smaller than the one asked for.
func checkSitesNamed(ctx context.Context, matchers catalog.Matchers) error {
	sites, limited := SitesOf(ctx)
	if !limited {
		return nil
	}
	for _, site := range matchers.NamedSites() {
		if !slices.Contains(sites, site) {
			return ErrOtherSite(site)
		}
	}
	return nil
}

// ErrOtherSite refuses a selection that names a site outside the asker's.
func ErrOtherSite(site string) error {
	return wire.Errorf(http.StatusForbidden, wire.CodeForbidden, "the token is not for the site %.100q: see lacuna token show", site)
}
