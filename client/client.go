// Package client talks to a Lacuna archive, and defines what travels over its
// HTTP API.
//
// A [Client] declares machines, writes numbered readings and asks questions.
// Give it several nodes: it moves on from one that is dead, frozen or not ready.
// A [Producer] numbers readings and delivers them in the background. To keep
// them on disk instead, combine a [Counter], a [Queue] and [Client.Drain].
//
// All times are Unix milliseconds. What the archive turns down comes back as an *[Error].
package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

const jsonType, formType = "application/json", "application/x-www-form-urlencoded"

// Config says how to reach an archive.
type Config struct {
	// URLs are the addresses of one or more nodes. Any node takes any request.
	URLs []string
	// Token is sent as a bearer token; beyond loopback, only over TLS.
	Token string
	// RenewedToken, if set, is asked before each request for the token that has replaced Token.
	RenewedToken func() string
	// TLS, if set, replaces the default settings, usually to trust the cluster's own CA.
	TLS *tls.Config
	// RenewedRoots, if set, is asked before each connection for the CAs that have replaced those of TLS.
	RenewedRoots func() *x509.CertPool
	// Patience is how long a call keeps trying while no node will take it. Zero means
	// 30 seconds. If it is negative, a call tries each node once. It does not limit
	// a call that a living node is working on: the context does.
	Patience time.Duration
	// Producer says that the client declares and asks only in order to write.
	// Those calls then go where its writes go, on the same connection.
	Producer bool
	// JSON makes the client use JSON where it would use the binary encoding.
	JSON bool
	// Transport, if set, replaces the client's own, and TLS is not used.
	Transport http.RoundTripper
}

// Client is safe for use by many goroutines.
type Client struct {
	http     *http.Client
	nodes    []*node
	turn     atomic.Uint64
	calls    atomic.Int64 // that took a turn
	home     home
	speeds   speeds
	budget   budget
	receipt  heldReceipt
	producer bool
	token    func() string
	roots    func() *x509.CertPool
	revoked  revocations
	patience time.Duration
	// introduction is what requests say of their producer, with the header that says it.
	introduction struct {
		sync.Mutex
		Introduction
		header string
	}
	// format is the media type of writes, answers and readings.
	format string
	// life ends with Close, and with it any probe.
	life context.Context
	end  context.CancelFunc
}

// New returns a client. It connects when it is first used.
func New(cfg Config) (*Client, error) {
	if len(cfg.URLs) == 0 {
		return nil, errors.New("no node is named: give an address such as http://127.0.0.1:7700")
	}
	if err := CheckToken(cfg.Token); err != nil {
		return nil, err
	}
	if cfg.RenewedToken == nil {
		cfg.RenewedToken = func() string { return cfg.Token }
	}
	c := &Client{token: cfg.RenewedToken, roots: cfg.RenewedRoots, patience: cmp.Or(cfg.Patience, 30*time.Second), format: MediaType}
	c.producer = cfg.Producer
	if cfg.JSON {
		c.format = jsonType
	}
	for _, address := range cfg.URLs {
		base, err := parseAddress(strings.TrimSpace(address), cfg.Token+c.token() != "")
		if err != nil {
			return nil, err
		}
		c.nodes = append(c.nodes, &node{client: c, base: base})
	}
	c.turn.Store(rand.Uint64N(uint64(len(c.nodes))))
	c.home.order = rand.Perm(len(c.nodes))
	c.http = &http.Client{
		Transport:     cfg.Transport,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
	if cfg.Transport == nil {
		c.http.Transport = NewTransport(cfg.TLS)
	}
	c.life, c.end = context.WithCancel(context.Background())
	return c, nil
}

// CheckToken refuses what cannot be sent as a token.
func CheckToken(token string) error {
	if strings.ContainsFunc(token, func(r rune) bool { return r <= ' ' || r > '~' }) {
		return errors.New("the token holds a space or an unprintable character: give it exactly as it was issued")
	}
	return nil
}

// errNoAddress does not repeat the address, any part of which may be a secret.
var errNoAddress = errors.New("a URL is not a node's address: write http://HOST:PORT or https://HOST:PORT, without a user, password or query")

func parseAddress(address string, hasToken bool) (string, error) {
	u, err := url.Parse(address)
	if err != nil || (u.Scheme != "http" && u.Scheme != "https") || u.Host == "" || strings.Contains(address, "@") || u.RawQuery != "" || u.Fragment != "" {
		return "", errNoAddress
	}
	loopback := u.Hostname() == "localhost" || net.ParseIP(u.Hostname()).IsLoopback()
	if hasToken && u.Scheme == "http" && !loopback {
		return "", fmt.Errorf("%s would carry the token in the clear: use https", address)
	}
	return strings.TrimSuffix(u.String(), "/"), nil
}

// Close releases the client's connections.
func (c *Client) Close() {
	c.end()
	c.http.CloseIdleConnections()
}
