package node

import (
	"net"
	"testing"
	"testing/synctest"
	"time"
)

// crowd always has another connection waiting.
type crowd struct{ net.Listener }

func (crowd) Accept() (net.Conn, error) { return new(net.TCPConn), nil }

// At 1,600 handshakes a second, nodes of four cores could not hold an election.
func TestACrowdOfConnectionsIsLetInSlowly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, accepted := paceAccepts(crowd{}, 4), 0
		for end := time.Now().Add(time.Second); time.Now().Before(end) && accepted < 12_000; accepted++ {
			if _, err := l.Accept(); err != nil {
				t.Fatal(err)
			}
		}
		if accepted < 400 || accepted > 450 {
			t.Fatalf("four cores took %d connections in a second, want about 400", accepted)
		}
	})
}
