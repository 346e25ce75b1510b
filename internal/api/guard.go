package api

import (
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/base/localuser"
	"github.com/lacuna-archive/lacuna/wire"
)

// A node without tokens trusts every program on its machine, and a browser is
// one of them. These checks keep the pages that it shows from borrowing that trust.

// checkHost defeats DNS rebinding, by which a page's own name comes to mean
// this machine: the browser still sends that name.
func checkHost(r *http.Request) error {
	if isLoopback(r.Host) {
		return nil
	}
	return forbidden(
		"a node without credentials answers only to localhost and loopback addresses, not to %.100q: use http://127.0.0.1, or set up credentials with lacuna init", r.Host)
}

// checkOrigin refuses what a browser sends on behalf of any page but the node's own.
func checkOrigin(r *http.Request) error {
	site, origin := r.Header.Get("Sec-Fetch-Site"), r.Header.Get("Origin")
	if (site == "" || site == "none" || site == "same-origin") && (origin == "" || origin == "http://"+r.Host) {
		return nil
	}
	return forbidden(
		"a web page from elsewhere may not use a node without credentials: open the address yourself, or use the node's own page")
}

// isLoopback takes a host, with or without a port.
func isLoopback(hostPort string) bool {
	host := (&url.URL{Host: hostPort}).Hostname()
	address, err := netip.ParseAddr(host)
	return err == nil && address.IsLoopback() || strings.EqualFold(host, "localhost")
}

// checkOwner refuses the other users of the machine what only an administrator may do.
func checkOwner(r *http.Request) error {
	if _, refused := (localuser.Guests{}).Refuse(r.Context()); !refused {
		return nil
	}
	return forbidden("a node without credentials takes this only from its own user and root: " +
		"run the command as one of those, or set up credentials with lacuna init")
}

// checkGuest gives a 401, after which agents and relays keep their readings and try again.
func (s *server) checkGuest(r *http.Request) error {
	name, refused := s.Guests.Refuse(r.Context())
	if !refused {
		return nil
	}
	return wire.Errorf(http.StatusUnauthorized, wire.CodeUnauthorized, "this node has no credentials, and does not admit the user %s: "+
		"start it with --allow-user %[1]s, or set up credentials with lacuna init", name)
}
