package api

import (
	"cmp"
	"context"
	"net/http"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/query"
	"github.com/lacuna-archive/lacuna/wire"
)

// access is what a route requires of its caller.
type access int

const (
	admin access = iota
	// writer includes administrators. Which sites a writer may touch is up to the endpoint.
	writer
	// overseer may read every site, and so what concerns the whole cluster.
	overseer
	// reader is any token. The request's context limits all its selections to the token's sites.
	reader
	// anyToken leaves it to the endpoint what the caller may see.
	anyToken
	// probe needs no token, so that load balancers and clients can watch a node.
	probe
	// anyone is for what holds no data, and may be linked to from elsewhere.
	anyone
)

type callerKey struct{}

// authorize returns the request with its caller attached, or why it is refused.
func (s *server) authorize(r *http.Request, need access) (*http.Request, error) {
	caller := auth.Operator
	var err error
	switch {
	case !s.Tokens && need == anyone:
		return r, checkHost(r)
	case !s.Tokens:
		if err = cmp.Or(checkHost(r), checkOrigin(r)); err == nil && need == admin {
			err = checkOwner(r)
		} else if err == nil && need < probe {
			err = s.checkGuest(r)
		}
	case need >= probe:
		return r, nil
	default:
		caller, err = auth.Identify(s.Keeper, r)
		s.noteToken(r, err)
	}
	switch {
	case err != nil:
		return r, err
	case caller.IsAdmin():
	case need == admin:
		return r, forbidden("this needs an administrator's token")
	case need == overseer && !caller.ReadsAll():
		return r, errSomeSites
	case need == writer && !caller.IsWriter():
		return r, forbidden("this token may only read: use a write token for the site")
	}
	ctx := context.WithValue(r.Context(), callerKey{}, caller)
	if need == reader && !caller.ReadsAll() {
		ctx = query.WithinSites(ctx, caller.Token().Sites)
	}
	if r.Header.Get(wire.AsStoredHeader) != "" && (r.URL.Path == "/v1/query" || r.URL.Path == "/v1/readings") {
		ctx = query.AsStored(ctx)
	}
	if s.Tokens && (need == admin || need == writer && r.Method != http.MethodGet && r.Method != http.MethodHead) {
		ctx = context.WithValue(ctx, changing{}, true)
	}
	return r.WithContext(ctx), nil
}

// callerOf returns who an authorized request is from.
func callerOf(r *http.Request) auth.Principal {
	caller, _ := r.Context().Value(callerKey{}).(auth.Principal)
	return caller
}

func forbidden(format string, args ...any) error {
	return wire.Errorf(http.StatusForbidden, wire.CodeForbidden, format, args...)
}

var errSomeSites = forbidden("the token is limited to sites, and this concerns all: use a read token for all sites")

// forAllSites keeps a reader's endpoint from those who are limited to some.
func forAllSites(next endpoint) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		if _, limited := query.SitesOf(r.Context()); limited {
			return errSomeSites
		}
		return next(w, r)
	}
}
