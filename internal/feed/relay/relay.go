// Package relay takes Prometheus remote write (version 1.0), and numbers the samples into a spool.
//
// A request is answered with 204 once its samples are durable, with 400 if some can never be
// taken (the others are), and with 503 if it should be sent again.
package relay

import (
	"crypto/sha256"
	"crypto/subtle"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net/http"
	"strings"
	"time"

	"github.com/klauspost/compress/snappy"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"golang.org/x/time/rate"

	"github.com/lacuna-archive/lacuna/client"
	"github.com/lacuna-archive/lacuna/internal/feed/spool"
)

// Config says which samples a relay takes, and from whom.
type Config struct {
	// Metrics maps the names that the sender uses to the archive's. Other series are ignored.
	Metrics map[string]string
	// MachineLabel names the label that tells the machine.
	MachineLabel string
	// Interval is the usual time between a series' samples, unless a request's URL gives another.
	Interval client.Duration
	// Secret, if set, must come with each request as a bearer token.
	Secret string
	Spool  *spool.Spool
	Log    *slog.Logger
}

const (
	// WritePath is where samples are posted.
	WritePath = "/api/v1/write"
	// maxBody limits a request, packed and unpacked. Senders' requests are a few hundred kB.
	maxBody = 32 << 20
	// maxRequests is how many are read at once. Others wait on their connections.
	maxRequests = 16
)

type relay struct {
	Config
	turns    chan struct{}
	samples  *prometheus.CounterVec
	warnSlow rate.Sometimes
}

// New returns the handler of a relay. It also serves the relay's own figures at /metrics.
func New(cfg Config) http.Handler {
	r := &relay{Config: cfg, turns: make(chan struct{}, maxRequests), warnSlow: rate.Sometimes{Interval: time.Minute}}
	r.samples = prometheus.NewCounterVec(prometheus.CounterOpts{
		Name: "lacuna_relay_samples_total", Help: "Samples received, by what became of them.",
	}, []string{"outcome"})
	registry := prometheus.NewRegistry()
	registry.MustRegister(r.samples,
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "lacuna_spool_bytes", Help: "Bytes of readings that wait to be saved."},
			func() float64 { waiting, _ := cfg.Spool.Status(); return float64(waiting) }),
		prometheus.NewCounterFunc(prometheus.CounterOpts{Name: "lacuna_spool_dropped_total", Help: "Readings that left the spool without being saved."},
			func() float64 { _, dropped := cfg.Spool.Status(); return float64(dropped) }))
	mux := http.NewServeMux()
	mux.HandleFunc("POST "+WritePath, r.write)
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
	return r.guard(mux)
}

// guard keeps out requests without the secret, and those that a web page makes through a browser.
func (r *relay) guard(next http.Handler) http.Handler {
	want := sha256.Sum256([]byte(r.Secret))
	return http.HandlerFunc(func(w http.ResponseWriter, req *http.Request) {
		got := sha256.Sum256([]byte(strings.TrimPrefix(req.Header.Get("Authorization"), "Bearer ")))
		switch {
		case r.Secret != "" && subtle.ConstantTimeCompare(got[:], want[:]) != 1:
			w.Header().Set("WWW-Authenticate", "Bearer")
			http.Error(w, "send the content of the relay's --secret-file as a bearer token", http.StatusUnauthorized)
		case req.Header.Get("Origin") != "":
			http.Error(w, "the relay takes no requests from web pages", http.StatusForbidden)
		default:
			next.ServeHTTP(w, req)
		}
	})
}

func (r *relay) write(w http.ResponseWriter, req *http.Request) {
	select {
	case r.turns <- struct{}{}:
		defer func() { <-r.turns }()
	case <-req.Context().Done():
		// The sender may have closed only its own side, and would take an empty reply for success.
		http.Error(w, "the request was given up before its turn: send it again", http.StatusServiceUnavailable)
		return
	}
	w.Header().Set("X-Prometheus-Remote-Write-Version", "0.1.0")
	if status, err := r.receive(w, req); err != nil {
		http.Error(w, err.Error(), status)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (r *relay) receive(w http.ResponseWriter, req *http.Request) (status int, err error) {
	interval, err := r.intervalOf(req)
	if err != nil {
		return http.StatusBadRequest, err
	}
	body, status, err := unpack(w, req)
	if err != nil {
		return status, err
	}
	var count tally
	series, err := r.selectSeries(body, &count)
	if err != nil {
		return http.StatusBadRequest, fmt.Errorf("the body is not a remote write request: %w", err)
	}
	err = r.Spool.Update(func(tx *spool.Tx) {
		for _, one := range series {
			one.number(tx, int64(interval), &count)
		}
	})
	if err != nil {
		r.Log.Error("asking the sender to try again", "error", err)
		// Not 429, which senders may give up on.
		return http.StatusServiceUnavailable, err
	}
	if count.slowPace > 0 {
		r.warnSlow.Do(func() {
			r.Log.Warn("a series is slower than --interval, so all between its samples is unknown: give the scrape interval", "interval", interval, "seen", count.slowPace)
		})
	}
	for outcome, n := range count.samples {
		r.samples.WithLabelValues(outcomeNames[outcome]).Add(float64(n))
	}
	if count.reason != nil {
		return http.StatusBadRequest, fmt.Errorf("%d samples were refused, and the others taken; the first: %w", count.samples[refused], count.reason)
	}
	return 0, nil
}

func (r *relay) intervalOf(req *http.Request) (client.Duration, error) {
	params := req.URL.Query()
	if err := client.CheckParameters(params, "interval"); err != nil || !params.Has("interval") {
		return r.Interval, err
	}
	interval, err := client.ParseDuration(params.Get("interval"))
	if err != nil {
		return 0, err
	}
	return interval, CheckInterval(interval)
}

// CheckInterval refuses what cannot be a scrape interval.
func CheckInterval(interval client.Duration) error {
	if interval < 10*client.Millisecond || interval > client.Day {
		return fmt.Errorf("the interval is %v: give the scrape interval, from 10ms to 1d", interval)
	}
	return nil
}

// unpack returns the protobuf message in a request.
func unpack(w http.ResponseWriter, req *http.Request) (body []byte, status int, err error) {
	// Senders of later versions, and of other encodings, fall back when they get 415.
	kind, params, _ := mime.ParseMediaType(req.Header.Get("Content-Type"))
	if kind != "application/x-protobuf" || params["proto"] != "" && params["proto"] != "prometheus.WriteRequest" ||
		req.Header.Get("Content-Encoding") != "snappy" {
		return nil, http.StatusUnsupportedMediaType,
			errors.New("send remote write 1.0: a prometheus.WriteRequest, with Content-Type: application/x-protobuf and Content-Encoding: snappy")
	}
	tooLarge := fmt.Errorf("the request is over %d MiB: lower max_samples_per_send", maxBody>>20)
	packed, err := io.ReadAll(http.MaxBytesReader(w, req.Body, maxBody))
	if limit := (*http.MaxBytesError)(nil); errors.As(err, &limit) {
		return nil, http.StatusRequestEntityTooLarge, tooLarge
	} else if err != nil {
		return nil, http.StatusServiceUnavailable, fmt.Errorf("reading the request: %w", err)
	}
	if size, err := snappy.DecodedLen(packed); err == nil && size > maxBody {
		return nil, http.StatusRequestEntityTooLarge, tooLarge
	}
	if body, err = snappy.Decode(nil, packed); err != nil {
		return nil, http.StatusBadRequest, fmt.Errorf("the body is not in Snappy's block format: %w", err)
	}
	return body, 0, nil
}

// outcome is what became of a sample.
type outcome int

const (
	taken outcome = iota
	// ignored samples belong to a metric that is not relayed.
	ignored
	stale
	// old samples are no later than one already taken, as in a retry.
	old
	refused
)

var outcomeNames = [...]string{"taken", "ignored", "stale", "old", "refused"}

// tally counts the outcomes of a request, and keeps the reason for its first refusal.
type tally struct {
	samples [len(outcomeNames)]int
	reason  error
	// slowPace is the step of a series that is steadily slower than the interval, if there is one.
	slowPace client.Duration
}

func (t *tally) refuse(n int, format string, args ...any) {
	if t.samples[refused] += n; t.reason == nil && n > 0 {
		t.reason = fmt.Errorf(format, args...)
	}
}
