package node_test

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"testing"

	"github.com/lacuna-archive/lacuna/internal/api"
	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
)

// countingListener counts the writes to its connections.
type countingListener struct {
	net.Listener
	writes *atomic.Int64
}

func (l countingListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return countingConn{conn, l.writes}, nil
}

type countingConn struct {
	net.Conn
	writes *atomic.Int64
}

func (c countingConn) Write(b []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(b)
}

func TestTheRecordsOfALargeReplyLeaveTogether(t *testing.T) {
	var writes atomic.Int64
	secured, admin := nodetest.Secured(t)
	counted := func(cfg *node.Config) {
		bind := cfg.Bind
		cfg.Bind = func(address string) (net.Listener, error) {
			l, err := bind(address)
			if err != nil || address != cfg.Listen {
				return l, err
			}
			return countingListener{l, &writes}, nil
		}
	}
	address := nodetest.Start(t, 3, secured, counted).URL(0) + "/v1/openapi.yaml"
	asker := &http.Client{Transport: &http.Transport{TLSClientConfig: admin.TLS}}
	defer asker.CloseIdleConnections()
	for range 2 { // the first also has the handshake
		writes.Store(0)
		reply, err := asker.Get(address)
		if err != nil {
			t.Fatal(err)
		}
		body, err := io.ReadAll(reply.Body)
		reply.Body.Close()
		if err != nil || !bytes.Equal(body, api.OpenAPI) {
			t.Fatalf("got %d other bytes: %v", len(body), err)
		}
	}
	// A write takes up to 128 KiB, and the last bytes follow when the handler has ended.
	records, most := len(api.OpenAPI)>>14, int64(len(api.OpenAPI)>>17+2)
	if writes.Load() > most || int64(records) <= most {
		t.Errorf("%d full records of TLS took %d writes, want at most %d", records, writes.Load(), most)
	}
}
