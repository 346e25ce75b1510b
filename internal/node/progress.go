package node

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/ingest"
)

// workingAfter is how long a producer's write may take before the node says that it is working on it.
// That is well before the producer would send it to a second node.
const workingAfter = 70 * time.Millisecond

type connKey struct{}

// tellProgress has a server send "102 Processing" for a slow write. Without it, producers take a busy
// node for a frozen one, and the handshakes of their hedges turn an overload into a collapse. It is sent
// only where the handshake has shown the Go client at the other end, as proxies take it for the reply.
// It also marks the writes of such a client as unhurried, while it makes few.
func tellProgress(server *http.Server) {
	handler, connContext := server.Handler, server.ConnContext
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		if connContext != nil {
			ctx = connContext(ctx, conn)
		}
		return context.WithValue(ctx, connKey{}, conn)
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		conn, secure := r.Context().Value(connKey{}).(*tls.Conn)
		if !secure || r.URL.Path != "/v1/write" || !conn.NetConn().(*queuedConn).patient {
			handler.ServeHTTP(w, r)
			return
		}
		if conn.NetConn().(*queuedConn).writes.Allow() {
			r = r.WithContext(ingest.Unhurried(r.Context()))
		}
		p := &progress{ResponseWriter: w}
		defer p.end()
		defer time.AfterFunc(workingAfter, func() { p.tell(conn) }).Stop()
		handler.ServeHTTP(p, r)
	})
}

// progress keeps the interim reply ahead of the real one. It goes straight to the connection,
// because the handler's goroutine owns the ResponseWriter and its headers.
type progress struct {
	http.ResponseWriter
	mu    sync.Mutex
	ended bool
}

func (p *progress) tell(conn net.Conn) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.ended {
		_, _ = io.WriteString(conn, "HTTP/1.1 102 Processing\r\n\r\n") // the real reply fails likewise
	}
}

func (p *progress) end() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.ended = true
}

func (p *progress) WriteHeader(status int) {
	p.end()
	p.ResponseWriter.WriteHeader(status)
}

func (p *progress) Write(b []byte) (int, error) {
	p.end()
	return p.ResponseWriter.Write(b)
}

// Unwrap is for [http.ResponseController].
func (p *progress) Unwrap() http.ResponseWriter { return p.ResponseWriter }
