package api

import (
	"context"
	"hash/maphash"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/klauspost/compress/gzhttp"
	"github.com/klauspost/compress/gzip"

	"github.com/lacuna-archive/lacuna/wire"
)

// Compressing an answer takes longer than making and sending it. So it is left out for a client in the same data
// centre, unless that has lately been slow to take a reply. journal/answer-cost.md has the measurements.
const (
	// compressFrom is the size from which a reply is worth compressing.
	compressFrom = 16 << 10
	// nearby is the longest round trip to a client in the same data centre.
	nearby = time.Millisecond
	// A link is thin for thinFor once a reply has waited for it thinGrace longer than its bytes take at fastRate.
	fastRate  = 150 << 20 // bytes a second
	thinGrace = 20 * time.Millisecond
	thinFor   = 30 * time.Second
)

type (
	nearbyKey      struct{}
	compressingKey struct{}
)

// WithRoundTrip returns the context for a connection's requests, given the round trip to its other end.
// Without it, a client on another machine counts as far away.
func WithRoundTrip(ctx context.Context, roundTrip time.Duration) context.Context {
	if roundTrip > nearby {
		return ctx
	}
	return context.WithValue(ctx, nearbyKey{}, true)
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
		(r.Context().Value(nearbyKey{}) == nil || time.Now().UnixNano() < t.until(r).Load())
}

// compressed compresses large text replies, where that is worth its time.
func (s *server) compressed(h http.Handler) http.Handler {
	wrap, err := gzhttp.NewWrapper(gzhttp.MinSize(compressFrom), gzhttp.CompressionLevel(gzip.BestSpeed),
		gzhttp.PreferZstd(false), // it takes a third longer
		gzhttp.ExceptContentTypes([]string{wire.MediaType, "application/octet-stream"}))
	if err != nil {
		panic(err) // the options are constant
	}
	compressing := wrap(h)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.thin.worthCompressing(r) {
			compressing.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), compressingKey{}, true)))
		} else {
			h.ServeHTTP(w, r)
		}
	})
}
