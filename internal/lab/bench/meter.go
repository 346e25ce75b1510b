package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
)

// timeout is when a request counts as never answered.
const timeout = 10 * time.Second

// NewMeteredClient returns a client whose calls can be measured with Measure.
func NewMeteredClient(cfg client.Config) (*client.Client, error) {
	cfg.Transport = meter{client.NewTransport(cfg.TLS)}
	return client.New(cfg)
}

// trace is what happened on the wire during one call.
type trace struct {
	lastByte atomic.Pointer[time.Time]
	refusal  atomic.Int64 // the status of a 429 or 503, which the client may have retried
	slowest  atomic.Int64 // the longest that one attempt has waited for a reply to begin
}

const refusedPrefix = "refused with "

type traceKey struct{}

// Measure makes one call of a metered client and returns when the last byte of
// its reply came. A refusal is an error, even if the client then got through.
func Measure(ctx context.Context, limit time.Duration, call func(context.Context) error) (time.Time, error) {
	t, err := traced(ctx, limit, call)
	if err != nil {
		return time.Time{}, err
	}
	if status := t.refusal.Load(); status != 0 {
		return time.Time{}, fmt.Errorf(refusedPrefix+"%d before it was taken", status)
	}
	return *t.lastByte.Load(), nil
}

func traced(ctx context.Context, limit time.Duration, call func(context.Context) error) (*trace, error) {
	t := new(trace)
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, traceKey{}, t), limit)
	defer cancel()
	return t, call(ctx)
}

type meter struct{ *http.Transport }

func (m meter) RoundTrip(req *http.Request) (*http.Response, error) {
	began := time.Now()
	resp, err := m.Transport.RoundTrip(req)
	t, found := req.Context().Value(traceKey{}).(*trace)
	if !found {
		return resp, err
	}
	t.slowest.Store(max(t.slowest.Load(), int64(time.Since(began))))
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusTooManyRequests || resp.StatusCode == http.StatusServiceUnavailable {
		t.refusal.Store(int64(resp.StatusCode))
	}
	resp.Body = meteredBody{resp.Body, t}
	return resp, nil
}

type meteredBody struct {
	io.ReadCloser
	trace *trace
}

func (b meteredBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	if n > 0 || b.trace.lastByte.Load() == nil {
		b.trace.lastByte.Store(new(time.Now()))
	}
	return n, err
}
