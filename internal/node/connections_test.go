package node

import (
	"bufio"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/lacuna-archive/lacuna/internal/base/waittest"
	"github.com/lacuna-archive/lacuna/internal/memory"
)

// limited is a server on few connections. Requests for /stall never end.
type limited struct {
	*connections
	t       *testing.T
	address string
}

func serveLimited(t *testing.T, limit int) limited {
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/stall" {
			<-r.Context().Done()
		}
	}))
	all := limitConnections(server.Listener, limit, memory.NewAccount(8<<20))
	server.Listener, server.Config.ConnState = all, all.track
	tellProgress(server.Config)
	all.part(server.Config)
	server.Start()
	t.Cleanup(server.Close)
	return limited{all, t, all.Addr().String()}
}

// open makes a connection, sends some text, and waits until the server has so many idle and active ones.
func (l limited) open(text string, idle, active int) net.Conn {
	l.t.Helper()
	conn, err := net.Dial("tcp", l.address)
	if err != nil {
		l.t.Fatal(err)
	}
	l.t.Cleanup(func() { conn.Close() })
	if text == ask && !served(conn) {
		l.t.Fatal("a new connection was not served")
	} else if text != ask {
		_, _ = io.WriteString(conn, text) // a refusal may cut it short
	}
	waittest.Eventually(l.t, "the connections settle", func() bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		return l.idle.Len() == idle && l.active.Len() == active
	})
	return conn
}

const ask, stall = "GET / HTTP/1.1\r\nHost: a\r\n\r\n", "GET /stall HTTP/1.1\r\nHost: a\r\n\r\n"

func served(conn net.Conn) bool {
	_, _ = io.WriteString(conn, ask) // the read fails too
	reply, err := http.ReadResponse(bufio.NewReader(conn), nil)
	return err == nil && reply.Body.Close() == nil
}

func TestAtTheLimitTheLongestIdleConnectionMakesRoom(t *testing.T) {
	l := serveLimited(t, 3)
	l.open(stall, 0, 1)
	first, second := l.open(ask, 1, 1), l.open(ask, 2, 1)
	l.open(ask, 2, 1)
	if served(first) || !served(second) {
		t.Error("another than the longest idle was closed")
	}
}

func TestBusyConnectionsDoNotKeepNewcomersOut(t *testing.T) {
	l := serveLimited(t, 3)
	for i := range 3 {
		l.open(stall, 0, i+1)
	}
	l.open(ask, 1, 2)
}

func TestTheLeastNeededConnectionIsSilentOrOfTheBusiestHost(t *testing.T) {
	all, now := &connections{limit: 16}, time.Now()
	for _, host := range []string{"modest", "greedy", "greedy"} {
		(&clientConn{host: host}).moveTo(&all.active)
	}
	(&clientConn{host: "silent"}).moveTo(&all.fresh)
	if got := all.leastNeeded(now).host; got != "greedy" {
		t.Errorf("while one is still shaking hands: %s", got)
	}
	(&clientConn{host: "agent"}).moveTo(&all.idle)
	if got := all.leastNeeded(now.Add(2 * firstRequestAfter)).host; got != "silent" {
		t.Errorf("once it is overdue: %s", got)
	}
}

func TestLongHeadersCountOnTheAccount(t *testing.T) {
	l := serveLimited(t, 10)
	long := func(bytes int) string { return "GET /stall HTTP/1.1\r\nHost: a\r\nA: " + strings.Repeat("a", bytes) }
	conn := l.open(long(200<<10), 0, 0)
	waittest.Eventually(t, "an unfinished header is counted", func() bool { return l.account.Held() > 1<<20 })
	conn.Close()
	waittest.Eventually(t, "it is given back", func() bool { return l.account.Held() == 0 })
	_, _ = io.Copy(io.Discard, l.open(long(900<<10)+"\r\n\r\n", 0, 0)) // ends only if the request is refused
}

func TestConnectionsLeaveDescriptorsForFilesAndRoomForTheAgents(t *testing.T) {
	for descriptors, want := range map[int64]int{1024: 512, 65_536: 40_960, 1 << 20: 49_152} {
		if got := (Resources{Memory: 6 << 30, Descriptors: descriptors}).maxConnections(); got != want {
			t.Errorf("%d descriptors allow %d connections, want %d", descriptors, got, want)
		}
	}
}

func TestACrowdOfNewConnectionsPushesOutNoneThatIsInUse(t *testing.T) {
	const limit = 2 * crowdOfFresh
	l := serveLimited(t, limit)
	used := l.open(ask, 1, 0)
	for range 2 * limit {
		l.open("", 1, 0)
	}
	l.open(ask, 2, 0) // accepted after all the others
	if !served(used) {
		t.Error("the connection in use was closed")
	}
}
