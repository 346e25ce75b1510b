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
	// Writer has a write token for the site "ayr", and uses the Link. So does LinkedAdmin, with an administrator's.
	Admin, Writer, LinkedAdmin *client.Client
	Link                       *Link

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
	s.LinkedAdmin = newClient(t, cfg)
	cfg.Token = s.token
	s.Writer = newClient(t, cfg)
	return s
}

// RoundTrip takes a request for any address to the archive, as an administrator's.
func (s Secured) RoundTrip(r *http.Request) (*http.Response, error) {
	r = r.Clone(r.Context())
	r.URL.Scheme, r.URL.Host, _ = strings.Cut(s.cfg.URLs[0], "://")
	r.Header.Set("Authorization", "Bearer "+s.cfg.Token)
	return s.cfg.Transport.RoundTrip(r)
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
