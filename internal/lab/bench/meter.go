package bench

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/wire"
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
	// user, if set, is sent as Grafana would. With skim, an answer is read and dropped, since decoding all those of
	// an overload would take more cores than making them.
	user string
	skim bool

	lastByte atomic.Pointer[time.Time]
	refusal  atomic.Int64 // the status of a 429 or 503, which the client may have retried
	slowest  atomic.Int64 // the longest that one attempt has waited for a reply to begin
}

const refusedPrefix = "refused with "

type traceKey struct{}

// Measure makes one call of a metered client and returns when the last byte of
// its reply came. A refusal is an error, even if the client then got through.
func Measure(ctx context.Context, limit time.Duration, call func(context.Context) error) (time.Time, error) {
	t := new(trace)
	if err := t.follow(ctx, limit, call); err != nil {
		return time.Time{}, err
	}
	if status := t.refusal.Load(); status != 0 {
		return time.Time{}, fmt.Errorf(refusedPrefix+"%d before it was taken", status)
	}
	return *t.lastByte.Load(), nil
}

func (t *trace) follow(ctx context.Context, limit time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(context.WithValue(ctx, traceKey{}, t), limit)
	defer cancel()
	return call(ctx)
}

type meter struct{ *http.Transport }

func (m meter) RoundTrip(req *http.Request) (*http.Response, error) {
	t, found := req.Context().Value(traceKey{}).(*trace)
	if !found {
		return m.Transport.RoundTrip(req)
	}
	if t.user != "" {
		req = req.Clone(req.Context())
		req.Header.Set(wire.GrafanaUserHeader, t.user)
	}
	began := time.Now()
	resp, err := m.Transport.RoundTrip(req)
	t.slowest.Store(max(t.slowest.Load(), int64(time.Since(began))))
	if err != nil {
		return nil, err
	}
	if resp.StatusCode == http.StatusTooManyRequests || resp.StatusCode == http.StatusServiceUnavailable {
		t.refusal.Store(int64(resp.StatusCode))
	}
	resp.Body = meteredBody{resp.Body, t}
	if t.skim && resp.StatusCode == http.StatusOK {
		return skimmed(resp)
	}
	return resp, nil
}

// skimmed reads an answer in JSON, and puts an empty one in its place.
func skimmed(resp *http.Response) (*http.Response, error) {
	defer resp.Body.Close()
	if _, err := io.Copy(io.Discard, resp.Body); err != nil {
		return nil, err
	}
	resp.Body, resp.ContentLength = io.NopCloser(strings.NewReader(`{"metric":"skimmed"}`)), -1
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
