package e2e

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
)

// shorten gives a node a certificate that ends at some time.
func (k *keyed) shorten(name string, end time.Time) {
	authority := k.read(k.operator, auth.CAKeyFile)
	ca, err := tls.X509KeyPair(authority, authority)
	must(k.t, err)
	first, rest := pem.Decode(k.read(k.folders[name], auth.NodeFile))
	var file []byte
	for ; first.Type != "CERTIFICATE"; first, rest = pem.Decode(rest) {
		file = append(file, pem.EncodeToMemory(first)...)
	}
	leaf, err := x509.ParseCertificate(first.Bytes)
	must(k.t, err)
	leaf.NotAfter = end
	first.Bytes, err = x509.CreateCertificate(rand.Reader, leaf, ca.Leaf, leaf.PublicKey, ca.PrivateKey)
	must(k.t, err)
	file = append(append(file, pem.EncodeToMemory(first)...), rest...)
	must(k.t, vfs.WriteFile(vfs.OS, filepath.Join(k.folders[name], auth.NodeFile), file))
}

func says(err error, text string) bool { return err != nil && strings.Contains(err.Error(), text) }

func TestAnExpiredCertificateIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		k := startKeyed(t)
		k.askOnly(k.URL(0))
		end, expiring := time.Now().Add(5*time.Second), []string{"n2", "n3", "n4"}
		for _, name := range expiring {
			k.shorten(name, end)
		}
		expired := k.keep("n2")
		waittest.Eventually(t, "the certificates expire", func() bool { return time.Since(end) > time.Second })
		k.expectRefusal(expired, "n9", "it refuses this node's certificate")
		k.Stop(0) // open connections would go on
		k.Isolate(1)
		k.Start(0)
		waittest.Eventually(t, "n2 misses its peers", func() bool { return k.Node(1).Ready() != nil })
		k.Heal()

		const theirs = "its certificate expired on"
		waittest.Eventually(t, "both ends name the certificate", func() bool {
			return says(k.Node(0).Ready(), theirs) && says(k.Node(1).Ready(), "on node n2, node.pem expired on")
		})
		_, err := k.admin.CurrentMembers(t.Context())
		if !says(err, theirs) {
			t.Errorf("a request gets %v", err)
		}

		for _, name := range expiring {
			k.handOut(name)
		}
		k.WaitReady()
		for i := range 4 {
			waittest.Eventually(t, "nobody is refused", func() bool { return k.Node(i).Refusal() == nil })
		}
	})
}

func TestAnotherCAIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		k, other := startKeyed(t), t.TempDir()
		_, err := auth.Init(other, nil)
		must(t, err)
		k.expectRefusal(k.load(other), "n9", "under a CA that this node trusts")
	})
}
