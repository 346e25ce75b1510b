package feedtest

import (
	"net/http"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
)

// Secured is an archive with tokens, for a test in virtual time.
type Secured struct {
	// Writer has a write token for the site "ayr", and uses the Link.
	Admin, Writer *client.Client
	Link          *Link

	cfg   client.Config
	token string
}

// StartSecured starts one in memory.
func StartSecured(t testing.TB) Secured {
	t.Helper()
	option, cfg := nodetest.Secured(t)
	cluster := nodetest.StartInMemory(t, 3, option)
	transport := cluster.Transport.(*http.Transport).Clone()
	transport.TLSClientConfig = cfg.TLS
	cfg.URLs, cfg.Transport = cluster.URLs(), transport
	s := Secured{Admin: newClient(t, cfg), cfg: cfg}
	var err error
	if s.token, err = s.Admin.CreateToken(t.Context(), client.Token{Name: "ayr", Role: "write", Sites: []string{"ayr"}}); err != nil {
		t.Fatal(err)
	}
	return s.Relinked(t)
}

// Relinked returns the same archive over a link of its own.
func (s Secured) Relinked(t testing.TB) Secured {
	t.Helper()
	cfg := s.cfg
	s.Link = &Link{Via: cfg.Transport}
	cfg.Transport, cfg.Patience = s.Link, -1
	cfg.Token = s.token
	s.Writer = newClient(t, cfg)
	return s
}

func newClient(t testing.TB, cfg client.Config) *client.Client {
	t.Helper()
	c, err := client.New(cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

// ForbidBackdating makes all of the past too old for a write token to date, so that its readings wait for an administrator.
func ForbidBackdating(t testing.TB, admin *client.Client) {
	t.Helper()
	if err := admin.SetBackdating(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
}

// bearers is a transport that sends the token which it has for each host.
type bearers struct {
	next   http.RoundTripper
	byHost map[string]string
}

func (b bearers) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.Header.Set("Authorization", "Bearer "+b.byHost[r.URL.Host])
	return b.next.RoundTrip(r)
}

// StartWithWriter starts some archives with tokens, whose own clients are administrators. The transport, which suits [Link.Via], has a
// write token for the site "ayr" at each of them.
func StartWithWriter(t testing.TB, archives int) (clusters []*nodetest.Cluster, writer http.RoundTripper) {
	t.Helper()
	option, cfg := nodetest.Secured(t)
	admins, writers := bearers{client.NewTransport(cfg.TLS), map[string]string{}}, bearers{client.NewTransport(cfg.TLS), map[string]string{}}
	for range archives {
		cluster := nodetest.Start(t, 3, option)
		cfg.URLs = cluster.URLs()
		token, err := newClient(t, cfg).CreateToken(t.Context(), client.Token{Name: "ayr", Role: "write", Sites: []string{"ayr"}})
		if err != nil {
			t.Fatal(err)
		}
		for _, url := range cfg.URLs {
			_, host, _ := strings.Cut(url, "://")
			admins.byHost[host], writers.byHost[host] = cfg.Token, token
		}
		cluster.Transport, clusters = admins, append(clusters, cluster)
	}
	return clusters, writers
}
