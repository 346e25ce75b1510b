package api

import (
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/internal/memory"
)

// What requests hold, whatever they ask for.
const (
	// requestBytes is for the goroutine, the headers and small buffers.
	requestBytes = 32 << 10
	// textCopies is how many times a URL or a body is held while it is read and taken apart.
	textCopies = 4
	// stateBytes is for a reply that describes the node or the cluster.
	stateBytes = 2 << 20
	// profileBytes is for taking a profile or a trace.
	profileBytes = 16 << 20
	// compressorBytes is for compressing a reply.
	compressorBytes = 2 << 20
)

// accounted runs an endpoint on the node's account of memory. From here on, [memory.Grow] on the
// request's context reserves memory until the reply is sent.
func (s *server) accounted(serve endpoint, w *responseWriter, r *http.Request) error {
	ctx, held := s.Account.Begin(r.Context(), asker(r), w.cutIfSlow)
	defer held.Release()
	if r.Pattern == writePath {
		held.ForWrite()
	}
	if err := held.Grow(ctx, requestBytes+textCopies*int64(len(r.RequestURI))); err != nil {
		return err
	}
	if r = r.WithContext(ctx); r.ContentLength != 0 {
		r.Body = watchedBody{r.Body, &w.client}
	}
	if ctx.Value(compressingKey{}) != nil {
		w.compressor = held
		defer func() { w.compressor = nil }()
	} else {
		defer func() { s.thin.observe(r, w.sent, w.client.waited) }()
	}
	return serve(w, r)
}

// holding reserves a fixed amount for an endpoint whose memory does not depend on the request.
func holding(bytes int64, serve endpoint) endpoint {
	return func(w http.ResponseWriter, r *http.Request) error {
		if err := memory.Grow(r.Context(), bytes); err != nil {
			return err
		}
		return serve(w, r)
	}
}

// A client is slow once a request has waited for it slowAfter longer than its bytes take at slowRate.
const (
	slowAfter = time.Second
	slowRate  = 8 << 20 // bytes a second
)

// clientWatch times how long a request waits for its client.
type clientWatch struct {
	// credit is the time that the client's bytes have earned, less the waits that are over.
	credit time.Duration
	waited time.Duration // in all
	// slowAt is when the wait in progress makes the client slow, in Unix nanoseconds, or else 0.
	slowAt atomic.Int64
}

// time runs a read or a write.
func (c *clientWatch) time(move func([]byte) (int, error), b []byte) (int, error) {
	began := time.Now()
	c.slowAt.Store(began.Add(slowAfter + c.credit).UnixNano())
	n, err := move(b)
	c.slowAt.Store(0)
	took := time.Since(began)
	c.credit, c.waited = min(c.credit+time.Duration(n)*time.Second/slowRate-took, slowAfter), c.waited+took
	return n, err
}

type watchedBody struct {
	io.ReadCloser
	client *clientWatch
}

func (b watchedBody) Read(p []byte) (int, error) { return b.client.time(b.ReadCloser.Read, p) }

// cutIfSlow breaks off a request that is waiting for a slow client. The account calls it, from another
// goroutine, when other askers need the memory that the request holds.
func (w *responseWriter) cutIfSlow() bool {
	now := time.Now()
	if at := w.client.slowAt.Load(); at == 0 || now.UnixNano() < at {
		return false
	}
	control := http.NewResponseController(w.ResponseWriter)
	return errors.Join(control.SetReadDeadline(now), control.SetWriteDeadline(now)) == nil
}

// reservingReader reserves textCopies times what is read through it, before it is read.
type reservingReader struct {
	io.Reader
	request *http.Request
	// size is the length of the text, or -1. left is how much more of it has been reserved for.
	size, left int64
}

const reserveStep = 32 << 10

func (r *reservingReader) Read(b []byte) (int, error) {
	if r.left == 0 {
		step := int64(reserveStep)
		if r.size >= 0 {
			step, r.size = r.size+1, -1 // the last read finds the end
		}
		if err := memory.Grow(r.request.Context(), textCopies*step); err != nil {
			return 0, err
		}
		r.left = step
	}
	n, err := r.Reader.Read(b[:min(int64(len(b)), r.left)])
	r.left -= int64(n)
	return n, err
}
