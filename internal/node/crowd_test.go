package node

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/internal/api"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestACrowdOfProducersPushesOutNoAskersHandshake(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 8
		raw := pipes{conns: make(chan net.Conn, 1)}
		all, never := limitConnections(raw, limit, memory.NewAccount(1<<20)), func() bool { return false }
		held := make(chan struct{})
		defer close(held)
		config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { <-held; return nil, net.ErrClosed }}
		l, _ := listenTLS(all, config, 2, never, never, never, api.NewExcess(2), prometheus.NewRegistry())
		var ended [limit + 1]chan error
		for i := range ended {
			near, far := net.Pipe()
			raw.conns <- far
			conn, err := l.Accept()
			if err != nil {
				t.Fatal(err)
			}
			protocol := wire.ProducerProtocol
			if i == 0 {
				protocol = "http/1.1"
			}
			ended[i] = make(chan error, 1)
			go func() { _, err := handshake(near, protocol); ended[i] <- err }()
			go func() { _ = conn.(*tls.Conn).Handshake() }()
			synctest.Wait()
		}
		for i := range ended { // the first producer has its turn, and the second has waited longest
			if (len(ended[i]) > 0) != (i == 2) {
				t.Fatalf("handshake %d has ended: %v", i, len(ended[i]) > 0)
			}
		}
		if alert, ok := errors.AsType[*net.OpError](<-ended[2]); !ok || alert.Op != "remote error" {
			t.Error("the producer was not told that the node lives")
		}
		for all.queued.Len() > 0 {
			oldest(&all.queued).moveTo(nil)
		}
		if all.leastNeeded(time.Now().Add(firstRequestAfter+time.Second)) != oldest(&all.fresh) {
			t.Error("an asker that stays silent is spared")
		}
	})
}

// Each request takes a millisecond to arrive, during which its connection looks idle.
func TestTwiceAsManyClientsAsConnectionsAllGetReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 128
		raw := pipes{conns: make(chan net.Conn, 2*limit)}
		all := limitConnections(raw, limit, memory.NewAccount(8<<20))
		server := &http.Server{ConnState: all.track, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(5 * time.Millisecond) })}
		tellProgress(server)
		all.part(server)
		go server.Serve(all) //nolint:errcheck // it ends with the listener
		defer close(raw.conns)
		var clients sync.WaitGroup
		for i := range 2 * limit {
			clients.Go(func() {
				for asked := 0; asked < 20; {
					conn, far := net.Pipe()
					raw.conns <- far
					for open := true; open && asked < 20; asked++ {
						time.Sleep(time.Millisecond)
						_, _ = io.WriteString(conn, ask) // the read fails too
						reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
						if err != nil {
							t.Errorf("client %d: %v", i, err)
							return
						}
						open = reply.Body.Close() == nil && !reply.Close
						time.Sleep(time.Duration(i%4) * 50 * time.Millisecond)
					}
					conn.Close()
				}
			})
		}
		clients.Wait()
	})
}
