package node

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"testing"
)

func TestNearTheLimitRepliesEndTheirConnectionsAndNoIdleOneIsClosed(t *testing.T) {
	const limit, kept = 16, 14
	l := serveLimited(t, limit)
	var idle []net.Conn
	for i := range kept {
		idle = append(idle, l.open(ask, i+1, 0))
	}
	for range 2 * limit {
		conn := l.open("", kept, 0)
		_, _ = io.WriteString(conn, ask) // the read fails too
		if reply, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || reply.Body.Close() != nil || !reply.Close {
			t.Fatalf("the reply does not end its connection: %v", err)
		}
		_, _ = io.Copy(io.Discard, conn)
	}
	for i, conn := range idle {
		if !served(conn) {
			t.Fatalf("connection %d was closed", i)
		}
	}

	l.open("", kept, 0).Close()
	l.mu.Lock()
	oldest := l.idle.Front().Value.(*clientConn)
	oldest.since = oldest.since.Add(-2 * abandonedAfter)
	l.mu.Unlock()
	l.open(ask, kept+1, 0) // it stays, and the abandoned one will make room
}
