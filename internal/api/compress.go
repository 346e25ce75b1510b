package api

import (
	"context"
	"hash/maphash"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzhttp"
	gzwriter "github.com/klauspost/compress/gzhttp/writer"
	"github.com/klauspost/compress/gzhttp/writer/gzkp"
	"github.com/klauspost/compress/gzip"

	"github.com/lacuna-archive/lacuna/internal/base/numzip"
	"github.com/lacuna-archive/lacuna/wire"
)

// Compressing an answer takes longer than making and sending it. So it is left out for a client in the same data
// centre, unless that has lately been slow to take a reply. Only a far client gets the thorough kind: a node that is
// short of cores also finds its replies slow to leave, and must not answer that with much more work.
// journal/answer-cost.md has the measurements.
const (
	// compressFrom is the size from which a reply is worth compressing.
	compressFrom = 16 << 10
	// nearby is the longest round trip to a client in the same data centre.
	nearby = time.Millisecond
	// far is the round trip beyond which fewer bytes save more time than a thorough compressor takes.
	far = 10 * time.Millisecond
	// A link is thin for thinFor once a reply has waited for it thinGrace longer than its bytes take at fastRate.
	fastRate  = 150 << 20 // bytes a second
	thinGrace = 20 * time.Millisecond
	thinFor   = 30 * time.Second
)

type (
	roundTripKey   struct{}
	compressingKey struct{}
)

// RoundTrip measures the way to a connection's other end and back, if it can.
type RoundTrip = func() (took time.Duration, known bool)

// WithRoundTrip returns the context for a connection's requests. Each measures afresh, since the handshake may have met a busy
// machine. Without that, a client on another machine counts as far away.
func WithRoundTrip(ctx context.Context, measure RoundTrip) context.Context {
	return context.WithValue(ctx, roundTripKey{}, measure)
}

func within(r *http.Request, limit time.Duration) bool {
	measure, ok := r.Context().Value(roundTripKey{}).(RoundTrip)
	if !ok {
		return false
	}
	took, known := measure()
	return known && took <= limit
}

// thinLinks remembers until when hosts count as slow, in Unix nanoseconds. If two hosts share a place, one
// merely gets compressed replies too.
type thinLinks [256]atomic.Int64

var hostSeed = maphash.MakeSeed()

func (t *thinLinks) until(r *http.Request) *atomic.Int64 {
	host, _, _ := net.SplitHostPort(r.RemoteAddr)
	return &t[maphash.String(hostSeed, host)%uint64(len(t))]
}

// observe learns from how long a client took for a reply that was not compressed.
func (t *thinLinks) observe(r *http.Request, bytes int, waited time.Duration) {
	if bytes >= compressFrom && (waited-thinGrace).Seconds()*fastRate > float64(bytes) {
		t.until(r).Store(time.Now().Add(thinFor).UnixNano())
	}
}

func (t *thinLinks) worthCompressing(r *http.Request) bool {
	return r.Header.Get("Accept-Encoding") != "" && !isLoopback(r.RemoteAddr) &&
		(!within(r, nearby) || time.Now().UnixNano() < t.until(r).Load())
}

// compressed compresses large text replies, where that is worth its time.
func (s *server) compressed(h http.Handler) http.Handler {
	thorough := compressing(h, gzkp.NewWriter)
	quick := compressing(h, func(to io.Writer, _ int) gzwriter.GzipWriter { return numzip.NewWriter(to) })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case !s.thin.worthCompressing(r):
			h.ServeHTTP(w, r)
		case within(r, far):
			quick(w, r)
		default:
			thorough(w, r)
		}
	})
}

func compressing(h http.Handler, newWriter func(io.Writer, int) gzwriter.GzipWriter) http.HandlerFunc {
	wrap, err := gzhttp.NewWrapper(gzhttp.MinSize(compressFrom), gzhttp.CompressionLevel(gzip.BestSpeed),
		gzhttp.Implementation(gzwriter.GzipWriterFactory{Levels: gzkp.Levels, New: newWriter}),
		gzhttp.PreferZstd(false), // it takes a third longer than thorough gzip
		gzhttp.ExceptContentTypes([]string{wire.MediaType, "application/octet-stream"}))
	if err != nil {
		panic(err) // the options are constant
	}
	wrapped := wrap(h)
	return func(w http.ResponseWriter, r *http.Request) {
		wrapped(w, r.WithContext(context.WithValue(r.Context(), compressingKey{}, true)))
	}
}
