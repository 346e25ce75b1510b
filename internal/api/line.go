package api

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/query/usage"
)

// Line refuses the further questions of a connection that has had one refused, before the HTTP server reads them. That
// takes under half the time; see journal/the-door.md. Its zero value is ready. Only its connection's goroutine may use it.
type Line struct {
	server *server
	// refused is the question that was turned away. Its checks of access hold for another with its token, method and path.
	refused *http.Request
	measure func(status int, took time.Duration)
}

type lineKey struct{}

// WithLine returns the context for the requests of a line's connection.
func WithLine(ctx context.Context, l *Line) context.Context {
	return context.WithValue(ctx, lineKey{}, l)
}

// noteRefusal lets the line of a request's connection refuse the next ones.
func (s *server) noteRefusal(r *http.Request, measure func(int, time.Duration)) {
	l, _ := r.Context().Value(lineKey{}).(*Line)
	if l != nil {
		*l = Line{s, r.WithContext(context.WithoutCancel(r.Context())), measure}
	}
}

var lineReaders = sync.Pool{New: func() any { return bufio.NewReader(nil) }}

// Refuse returns the whole reply to some bytes if they are exactly one question, and the node has no place for that.
// Otherwise it returns nil, and the bytes are for the HTTP server.
func (l *Line) Refuse(arrived []byte) []byte {
	if l.refused == nil {
		return nil
	}
	s, began := l.server, time.Now()
	if !s.Queries.Crowded() {
		l.refused = nil
		return nil
	}
	r, form := parseLike(l.refused, arrived)
	if r == nil {
		return nil
	}
	question := sched.Request{User: asker(r)}
	if !s.screen(r, &question, form, true) {
		return nil
	}
	s.Ledger.Begin(question.User).End(usage.Outcome{Status: http.StatusTooManyRequests})
	l.measure(http.StatusTooManyRequests, time.Since(began))
	return refusalAt(r.URL.Path).keeping
}

// parseLike returns the request in some bytes, and its body. It returns nil unless they hold one whole request, which has
// the token, method and path of an earlier one, and leaves the connection open.
func parseLike(earlier *http.Request, arrived []byte) (_ *http.Request, form string) {
	source, reader := bytes.NewReader(arrived), lineReaders.Get().(*bufio.Reader)
	defer lineReaders.Put(reader)
	reader.Reset(source)
	r, err := http.ReadRequest(reader)
	if err != nil || r.Close || r.Proto != "HTTP/1.1" || r.Method != earlier.Method || r.Method == http.MethodHead ||
		r.URL.Path != earlier.URL.Path || r.Header.Get("Authorization") != earlier.Header.Get("Authorization") ||
		r.ContentLength != int64(reader.Buffered()+source.Len()) {
		return nil, ""
	}
	form, known := peekForm(r)
	if !known {
		return nil, ""
	}
	r.RemoteAddr, r.Pattern = earlier.RemoteAddr, earlier.Pattern
	return r.WithContext(earlier.Context()), form
}
