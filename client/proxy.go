package client

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"golang.org/x/net/http/httpproxy"
	"golang.org/x/net/proxy"
)

// Behind a proxy, net/http makes the handshake itself, without the checks of dialTLS. So it is told of no proxy for
// https, and the dial makes the tunnel.

const tunnelTimeout, longestProxyReply = time.Minute, 1 << 20

// tunnelKey holds, in a request's context, where to put the proxy of an https address.
type tunnelKey struct{}

func proxyFromEnvironment() func(*http.Request) (*url.URL, error) {
	proxyOf := httpproxy.FromEnvironment().ProxyFunc()
	return func(r *http.Request) (*url.URL, error) {
		via, err := proxyOf(r.URL)
		if r.URL.Scheme != "https" {
			return via, err
		}
		if asked, dialling := r.Context().Value(tunnelKey{}).(**url.URL); dialling {
			*asked = via
		}
		return nil, err
	}
}

// connect reaches an https address through the environment's proxy, unless a program has replaced the transport's Proxy.
func connect(ctx context.Context, t *http.Transport, network, address string) (net.Conn, error) {
	var via *url.URL
	if t.Proxy != nil {
		r := &http.Request{URL: &url.URL{Scheme: "https", Host: address}}
		_, _ = t.Proxy(r.WithContext(context.WithValue(ctx, tunnelKey{}, &via))) // its error ends a request before the dial
	}
	if via == nil {
		return t.DialContext(ctx, network, address)
	}
	ctx, cancel := context.WithTimeout(ctx, tunnelTimeout)
	defer cancel()
	conn, err := tunnel(ctx, t, via, address)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: fmt.Errorf("the proxy %s: %w", via.Host, err)}
	}
	return conn, nil
}

func tunnel(ctx context.Context, t *http.Transport, via *url.URL, address string) (net.Conn, error) {
	if strings.HasPrefix(via.Scheme, "socks") {
		socks, err := proxy.FromURL(via, dialer(t.DialContext))
		if err != nil {
			return nil, err
		}
		return socks.(proxy.ContextDialer).DialContext(ctx, "tcp", address)
	}
	port := map[string]string{"http": "80", "https": "443"}[via.Scheme]
	raw, err := t.DialContext(ctx, "tcp", net.JoinHostPort(via.Hostname(), cmp.Or(via.Port(), port)))
	if err != nil {
		return nil, err
	}
	conn := raw
	if via.Scheme == "https" {
		conn = tls.Client(raw, configFor(ctx, t, via.Hostname()))
	}
	keep := context.AfterFunc(ctx, func() { raw.Close() })
	if err = askForTunnel(conn, via.User, address); !keep() || err != nil {
		raw.Close()
		return nil, cmp.Or(ctx.Err(), err)
	}
	return conn, nil
}

func askForTunnel(conn net.Conn, user *url.Userinfo, address string) error {
	r := &http.Request{Method: http.MethodConnect, URL: &url.URL{Opaque: address}, Host: address, Header: http.Header{}}
	if user != nil {
		password, _ := user.Password()
		r.Header.Set("Proxy-Authorization", "Basic "+base64.StdEncoding.EncodeToString([]byte(user.Username()+":"+password)))
	}
	if err := r.Write(conn); err != nil {
		return err
	}
	// The buffer takes nothing of the node's, which does not speak first.
	reply, err := http.ReadResponse(bufio.NewReader(io.LimitReader(conn, longestProxyReply)), r) //nolint:bodyclose // it is the tunnel
	if err == nil && reply.StatusCode != http.StatusOK {
		err = errors.New(reply.Status)
	}
	return err
}

type dialer func(ctx context.Context, network, address string) (net.Conn, error)

func (d dialer) Dial(network, address string) (net.Conn, error) {
	return d(context.Background(), network, address)
}

func (d dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	return d(ctx, network, address)
}
