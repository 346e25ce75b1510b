package api

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"time"

	"github.com/lacuna-archive/lacuna/internal/api/web"
	"github.com/lacuna-archive/lacuna/internal/memory"
	"github.com/lacuna-archive/lacuna/internal/query/sched"
)

// What drawing takes, for any chart and for each byte of its series.
const (
	chartBytes, chartByteBytes = 256 << 10, 32
	chartCost, chartByteCost   = time.Millisecond, 200 * time.Nanosecond
)

// drawChart draws in the asker's share of the cores. The series is read before that and the drawing
// is sent after, so that no core waits for a client.
func (s *server) drawChart(w http.ResponseWriter, r *http.Request) error {
	body, _, err := requestBody(w, r, maxForm)
	if err != nil {
		return err
	}
	series, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	if err := memory.Grow(r.Context(), chartBytes+chartByteBytes*int64(len(series))); err != nil {
		return err
	}
	r.Body = io.NopCloser(bytes.NewReader(series))
	drawn := &heldReply{header: w.Header()}
	cost := chartCost + chartByteCost*time.Duration(len(series))
	err = s.Queries.Run(r.Context(), sched.Single(asker(r), cost, func() error {
		web.Charts().ServeHTTP(drawn, r)
		return nil
	}))
	if err != nil {
		return err
	}
	w.WriteHeader(cmp.Or(drawn.status, http.StatusOK))
	_, err = drawn.WriteTo(w)
	return err
}

// heldReply keeps a reply in memory.
type heldReply struct {
	bytes.Buffer
	header http.Header
	status int
}

func (h *heldReply) Header() http.Header    { return h.header }
func (h *heldReply) WriteHeader(status int) { h.status = status }
