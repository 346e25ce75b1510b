package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/url"
	"runtime/debug"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/klauspost/compress/gzhttp"

	"github.com/lacuna-archive/lacuna/internal/api/promapi"
	"github.com/lacuna-archive/lacuna/internal/base/socket"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
	"github.com/lacuna-archive/lacuna/internal/query/usage"
	"github.com/lacuna-archive/lacuna/wire"
)

const (
	// A client must take each writeChunk of a reply within writeTimeout, because
	// an answer holds memory until it is sent.
	writeChunk   = 1 << 20
	writeTimeout = 30 * time.Second
	// statusClientGone is what the metrics call a request whose client has left.
	statusClientGone = 499
)

// handler serves one path: it checks access, runs the endpoint and reports its error.
func (s *server) handler(path string, m methods) http.Handler {
	measure := s.metrics.forPath(path)
	return http.HandlerFunc(func(plain http.ResponseWriter, r *http.Request) {
		w := &responseWriter{ResponseWriter: plain, gatherer: gathererOf(r)}
		defer func(began time.Time) { measure(w.status, time.Since(began)-w.question.Waited()) }(time.Now())
		defer w.endQuestion(r.URL.Path)
		defer s.reportPanic(w, r)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		found, err := m.pick(w, r)
		if err == nil {
			r, err = s.authorize(r, found.need)
		}
		if err == nil && s.Tokens && found.need < probe {
			s.tellRevoked(w)
		}
		if err == nil && (found.need == reader || found.need == anyToken) {
			w.request.User = asker(r)
		}
		if err == nil && found.need == reader {
			w.question = s.Ledger.Begin(w.request.User)
			if s.Queries.Crowded() && s.turnAway(w, r) {
				s.noteRefusal(r, measure)
				return
			}
		}
		if err == nil && s.Tokens && (found.need == overseer || found.need == reader || found.need == anyToken) {
			err = s.admitReader(w, r)
		}
		switch {
		case err != nil:
		case found.need == probe: // a node that is short of memory is not down
			err = found.serve(w, r)
		case found.need == reader || found.need == anyToken:
			err = s.asking(found.serve, w, r)
			if w.status == http.StatusTooManyRequests || wire.HasCode(err, wire.CodeOverloaded) {
				s.Excess.Note(hostOf(r))
			}
		default:
			err = s.accounted(found.serve, w, r)
		}
		if w.status >= http.StatusInternalServerError && r.Context().Err() != nil {
			w.status = statusClientGone // the Prometheus API writes its own errors
		}
		if w.permit = nil; w.refusal != nil {
			err, w.refusal = w.refusal, nil
			w.Header().Del("Content-Encoding")
		}
		if err != nil {
			s.fail(w, r, err)
		}
	})
}

// reportPanic, if deferred, turns an endpoint's panic into an error in the log and in the reply.
func (s *server) reportPanic(w *responseWriter, r *http.Request) {
	switch cause := recover(); cause {
	case nil:
	case http.ErrAbortHandler:
		panic(cause)
	default:
		s.Logger.Error("a request panicked", "path", r.URL.Path, "cause", cause, "stack", string(debug.Stack()))
		s.fail(w, r, wire.Errorf(http.StatusInternalServerError, wire.CodeInternal, "the node met a bug: see its log"))
	}
}

func (s *server) fail(w *responseWriter, r *http.Request, err error) {
	if w.status != 0 {
		// Breaking the connection is the only way left to say that the reply is not whole.
		s.Logger.Debug("a reply was cut short", "path", r.URL.Path, "error", err)
		panic(http.ErrAbortHandler)
	}
	e, known := errors.AsType[*wire.Error](err)
	switch {
	case r.Context().Err() != nil:
		e = wire.Unavailablef("the request was given up before it was done: send it again")
		defer func() { w.status = statusClientGone }()
	case known:
	case errors.Is(err, context.DeadlineExceeded):
		e = wire.Unavailablef("the cluster did not reply in time (%v): try again, and see lacuna status if this lasts",
			err)
	default:
		s.Logger.Error("a request failed", "path", r.URL.Path, "error", err)
		e = wire.Errorf(http.StatusInternalServerError, wire.CodeInternal, "%v: see this node's log", err)
	}
	e = s.withRefusal(e)
	if e.Temporary() {
		w.Header().Set("Retry-After", strconv.Itoa(max(1, int(e.RetryAfter.Round(time.Second).Seconds()))))
	}
	if e.Status == http.StatusUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	// Many clients read no reply until they have sent their body, and would see only a broken connection.
	sending := r.Header.Get("Expect") == "" || e.Temporary()
	if sending && r.ContentLength <= 2*maxBody {
		_, _ = io.CopyN(io.Discard, r.Body, 2*maxBody)
	}
	var body any = wire.ErrorBody{Error: e}
	if promapi.Serves(r.URL.Path) {
		body = promapi.ErrorBody(e)
	}
	_ = writeJSON(w, e.Status, body) // nobody is left to tell
}

var replyOptions = json.JoinOptions(json.Deterministic(true), jsontext.AllowInvalidUTF8(true))

func writeJSON(w http.ResponseWriter, status int, document any) error {
	body, err := json.Marshal(document, replyOptions)
	if err != nil {
		return err
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Content-Length", strconv.Itoa(len(body)+1))
	w.WriteHeader(status)
	_, err = w.Write(append(body, '\n'))
	return err
}

// responseWriter remembers the status, and gives up on a client that stops reading.
type responseWriter struct {
	http.ResponseWriter
	status int
	// permit, if set, is asked before each piece of the reply. After its refusal nothing more is sent.
	permit  func() error
	refusal error
	// replying, if set, is called when the reply begins.
	replying func()
	client   clientWatch
	gatherer *socket.Gatherer // or nil
	// compressor, if set, is to grow before the reply is compressed. sent counts the reply's bytes until then.
	compressor *memory.Reservation
	sent       int
	// request gives it its place in the queue for a slot.
	request sched.Request
	// question is the request's entry in the ledger, if it is one.
	question   *usage.Question
	parameters url.Values
}

// begin notes the status of a reply that is about to begin or go on, and returns why it must not.
func (w *responseWriter) begin(status int) error {
	if w.permit != nil && w.refusal == nil {
		w.refusal = w.permit()
	}
	if w.refusal == nil && w.status == 0 {
		w.status = status
		if w.replying != nil {
			w.replying()
		}
	}
	return w.refusal
}

func (w *responseWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

func (w *responseWriter) WriteHeader(status int) {
	if w.begin(status) == nil {
		w.ResponseWriter.WriteHeader(status)
	}
}

func (w *responseWriter) Write(b []byte) (written int, err error) {
	err = w.begin(http.StatusOK)
	if w.sent += len(b); w.compressor != nil && w.sent >= compressFrom {
		if w.compressor.TryGrow(compressorBytes) != nil {
			w.Header().Set(gzhttp.HeaderNoCompression, "1")
		}
		w.compressor = nil
	}
	for written < len(b) && err == nil {
		// This fails only on a closed connection, and then so does the write.
		_ = http.NewResponseController(w.ResponseWriter).SetWriteDeadline(time.Now().Add(writeTimeout))
		var n int
		n, err = w.client.time(w.send, b[written:min(written+writeChunk, len(b))])
		written += n
	}
	return written, err
}

// send writes a piece of the reply, with few system calls if it is large.
func (w *responseWriter) send(b []byte) (n int, err error) {
	if w.gatherer == nil || len(b) <= compressFrom {
		return w.ResponseWriter.Write(b)
	}
	err = w.gatherer.Gather(func() (err error) {
		n, err = w.ResponseWriter.Write(b)
		return err
	})
	return n, err
}

type gathererKey struct{}

// WithGatherer returns the context for the requests of a connection that writes through a gatherer.
func WithGatherer(ctx context.Context, g *socket.Gatherer) context.Context {
	return context.WithValue(ctx, gathererKey{}, g)
}

// gathererOf returns nil unless a reply may be gathered. In HTTP/2 a write may wait for the client to read.
func gathererOf(r *http.Request) *socket.Gatherer {
	if r.ProtoMajor > 1 {
		return nil
	}
	g, _ := r.Context().Value(gathererKey{}).(*socket.Gatherer)
	return g
}
