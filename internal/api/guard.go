package api

import (
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"github.com/lacuna-archive/lacuna/internal/base/localuser"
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
	local, _ := r.Context().Value(http.LocalAddrContextKey).(net.Addr)
	remote, err := netip.ParseAddrPort(r.RemoteAddr)
	if err != nil || !localuser.IsOther(local, net.TCPAddrFromAddrPort(remote)) {
		return nil
	}
	return forbidden("a node without credentials takes this only from its own user and root: " +
		"run the command as one of those, or set up credentials with lacuna init")
}
