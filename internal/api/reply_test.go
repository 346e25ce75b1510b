package api

import (
	"compress/gzip"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/wire"
)

func serving(e endpoint) http.Handler {
	s := &server{Config: Config{Account: memory.NewAccount(1 << 30), Logger: slog.New(slog.DiscardHandler)}, metrics: newMetrics(prometheus.NewRegistry())}
	return s.compressed(s.handler("/", methods{http.MethodGet: {overseer, e}}))
}

func TestOnlyLargeTextForOtherMachinesIsCompressed(t *testing.T) {
	for _, c := range []struct {
		from, kind string
		size       int
		want       string
	}{
		{"192.0.2.1:9", "application/json", compressFrom, "gzip"},
		{"192.0.2.1:9", "application/json", 100, ""},
		{"192.0.2.1:9", wire.MediaType, compressFrom, ""},
		{"127.0.0.1:9", "application/json", compressFrom, ""},
	} {
		r, w := httptest.NewRequest(http.MethodGet, "http://localhost/", nil), httptest.NewRecorder()
		r.RemoteAddr = c.from
		r.Header.Set("Accept-Encoding", "gzip")
		serving(func(w http.ResponseWriter, _ *http.Request) error {
			w.Header().Set("Content-Type", c.kind)
			_, err := io.WriteString(w, strings.Repeat("0", c.size))
			return err
		}).ServeHTTP(w, r)
		if got := w.Header().Get("Content-Encoding"); got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}

// slowReader takes so long for each write.
type slowReader struct {
	*httptest.ResponseRecorder
	delay time.Duration
}

func (s slowReader) Write(b []byte) (int, error) {
	time.Sleep(s.delay)
	return s.ResponseRecorder.Write(b)
}

func measured(took time.Duration) RoundTrip {
	return func() (time.Duration, bool) { return took, true }
}

func TestAConnectionThatProvesNearGetsNoMoreCompression(t *testing.T) {
	took := 2 * far
	ctx := WithRoundTrip(t.Context(), func() (time.Duration, bool) { return took, true })
	for _, want := range []string{"gzip", ""} {
		r, w := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/", nil), httptest.NewRecorder()
		r.Header.Set("Accept-Encoding", "gzip")
		serving(func(w http.ResponseWriter, _ *http.Request) error {
			_, err := io.WriteString(w, strings.Repeat("1,", compressFrom))
			return err
		}).ServeHTTP(w, r)
		if w.Header().Get("Content-Encoding") != want {
			t.Errorf("at %v, the encoding is %q", took, w.Header().Get("Content-Encoding"))
		}
		took = nearby
	}
}

func TestANearbyClientGetsCompressedRepliesOnlyWhileItsLinkIsThin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		handler := serving(func(w http.ResponseWriter, _ *http.Request) error {
			w.Header().Set("Content-Type", "application/json")
			_, err := w.Write(make([]byte, 1<<20))
			return err
		})
		for i, step := range []struct {
			after, roundTrip, delay time.Duration
			want                    string
		}{
			{0, 2 * nearby, time.Second, "gzip"},
			{0, nearby, thinGrace, ""},
			{0, nearby, 2 * thinGrace, ""},
			{0, nearby, time.Second, "gzip"},
			{thinFor, nearby, 0, ""},
		} {
			time.Sleep(step.after)
			r := httptest.NewRequestWithContext(WithRoundTrip(t.Context(), measured(step.roundTrip)), http.MethodGet, "http://localhost/", nil)
			r.Header.Set("Accept-Encoding", "zstd, gzip")
			w := slowReader{httptest.NewRecorder(), step.delay}
			if handler.ServeHTTP(w, r); w.Header().Get("Content-Encoding") != step.want {
				t.Errorf("step %d: the encoding is %q", i, w.Header().Get("Content-Encoding"))
			}
		}
	})
}

func TestOnlyAFarClientGetsThoroughCompression(t *testing.T) {
	text := strings.Repeat("1234.5678901,", 5000)
	var sizes []int
	for _, roundTrip := range []time.Duration{far, 2 * far} {
		ctx := WithRoundTrip(t.Context(), measured(roundTrip))
		r := httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/", nil)
		r.Header.Set("Accept-Encoding", "gzip")
		w := httptest.NewRecorder()
		serving(func(w http.ResponseWriter, _ *http.Request) error {
			_, err := io.WriteString(w, text)
			return err
		}).ServeHTTP(w, r)
		sizes = append(sizes, w.Body.Len())
		inflated, err := gzip.NewReader(w.Body)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := io.ReadAll(inflated); err != nil || string(got) != text {
			t.Errorf("at %v, %d of %d bytes came: %v", roundTrip, len(got), len(text), err)
		}
	}
	if sizes[1] >= sizes[0] {
		t.Errorf("the nearer client got %d bytes, and the far one %d", sizes[0], sizes[1])
	}
}

func TestAReplyThatFailsHalfWayDoesNotEndCleanly(t *testing.T) {
	server := httptest.NewServer(serving(func(w http.ResponseWriter, _ *http.Request) error {
		_, _ = w.Write(make([]byte, 1<<16))
		return errors.New("a shard went away")
	}))
	defer server.Close()
	resp, err := http.Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if _, err := io.ReadAll(resp.Body); err == nil {
		t.Fatal("the client took a part for the whole")
	}
}

func TestAPanicInAnEndpointGetsAReply(t *testing.T) {
	server := httptest.NewServer(serving(func(http.ResponseWriter, *http.Request) error { panic("a bug") }))
	defer server.Close()
	resp, err := http.Get(server.URL)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	if resp.StatusCode != http.StatusInternalServerError {
		t.Errorf("the status is %d", resp.StatusCode)
	}
}
