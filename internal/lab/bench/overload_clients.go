package bench

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
	"github.com/lacuna-archive/lacuna/wire"
)

// ClientKind is how a client behaves in an overload.
type ClientKind string

// The kinds of client.
const (
	// GoClients are this program's.
	GoClients ClientKind = "go"
	// ReleasedClients behave as the Go client of the third version does. After a refusal they ask another node at once, and then
	// again after 1, 2, 4 and 8 s. They probe a node that owes them a reply every 40 ms, and have a connection for each question.
	ReleasedClients ClientKind = "released"
	// PlainClients open a connection for each attempt, and ask again at once after any failure.
	PlainClients ClientKind = "plain"
)

const releasedProbeEvery = 40 * time.Millisecond

type querier interface {
	Query(ctx context.Context, q client.Query) (*client.Answer, error)
	Close()
}

func newQuerier(kind ClientKind, cfg client.Config) (querier, error) {
	if kind == GoClients {
		return NewMeteredClient(cfg)
	}
	transport := &http.Transport{
		TLSClientConfig: cfg.TLS.Clone(), TLSHandshakeTimeout: timeout, MaxIdleConnsPerHost: 256, DisableKeepAlives: kind == PlainClients,
	}
	transport.TLSClientConfig.NextProtos = []string{"http/1.1"}
	return &eagerClient{Config: cfg, kind: kind, http: &http.Client{Transport: meter{transport}}, nodes: make([]probedNode, len(cfg.URLs))}, nil
}

// eagerClient asks until it has an answer, or its time is up.
type eagerClient struct {
	client.Config
	kind  ClientKind
	http  *http.Client
	nodes []probedNode
}

type probedNode struct {
	owes            atomic.Int32
	probing, spoken atomic.Bool
}

func (c *eagerClient) Close() { c.http.CloseIdleConnections() }

func (c *eagerClient) Query(ctx context.Context, q client.Query) (*client.Answer, error) {
	target, first := "/v1/query?"+q.Values().Encode(), rand.N(len(c.nodes))
	for attempt := 0; ; attempt++ {
		body, err := c.await(ctx, (first+attempt)%len(c.nodes), target)
		if err == nil {
			return wire.DecodeJSONAnswer(body)
		}
		if c.kind == ReleasedClients && attempt > 0 {
			_ = sleep.For(ctx, (time.Second+rand.N(time.Second/4))<<min(attempt-1, 3)) // ctx is looked at next
		}
		if ctx.Err() != nil {
			return nil, err
		}
	}
}

func (c *eagerClient) await(ctx context.Context, node int, target string) ([]byte, error) {
	n := &c.nodes[node]
	n.owes.Add(1)
	defer n.owes.Add(-1)
	defer n.spoken.Store(true)
	if c.kind == ReleasedClients && !n.probing.Swap(true) {
		go c.probe(node)
	}
	return c.get(ctx, node, target)
}

// probe goes on while the node owes a reply.
func (c *eagerClient) probe(node int) {
	n := &c.nodes[node]
	defer n.probing.Store(false)
	for time.Sleep(releasedProbeEvery); n.owes.Load() > 0; time.Sleep(releasedProbeEvery) {
		if !n.spoken.Swap(false) {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			_, _ = c.get(ctx, node, "/v1/ready") // only its load matters
			cancel()
		}
	}
}

func (c *eagerClient) get(ctx context.Context, node int, target string) ([]byte, error) {
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, c.URLs[node]+target, nil)
	if err != nil {
		return nil, err
	}
	req.Header.Set("Authorization", "Bearer "+c.Token)
	resp, err := c.http.Do(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err == nil && resp.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s: %s", resp.Status, body)
	}
	return body, err
}

// secure starts the nodes again with TLS and tokens, since handshakes are much of what an overload costs.
func (a *archive) secure(ctx context.Context) error {
	dir := filepath.Join(filepath.Dir(a.Nodes[0].Dir), "credentials")
	if _, err := auth.Init(dir, nil); err != nil {
		return err
	}
	ca, errCA := os.ReadFile(filepath.Join(dir, auth.CAFile))
	token, errToken := os.ReadFile(filepath.Join(dir, auth.AdminTokenFile))
	if err := errors.Join(errCA, errToken, a.Stop()); err != nil {
		return err
	}
	trust := &tls.Config{RootCAs: x509.NewCertPool()}
	trust.RootCAs.AppendCertsFromPEM(ca)
	for _, n := range a.Nodes {
		n.Secure(dir, trust)
	}
	a.config.URLs, a.config.TLS, a.config.Token = a.URLs(), trust, strings.TrimSpace(string(token))
	if _, err := a.Restart(ctx, a.Nodes...); err != nil {
		return err
	}
	c, err := client.New(a.config)
	if err != nil {
		return err
	}
	defer c.Close()
	_, err = c.Cluster(ctx) // which waits until the nodes know the token
	return err
}
