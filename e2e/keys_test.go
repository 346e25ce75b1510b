package e2e

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/internal/base/knowntest"
	"github.com/lacuna-archive/lacuna/internal/base/vfs"
	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/internal/peer"
)

// revokedGrace is how long the key of a node that runs outlasts its removal.
const revokedGrace = 2 * time.Second

// keyed is a cluster of four whose nodes each have a folder of credentials.
type keyed struct {
	*nodetest.Cluster
	t        *testing.T
	operator string
	folders  map[string]string
	admin    *client.Client
}

// startKeyed gives the named nodes keys of their own. With none, all share one.
func startKeyed(t *testing.T, holders ...string) *keyed {
	k := &keyed{t: t, operator: t.TempDir(), folders: map[string]string{}}
	k.issue(holders...)
	k.Cluster = nodetest.StartInMemory(t, 4, func(cfg *node.Config) {
		k.folders[cfg.Name] = t.TempDir()
		k.handOut(cfg.Name)
		cfg.Credentials = k.load(k.folders[cfg.Name])
	})
	transport := k.Transport.(*http.Transport)
	transport.TLSClientConfig = &tls.Config{RootCAs: x509.NewCertPool()}
	transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(k.read(k.operator, auth.CAFile))
	k.askOnly(k.URLs()[:3]...)
	return k
}

func (k *keyed) askOnly(urls ...string) {
	token := strings.TrimSpace(string(k.read(k.operator, auth.AdminTokenFile)))
	admin, err := client.New(client.Config{URLs: urls, Transport: k.Transport, Token: token})
	must(k.t, err)
	k.t.Cleanup(func() { admin.Close() })
	k.admin = admin
}

func (k *keyed) read(folder, name string) []byte {
	data, err := os.ReadFile(filepath.Join(folder, name))
	must(k.t, err)
	return data
}

func (k *keyed) issue(nodes ...string) {
	_, err := auth.Init(k.operator, nil, nodes...)
	must(k.t, err)
}

func (k *keyed) load(folder string) *auth.Credentials {
	credentials, err := auth.Load(folder)
	must(k.t, err)
	return credentials
}

func (k *keyed) copyKey(from, to string) string {
	must(k.t, vfs.WriteFile(vfs.OS, filepath.Join(to, auth.NodeFile), k.read(from, auth.NodeFile)))
	return to
}

// handOut gives a node its own file if there is one, and else the shared one.
func (k *keyed) handOut(name string) {
	from := k.operator
	if slices.Contains(auth.Holders(from), name) {
		from = auth.FolderOf(from, name)
	}
	k.copyKey(from, k.folders[name])
}

// keep copies the key that a node has now.
func (k *keyed) keep(name string) *auth.Credentials {
	return k.load(k.copyKey(k.folders[name], k.t.TempDir()))
}

// expectRefusal greets n1 with a key, under a name.
func (k *keyed) expectRefusal(key *auth.Credentials, name, reason string) {
	k.t.Helper()
	listener, err := memnet.New(0).Start(name).Listen("127.0.0.1:1")
	must(k.t, err)
	caller := peer.New(peer.Config{Name: name, Listener: listener, TLS: key.PeerTLS(),
		Dial: func(ctx context.Context, _, address string) (net.Conn, error) {
			return k.Transport.(*http.Transport).DialContext(ctx, "tcp", address)
		}})
	defer caller.Close()
	caller.SetPeers(map[string]string{"n1": k.Config(0).PeerListen})
	time.Sleep(time.Second)
	if err := caller.Refusal(); err == nil || !strings.Contains(err.Error(), reason) {
		k.t.Errorf("%s gets %v, and not %q", name, err, reason)
	}
}

func (k *keyed) remove(name string) {
	must(k.t, k.admin.SetMemberState(k.t.Context(), name, "leaving"))
	waittest.Eventually(k.t, name+" is removed", func() bool {
		members, err := k.admin.CurrentMembers(k.t.Context())
		return err == nil && !slices.ContainsFunc(members, func(m client.Member) bool { return m.Name == name })
	})
}

func (k *keyed) awaitWarnings(text string, want int) {
	k.t.Helper()
	waittest.Eventually(k.t, "the warnings are as expected", func() bool {
		status, err := k.admin.Cluster(k.t.Context())
		return err == nil && strings.Count(strings.Join(status.Warnings, "\n"), text) == want
	})
}

func TestARemovalRevokesTheNodesKey(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		k := startKeyed(t, "n1", "n2", "n3", "n4")
		first := k.keep("n4")
		k.issue("n5")
		k.handOut("n4")
		k.Stop(3)
		k.remove("n4")
		for _, key := range []*auth.Credentials{first, k.keep("n4")} {
			k.expectRefusal(key, "n4", "revoked")
			k.expectRefusal(key, "n2", `the certificate of node "n4"`)
			k.expectRefusal(key, "n9", `the certificate of node "n4"`)
		}

		k.Start(3) // it was away, and learns of its removal only from being refused
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if err := k.Node(3).Run(ctx); err != nil || ctx.Err() != nil {
			t.Errorf("the removed node does not end in good order: %v, %v", err, ctx.Err())
		}
		k.Stop(3)
		k.Stop(1)
		k.Wipe(1)
		k.Start(1)
		k.Join()
		k.WaitReady()

		mistaken := *k.Config(3)
		mistaken.Credentials = k.keep("n2")
		if _, err := node.Start(mistaken); err == nil || !strings.Contains(err.Error(), "lacuna init --node n4") {
			t.Errorf("a start with another node's file gives %v", err)
		}
	})
}

func TestARemovalCanBeFollowedThroughTheRemovedNode(t *testing.T) {
	t.Parallel()
	for i, name := range []string{"n1", "n2"} {
		waittest.InVirtualTime(t, func(t *testing.T) {
			k := startKeyed(t, "n1", "n2", "n3", "n4")
			key := k.keep(name)
			k.askOnly(k.URLs()[i])
			k.remove(name)
			time.Sleep(revokedGrace)
			if name != "n1" { // whom it would greet
				k.expectRefusal(key, name, "revoked")
			}
		})
	}
}

func TestNodesThatShareAKeyGetTheirOwnWhileServing(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		k := startKeyed(t)
		shared := k.keep("n4")
		fleet(t, k.admin, 1)
		k.remove("n4")
		k.Stop(3)
		k.expectRefusal(shared, "n9", "lacuna init --node n9")
		k.issue("n1", "n2", "n3", "n4")
		time.Sleep(revokedGrace)
		k.expectRefusal(k.load(auth.FolderOf(k.operator, "n4")), "n4", "revoked") // though it never showed that key
		for i, name := range []string{"n1", "n2", "n3"} {
			k.awaitWarnings("shared node.pem", 3-i)
			k.handOut(name)
			for n := range int64(30) {
				result, err := k.admin.Write(t.Context(), &client.Write{Runs: []client.Run{runOf(0, 30*int64(i)+n+1, 1)}})
				must(t, err)
				must(t, result.Err())
				time.Sleep(200 * time.Millisecond)
			}
		}
		k.awaitWarnings("shared node.pem", 0)
		k.expectRefusal(shared, "n2", "needs its own")
		k.WaitReady()
	})
}

func TestASharedKeyAloneIsNoMembersOnceANodeHasLeftWithIt(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		k := startKeyed(t)
		shared := k.keep("n4")
		k.Wipe(1) // until then it is
		k.Start(1)
		k.WaitReady()
		k.remove("n4")
		k.Stop(3)
		k.Stop(1)
		k.expectRefusal(shared, "n2", "nodes/n2/node.pem")
		k.Start(1)
		k.WaitReady()

		k.Wipe(1)
		k.Start(1)
		time.Sleep(10 * time.Second)
		if k.Node(1).Ready() == nil {
			t.Error("an empty folder with the shared key has passed for n2")
		}
		k.issue("n2")
		k.handOut("n2")
		k.WaitReady()
	})
}

func TestAMemberWithADamagedSecretReturnsByTheStepThatItNames(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		k := startKeyed(t)
		k.remove("n4")
		k.Stop(3)
		k.Stop(1)
		must(t, vfs.WriteFile(vfs.OS, filepath.Join(k.Config(1).Dir, "inventory", "secret"), []byte("x")))
		k.Start(1)
		waittest.Eventually(t, "n2 names the step", func() bool {
			return strings.Contains(fmt.Sprint(k.Node(1).Ready()), "lacuna init --node n2")
		})
		k.issue("n2")
		k.handOut("n2")
		k.WaitReady()
	})
}

// pose serves with a node's key, and counts the requests that it gets.
func (k *keyed) pose(key *auth.Credentials, got *atomic.Int64) func(context.Context, string) (net.Conn, error) {
	network := memnet.New(0)
	listener, err := network.Start("impostor").Listen("127.0.0.1:1")
	must(k.t, err)
	server := &http.Server{ReadHeaderTimeout: time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		got.Add(1)
		_, _ = w.Write([]byte("{}"))
	})}
	go server.Serve(tls.NewListener(listener, key.ServerTLS())) //nolint:errcheck // it ends with Close
	k.t.Cleanup(func() { server.Close() })
	dialer := network.Start("client")
	return func(ctx context.Context, _ string) (net.Conn, error) {
		return dialer.Dial(ctx, "127.0.0.1:1")
	}
}

func TestAClientThatHasHeardOfARemovalSendsNothingToThatKey(t *testing.T) {
	t.Parallel()
	for _, holders := range [][]string{{"n1", "n2", "n3", "n4"}, nil} {
		waittest.InVirtualTime(t, func(t *testing.T) {
			k := startKeyed(t, holders...)
			var got atomic.Int64
			var posing atomic.Bool
			impostor, plain := k.pose(k.keep("n4"), &got), k.Transport.(*http.Transport)
			transport := client.NewTransport(plain.TLSClientConfig)
			transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
				if posing.Load() && address == k.Config(3).Listen {
					return impostor(ctx, address)
				}
				return plain.DialContext(ctx, network, address)
			}
			token := strings.TrimSpace(string(k.read(k.operator, auth.AdminTokenFile)))
			asker, err := client.New(client.Config{URLs: k.URLs(), Transport: transport, Token: token})
			must(t, err)
			defer asker.Close()
			k.remove("n4")
			k.Stop(3)
			k.issue("n1", "n2", "n3")
			for _, name := range []string{"n1", "n2", "n3"} {
				k.handOut(name)
			}
			time.Sleep(10 * time.Second)
			for range 40 {
				_, err := asker.Cluster(t.Context())
				must(t, err)
				posing.Store(true)
				time.Sleep(time.Second)
			}
			if got.Load() > 0 {
				t.Errorf("the removed key got %d requests", got.Load())
			}
		})
	}
}

func TestKnownIssueOfUntoldClientsThatTrustARemovedKey(t *testing.T) {
	t.Parallel()
	waittest.InVirtualTime(t, func(t *testing.T) {
		k := startKeyed(t, "n1", "n2", "n3", "n4")
		file := k.read(k.folders["n4"], auth.NodeFile)
		k.remove("n4")
		time.Sleep(revokedGrace)
		kept, err := tls.X509KeyPair(file, file)
		must(t, err)
		trust := x509.VerifyOptions{Roots: k.Transport.(*http.Transport).TLSClientConfig.RootCAs, DNSName: "127.0.0.1"}
		var found error
		if _, err := kept.Leaf.Verify(trust); err == nil {
			found = errors.New("clients trust the removed node's certificate")
		}
		knowntest.Open(t, "clients trust", found)
	})
}
