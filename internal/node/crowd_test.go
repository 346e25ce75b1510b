package node

import (
	"crypto/tls"
	"net"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/wire"
)

func TestACrowdOfProducersPushesOutNoAskersHandshake(t *testing.T) {
	raw := pipes{conns: make(chan net.Conn, 1)}
	all, never := limitConnections(raw, 4*crowdOfFresh, memory.NewAccount(1<<20)), func() bool { return false }
	hellos := make(chan struct{})
	config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { hellos <- struct{}{}; return nil, net.ErrClosed }}
	l := listenTLS(all, config, 4, never, never, prometheus.NewRegistry())
	var accepted []*clientConn
	for i := range crowdOfFresh + 1 {
		near, far := net.Pipe()
		raw.conns <- far
		conn, err := l.Accept()
		if err != nil {
			t.Fatal(err)
		}
		protocol := wire.ProducerProtocol
		if accepted = append(accepted, underlying(conn)); i == 0 {
			protocol = "http/1.1"
		}
		go func() { _, _ = handshake(near, protocol) }()
		go func() { _ = conn.(*tls.Conn).Handshake() }()
		<-hellos
	}
	if all.leastNeeded(accepted[0].accepted) != accepted[1] {
		t.Error("another than the oldest producer makes room")
	}
	if all.leastNeeded(accepted[0].accepted.Add(firstRequestAfter+time.Second)) != accepted[0] {
		t.Error("an asker that stays silent is spared")
	}
}
