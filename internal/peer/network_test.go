package peer

import (
	"context"
	"crypto/rand"
	"net"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/lab/memnet"
)

// network carries a test's transports.
type network struct {
	listen      func(address string) (net.Listener, error)
	dial        func(ctx context.Context, address string) (net.Conn, error)
	freeAddress func() string
}

// loopback is for tests that need a socket's buffers to fill.
var loopback = network{
	listen: func(address string) (net.Listener, error) { return net.Listen("tcp", address) },
	dial: func(ctx context.Context, address string) (net.Conn, error) {
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	},
	freeAddress: func() string { return "127.0.0.1:0" },
}

// inMemory runs a test in virtual time, where a busy machine does not look like a silent peer.
func inMemory(t *testing.T, test func(*testing.T, network)) {
	waittest.InVirtualTime(t, func(t *testing.T) {
		process := memnet.New(200 * time.Microsecond).Start("host")
		test(t, network{process.Listen, process.Dial, rand.Text})
	})
}

func (n network) start(t *testing.T, cfg Config) *Transport {
	return n.startAt(t, cfg, n.freeAddress())
}

func (n network) startAt(t *testing.T, cfg Config, address string) *Transport {
	t.Helper()
	var err error
	if cfg.Listener, err = n.listen(address); err != nil {
		t.Fatal(err)
	}
	if cfg.Dial == nil {
		cfg.Dial = func(ctx context.Context, _, address string) (net.Conn, error) { return n.dial(ctx, address) }
	}
	tr := New(cfg)
	tr.Handle("echo", func(_ context.Context, _ string, p []byte) ([]byte, error) { return p, nil })
	t.Cleanup(func() { tr.Close() })
	return tr
}

func addressOf(tr *Transport) string { return tr.cfg.Listener.Addr().String() }

func (n network) pair(t *testing.T) (a, b *Transport) {
	a, b = n.start(t, Config{Name: "a"}), n.start(t, Config{Name: "b"})
	a.SetPeers(map[string]string{"b": addressOf(b)})
	return a, b
}
