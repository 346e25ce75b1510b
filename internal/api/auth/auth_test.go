package auth

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/inventory"
	"github.com/lacuna-archive/lacuna/wire"
)

func initAndLoad(t *testing.T, dir string, hosts ...string) *Credentials {
	t.Helper()
	if _, err := Init(dir, hosts); err != nil {
		t.Fatal(err)
	}
	c, err := Load(dir)
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// handshake returns what either end has against the other.
func handshake(t *testing.T, dialer, listener *tls.Config) error {
	l, err := tls.Listen("tcp", "127.0.0.1:0", listener)
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	served := make(chan error, 1)
	go func() {
		var conn net.Conn
		conn, err := l.Accept()
		if err == nil {
			defer conn.Close()
			err = conn.(*tls.Conn).Handshake()
		}
		served <- err
	}()
	conn, err := tls.Dial("tcp", l.Addr().String(), dialer)
	if err == nil {
		defer conn.Close()
	}
	return errors.Join(err, <-served)
}

func TestOnlyTheClustersNodesConnect(t *testing.T) {
	dir := t.TempDir()
	old := initAndLoad(t, dir, "*.example.org", "192.0.2.1")
	renewed, foreign := initAndLoad(t, dir, "new.example.net"), initAndLoad(t, t.TempDir())
	if err := handshake(t, old.PeerTLS(), renewed.PeerTLS()); err != nil || old.FirstAdmin().Hash != renewed.FirstAdmin().Hash {
		t.Errorf("running Init again made another cluster: %v", err)
	}
	intruder := old.PeerTLS()
	intruder.GetClientCertificate = nil
	for _, intruder.Certificates = range [][]tls.Certificate{nil, {foreign.file.Get().certificate}} {
		if handshake(t, intruder, old.PeerTLS()) == nil {
			t.Error("a node let a stranger in")
		}
	}
	if handshake(t, old.PeerTLS(), foreign.ServerTLS()) == nil {
		t.Error("a node trusted a stranger")
	}

	public, _ := os.ReadFile(filepath.Join(dir, CAFile))
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(public)
	for host, valid := range map[string]bool{"n1.example.org": true, "192.0.2.1": true, "new.example.net": true, "localhost": true, "example.com": false} {
		if err := handshake(t, &tls.Config{RootCAs: roots, ServerName: host}, renewed.ServerTLS()); (err == nil) != valid {
			t.Errorf("a client of %s: %v", host, err)
		}
	}
}

func TestInitKeepsSecretsPrivateAndWhole(t *testing.T) {
	dir := t.TempDir()
	c := initAndLoad(t, dir)
	secret, _ := os.ReadFile(filepath.Join(dir, AdminTokenFile))
	for _, name := range []string{CAKeyFile, NodeFile, AdminTokenFile} {
		if info, err := os.Stat(filepath.Join(dir, name)); err != nil || info.Mode().Perm() != 0o600 {
			t.Errorf("%s: %v, %v", name, info.Mode(), err)
		}
	}
	if Hash(strings.TrimSpace(string(secret))) != c.FirstAdmin().Hash {
		t.Error("nodes would not know the admin token")
	}
	if _, err := Init(dir, []string{"https://n1:7700"}); err == nil {
		t.Error("a URL passed for a host")
	}
	if err := os.Remove(filepath.Join(dir, CAKeyFile)); err != nil {
		t.Fatal(err)
	}
	if _, err := Init(dir, nil); err == nil {
		t.Error("a node's credentials were replaced by another cluster's")
	}
}

type tokens struct{ stale, fresh *inventory.Snapshot }

func (ts tokens) Current() *inventory.Snapshot { return ts.stale }

func (ts tokens) Refresh(context.Context) (*inventory.Snapshot, error) {
	if ts.fresh == nil {
		return nil, errors.New("cut off")
	}
	return ts.fresh, nil
}

func TestIdentify(t *testing.T) {
	stale := inventory.Empty().Apply(&inventory.Change{Tokens: []inventory.Token{
		{Hash: Hash("lacuna_admin"), Role: inventory.Admin},
		{Hash: Hash("lacuna_ayr"), Role: inventory.Write, Sites: []string{"ayr"}},
		{Hash: Hash("lacuna_revoked"), Role: inventory.Admin, Revoked: true},
	}})
	fresh := stale.Apply(&inventory.Change{Tokens: []inventory.Token{{Hash: Hash("lacuna_new"), Role: inventory.Read}}})
	identify := func(ts tokens, header string) (Principal, error) {
		r := httptest.NewRequest(http.MethodGet, "/", nil)
		r.Header.Set("Authorization", header)
		return Identify(ts, r)
	}
	for header, want := range map[string][4]bool{
		"Bearer lacuna_admin":   {true, true, true, true},
		"bearer lacuna_ayr":     {false, false, true, false},
		"Bearer lacuna_new":     {false, true, false, false},
		"Bearer lacuna_revoked": {}, "Bearer lacuna_unknown": {}, "Basic lacuna_admin": {}, "Bearer ": {}, "": {},
	} {
		p, err := identify(tokens{stale, fresh}, header)
		got := [4]bool{p.IsAdmin(), p.ReadsAll(), p.CanWrite("ayr"), p.CanWrite("troon")}
		if got != want || wire.HasCode(err, wire.CodeUnauthorized) != (want == [4]bool{}) {
			t.Errorf("%q: got %v and %v, want %v", header, got, err, want)
		}
	}
	if _, err := identify(tokens{stale: stale}, "Bearer lacuna_new"); !wire.HasCode(err, wire.CodeUnavailable) {
		t.Errorf("a node that is cut off judged a token that it does not know: %v", err)
	}
	if p, err := identify(tokens{stale, fresh}, "Bearer lacuna_first"); p.IsAdmin() || !wire.HasCode(err, wire.CodeUnavailable) {
		t.Errorf("the admin token of the node's credentials, which the leader has yet to record: %v", err)
	}
	if _, err := identify(tokens{stale, fresh}, "Bearer lacuna_unknown"); err == nil || !strings.Contains(err.Error(), NodeFile) {
		t.Errorf("what may be the admin token of newer credentials: %v", err)
	}
}

func TestARenewedFileIsUsedWithoutARestart(t *testing.T) {
	dir, other := t.TempDir(), t.TempDir()
	c := initAndLoad(t, dir)
	initAndLoad(t, dir, "new.example.net")
	client := &tls.Config{RootCAs: c.file.Get().roots, ServerName: "new.example.net"}
	server := c.ServerTLS()
	waittest.Eventually(t, "the new name is served", func() bool { return handshake(t, client, server) == nil })

	initAndLoad(t, other)
	if err := os.Rename(filepath.Join(other, NodeFile), filepath.Join(dir, NodeFile)); err != nil {
		t.Fatal(err)
	}
	waittest.Eventually(t, "another CA's file is reported", func() bool { return c.Trouble(time.Now()) != nil })
	if err := handshake(t, client, server); err != nil {
		t.Errorf("the last good certificate is gone: %v", err)
	}
}

func (tokens) CheckToken(t *inventory.Token) error { return t.Check(0) }

func (tokens) IsFirstAdmin(_ context.Context, hash [32]byte) bool {
	return hash == Hash("lacuna_first") || hash == Hash("lacuna_revoked")
}
