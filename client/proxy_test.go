package client

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/api/auth"
	"github.com/lacuna-archive/lacuna/wire"
)

// hiddenHost can be reached through the proxy alone.
const hiddenHost = "archive.invalid"

// hiddenNode says in each reply that n2 is removed.
type hiddenNode struct {
	address  string
	tls      *tls.Config
	roots    *x509.CertPool
	requests atomic.Int64
}

func listenLocally(t *testing.T) net.Listener {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

func newHiddenNode(t *testing.T, operator, name string) *hiddenNode {
	_, errInit := auth.Init(operator, []string{hiddenHost, "127.0.0.1"}, name)
	key, errKey := auth.Load(auth.FolderOf(operator, name))
	ca, err := os.ReadFile(filepath.Join(operator, auth.CAFile))
	if err := errors.Join(errInit, errKey, err); err != nil {
		t.Fatal(err)
	}
	l := listenLocally(t)
	n := &hiddenNode{address: l.Addr().String(), tls: key.ServerTLS(), roots: x509.NewCertPool()}
	n.roots.AppendCertsFromPEM(ca)
	server := &http.Server{ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0)}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		n.requests.Add(1)
		w.Header().Set(wire.RevokedHeader, wire.NodeSubject("n2"))
		_, _ = io.WriteString(w, "{}")
	})
	server.SetKeepAlivesEnabled(false)
	go server.Serve(tls.NewListener(l, n.tls)) //nolint:errcheck // it ends with the listener
	return n
}

// admitHTTP and admitSOCKS tell whether the user "u" with the password "p" has asked for hiddenHost.
func admitHTTP(c net.Conn) bool {
	r, err := http.ReadRequest(bufio.NewReader(c))
	if err != nil || r.Method != http.MethodConnect || r.Host != hiddenHost+":443" || r.Header.Get("Proxy-Authorization") != "Basic dTpw" {
		_, _ = io.WriteString(c, "HTTP/1.1 407 Who Are You\r\n\r\n")
		return false
	}
	_, err = io.WriteString(c, "HTTP/1.0 200 Connection established\r\n\r\n")
	return err == nil
}

func admitSOCKS(c net.Conn) bool {
	for _, step := range [][2]string{
		{"\x05\x02\x00\x02", "\x05\x02"},
		{"\x01\x01u\x01p", "\x01\x00"},
		{"\x05\x01\x00\x03\x0f" + hiddenHost + "\x01\xbb", "\x05\x00\x00\x01\x00\x00\x00\x00\x00\x00"},
	} {
		got := make([]byte, len(step[0]))
		if _, err := io.ReadFull(c, got); err != nil || string(got) != step[0] {
			return false
		}
		_, _ = io.WriteString(c, step[1])
	}
	return true
}

// startProxy leads to whichever node is stored, and returns its own address.
func startProxy(t *testing.T, scheme string, to *atomic.Pointer[hiddenNode]) string {
	l, admit := listenLocally(t), admitHTTP
	switch scheme {
	case "https":
		l = tls.NewListener(l, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return to.Load().tls, nil }})
	case "socks5":
		admit = admitSOCKS
	}
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() {
				defer c.Close()
				if !admit(c) {
					return
				}
				if node, err := net.Dial("tcp", to.Load().address); err == nil {
					go func() { _, _ = io.Copy(node, c); node.Close() }()
					_, _ = io.Copy(c, node)
				}
			}()
		}
	}()
	return l.Addr().String()
}

func TestAProxyChangesNothingOfWhomAClientTrusts(t *testing.T) {
	operator := t.TempDir()
	member, removed, renewed := newHiddenNode(t, operator, "n1"), newHiddenNode(t, operator, "n2"), newHiddenNode(t, t.TempDir(), "n1")
	for _, scheme := range []string{"http", "https", "socks5", "tcp"} {
		t.Run(scheme, func(t *testing.T) {
			var reached, trusted atomic.Pointer[hiddenNode]
			trusted.Store(member)
			address := startProxy(t, scheme, &reached)
			behind := func(user string) *Client {
				t.Setenv("HTTPS_PROXY", scheme+"://"+user+"@"+address)
				t.Setenv("NO_PROXY", "other.invalid")
				c, err := New(Config{URLs: []string{"https://" + hiddenHost}, Token: "secret", Patience: -1,
					TLS: &tls.Config{RootCAs: member.roots}, RenewedRoots: func() *x509.CertPool { return trusted.Load().roots }})
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(c.Close)
				return c
			}
			c := behind("u:p")
			expect := func(who string, n *hiddenNode, want bool) {
				reached.Store(n)
				before := n.requests.Load()
				_, err := c.Cluster(t.Context())
				if sent := n.requests.Load() > before; sent != want || (err == nil) != want {
					t.Errorf("%s was sent the token: %t; the error is %v", who, sent, err)
				}
			}
			expect("a member", member, true)
			expect("a removed node", removed, false)
			trusted.Store(renewed)
			expect("a node of the new CA", renewed, true)
			expect("a node of the former CA", member, false)

			reached.Store(renewed)
			if _, err := behind("u:mistyped").Cluster(t.Context()); err == nil || !strings.Contains(err.Error(), address) || strings.Contains(err.Error(), "mistyped") {
				t.Errorf("a refusal must name the proxy, and not its password: %v", err)
			}
		})
	}
}

func TestAProgramsOwnTransportSendsNothingToARemovedNode(t *testing.T) {
	operator := t.TempDir()
	member, removed := newHiddenNode(t, operator, "n1"), newHiddenNode(t, operator, "n2")
	config := &tls.Config{RootCAs: member.roots}
	for name, transport := range map[string]*http.Transport{"changed": NewTransport(config), "its own": {TLSClientConfig: config}} {
		t.Run(name, func(t *testing.T) {
			var reached atomic.Pointer[hiddenNode]
			transport.Proxy = http.ProxyURL(&url.URL{Scheme: "http", User: url.UserPassword("u", "p"), Host: startProxy(t, "http", &reached)})
			c, err := New(Config{URLs: []string{"https://" + hiddenHost}, Token: "secret", Patience: -1, Transport: transport})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()
			for _, n := range []*hiddenNode{member, removed, member} {
				reached.Store(n)
				if _, err := c.Cluster(t.Context()); (err == nil) != (n == member) || err != nil && !errors.Is(err, errRevoked) {
					t.Errorf("from a member: %t; the error is %v", n == member, err)
				}
			}
			if removed.requests.Load() > 0 {
				t.Error("the removed node was sent the token")
			}
		})
	}
}
