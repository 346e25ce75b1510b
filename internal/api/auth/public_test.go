package auth

import (
	"crypto/tls"
	"path/filepath"
	"strings"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/base/reread"
)

func TestOnlyThePublicNameGetsThePublicCertificate(t *testing.T) {
	publicOf := func(hosts ...string) (*reread.Files[*tls.Certificate], *Credentials) {
		dir := t.TempDir()
		issuer := initAndLoad(t, dir, hosts...)
		files, err := reread.New(func(contents [][]byte) (*tls.Certificate, error) {
			pair, err := tls.X509KeyPair(contents[0], contents[0])
			return &pair, err
		}, filepath.Join(dir, NodeFile))
		if err != nil {
			t.Fatal(err)
		}
		return files, issuer
	}
	c := initAndLoad(t, t.TempDir(), "a1.example.org")
	if useless, _ := publicOf("a1.example.org"); c.ShowPublic(useless) == nil {
		t.Error("a certificate that nobody would see was taken")
	}
	public, issuer := publicOf("a1.example.org", "archive.example.org")
	if err := c.ShowPublic(public); err != nil {
		t.Fatal(err)
	}
	for host, signer := range map[string]*Credentials{"archive.example.org": issuer, "a1.example.org": c, "127.0.0.1": c} {
		if err := handshake(t, &tls.Config{RootCAs: signer.file.Get().roots, ServerName: host}, c.ServerTLS()); err != nil {
			t.Errorf("a client of %s: %v", host, err)
		}
	}
	if err := handshake(t, c.PeerTLS(), c.PeerTLS()); err != nil {
		t.Errorf("between nodes: %v", err)
	}
	if err := c.publicTrouble(public.Get().Leaf.NotAfter); err == nil || !strings.Contains(err.Error(), "--tls-cert") {
		t.Errorf("at its end: %v", err)
	}
}
