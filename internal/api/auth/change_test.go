package auth

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

func step(t *testing.T, dir string, s Step) *Credentials {
	t.Helper()
	if err := ChangeCA(dir, s); err != nil {
		t.Fatal(err)
	}
	return initAndLoad(t, dir)
}

func TestNodesAndClientsOfNeighbouringStepsWorkTogether(t *testing.T) {
	var peers []*tls.Config
	var clients []*tls.Config
	dir := t.TempDir()
	initAndLoad(t, dir)
	for _, s := range []Step{"", AddCA, AddCA, SwitchCA, SwitchCA, DropCA} {
		step(t, dir, s)
		frozen := t.TempDir()
		if err := os.CopyFS(frozen, os.DirFS(dir)); err != nil {
			t.Fatal(err)
		}
		c, err := Load(frozen)
		public, _ := os.ReadFile(filepath.Join(dir, CAFile))
		client := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "localhost"}
		if err != nil || !client.RootCAs.AppendCertsFromPEM(public) {
			t.Fatal(err)
		}
		peers, clients = append(peers, c.PeerTLS()), append(clients, client)
	}
	trusts := []string{"old", "old new", "old new", "old new", "old new", "new"}
	shows := []string{"old", "old", "old", "new", "new", "new"}
	for i := range peers {
		for j := range peers {
			accepts := strings.Contains(trusts[i], shows[j])
			err := handshake(t, peers[i], peers[j])
			if (err == nil) != (accepts && strings.Contains(trusts[j], shows[i])) {
				t.Errorf("nodes after runs %d and %d: %v", i, j, err)
			}
			server := &tls.Config{GetCertificate: peers[j].GetCertificate}
			if err := handshake(t, clients[i], server); (err == nil) != accepts {
				t.Errorf("a client after run %d and a node after run %d: %v", i, j, err)
			}
		}
	}
}

func expectTrouble(t *testing.T, c *Credentials, want string) {
	t.Helper()
	time.Sleep(time.Second) // of the bubble, after which the file is read again
	err := c.Trouble(time.Now())
	if (err == nil) != (want == "") || err != nil && !strings.Contains(err.Error(), want) {
		t.Errorf("got %v, want %q", err, want)
	}
}

func TestStepsOutOfOrderAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		refuse := func(s Step) {
			t.Helper()
			if ChangeCA(dir, s) == nil {
				t.Errorf("%s is taken", s)
			}
		}
		refuse(AddCA)
		skipping := initAndLoad(t, dir)
		refuse(SwitchCA)
		following := step(t, dir, AddCA)
		refuse(DropCA)
		expectTrouble(t, following, "at the step add")
		step(t, dir, SwitchCA)
		refuse(AddCA)
		expectTrouble(t, following, "at the step switch")
		kept := following.DroppedCAs()
		step(t, dir, DropCA)
		expectTrouble(t, skipping, "shares no CA")
		if expectTrouble(t, following, ""); kept != 0 || following.DroppedCAs() != 1 {
			t.Errorf("%d CAs were dropped before the last step, and %d after", kept, following.DroppedCAs())
		}
	})
}

func TestTheCertificateAndTheCAWarnBeforeTheyEnd(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		c, caEnd := initAndLoad(t, dir), time.Now().AddDate(caYears, 0, 0)
		for _, want := range []string{"node.pem expires", "node.pem expires", "node.pem expires", "the CA expires"} {
			time.Sleep(time.Until(c.Expiry().Add(-expiryWarning - time.Hour)))
			expectTrouble(t, c, "")
			time.Sleep(time.Hour)
			expectTrouble(t, c, want)
			initAndLoad(t, dir)
			time.Sleep(time.Second)
		}
		if !c.Expiry().Equal(caEnd) {
			t.Errorf("the certificate is said to last until %v, and its CA ends at %v", c.Expiry(), caEnd)
		}
	})
}
