package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"slices"
	"time"

	"github.com/lacuna-archive/lacuna/wire"
)

const dialTimeout = 10 * time.Second

// NewTransport returns the transport that a client uses by default, for programs that want to wrap
// it in [Config.Transport]. Change its fields in place: a clone goes on dialling by the original's.
// Name a proxy in HTTPS_PROXY: through one in the field Proxy, net/http heeds no renewed CA.
func NewTransport(config *tls.Config) *http.Transport {
	// HTTP/1.1 gives each call a connection, so a backlog never queues ahead of a live reading.
	t := &http.Transport{
		Proxy:               proxyFromEnvironment(),
		DialContext:         dial,
		TLSClientConfig:     config,
		TLSHandshakeTimeout: dialTimeout,
		MaxIdleConnsPerHost: 256,
		IdleConnTimeout:     90 * time.Second,
	}
	t.DialTLSContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		return dialTLS(ctx, t, network, address)
	}
	return t
}

// rootsKey carries Config.RenewedRoots to the dial, also through a transport that a program has wrapped.
type rootsKey struct{}

var errHandshakeTimeout = errors.New("TLS handshake timeout")

// queuedKey holds, in a request's context, a func() to call when a node says that the handshake is queued.
type queuedKey struct{}

type producerKey struct{}

// asProducer marks a request as a producer's. The transport lets a dial outlive its request, but
// keeps the values of its context, so the value is the request's own context.
func asProducer(ctx context.Context) context.Context {
	return context.WithValue(ctx, producerKey{}, ctx)
}

func dial(ctx context.Context, network, address string) (net.Conn, error) {
	keepAlive := 5 * time.Second // ends a stream from a node that is gone
	if ctx.Value(producerKey{}) != nil {
		keepAlive = time.Minute // the next write finds out, and a federation's probes would outnumber its writes
	}
	return (&net.Dialer{Timeout: dialTimeout, KeepAlive: keepAlive}).DialContext(ctx, network, address)
}

func configFor(ctx context.Context, t *http.Transport, host string) *tls.Config {
	config := cmp.Or(t.TLSClientConfig, new(tls.Config)).Clone()
	if roots, renewed := ctx.Value(rootsKey{}).(func() *x509.CertPool); renewed {
		config.RootCAs = roots()
	}
	config.ServerName = cmp.Or(config.ServerName, host)
	if len(config.NextProtos) == 0 {
		config.NextProtos = []string{"http/1.1"}
	}
	return config
}

// dialTLS says in the handshake whether it dials for a producer. By that sign, a node lets askers pass
// a crowd of producers. A producer waits for as long as the node says that it is queued, and hangs up
// as soon as its request has ended.
func dialTLS(ctx context.Context, t *http.Transport, network, address string) (net.Conn, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	host, _, _ := net.SplitHostPort(address) // the dial refuses a bad one
	config := configFor(ctx, t, host)
	if request, producing := ctx.Value(producerKey{}).(context.Context); producing {
		config.NextProtos = append(slices.Clip(config.NextProtos), wire.ProducerProtocol)
		defer context.AfterFunc(request, func() { cancel(context.Canceled) })()
	}
	raw, err := connect(ctx, t, network, address)
	if err != nil {
		return nil, err
	}
	limit := cmp.Or(t.TLSHandshakeTimeout, dialTimeout)
	timeout := time.AfterFunc(limit, func() { cancel(errHandshakeTimeout) })
	defer timeout.Stop()
	queued, _ := ctx.Value(queuedKey{}).(func())
	raw = reassured{raw, func() {
		if timeout.Reset(limit); queued != nil {
			queued()
		}
	}}
	conn := tls.Client(raw, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		raw.Close()
		return nil, &net.OpError{Op: "dial", Net: network, Addr: raw.RemoteAddr(), Err: cmp.Or(context.Cause(ctx), err)}
	}
	return conn, nil
}

// reassured tells heard of each [wire.StillQueued].
type reassured struct {
	net.Conn
	heard func()
}

func (r reassured) Read(p []byte) (int, error) {
	n, err := r.Conn.Read(p)
	if bytes.HasPrefix(p[:n], []byte(wire.StillQueued)) {
		r.heard()
	}
	return n, err
}
