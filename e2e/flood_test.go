package e2e

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/lacuna-archive/lacuna/internal/lab/nodetest"
	"github.com/lacuna-archive/lacuna/internal/node"
	"github.com/lacuna-archive/lacuna/wire"
)

// Only the HTTP server dates its replies, which tells them from those of a line.
func TestAConnectionOfAFloodIsRefusedBelowTheServerAndStaysUsable(t *testing.T) {
	for _, secure := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			options := []nodetest.Option{func(cfg *node.Config) { cfg.Cores, cfg.Memory = 1, 128<<20 }}
			secured, admin := nodetest.Secured(t)
			if secure {
				options = append(options, secured)
			}
			cluster := nodetest.StartInMemory(t, 3, options...)
			flood := cluster.Transport.(*http.Transport)
			flood.TLSClientConfig, admin.TLS.NextProtos = admin.TLS, []string{"http/1.1"}
			one := flood.Clone()
			defer flood.CloseIdleConnections()
			defer one.CloseIdleConnections()
			send := func(ctx context.Context, via *http.Transport, path, body string) (status int, dated bool, text string) {
				r, _ := http.NewRequestWithContext(ctx, http.MethodPost, cluster.URL(0)+path, strings.NewReader(body))
				r.Header.Set("Authorization", "Bearer "+admin.Token)
				if path == "/v1/query" {
					r.Header.Set("Content-Type", "application/x-www-form-urlencoded")
				}
				reply, err := via.RoundTrip(r)
				if err != nil {
					return 0, false, err.Error()
				}
				defer reply.Body.Close()
				whole, _ := io.ReadAll(reply.Body)
				return reply.StatusCode, reply.Header.Get("Date") != "", string(whole)
			}
			expect := func(path, body string, wantStatus int, wantDated bool, wantText string) {
				t.Helper()
				status, dated, text := send(t.Context(), one, path, body)
				if status != wantStatus || dated != wantDated || !strings.Contains(text, wantText) {
					t.Errorf("with TLS (%v), %s got %d, dated (%v): %s", secure, body, status, dated, text)
				}
			}
			question := func(i int) string { return fmt.Sprintf("metric=load&from=now-%dm&to=now&step=30s", 10+i) }
			expect("/v1/machines", `{"machines": [{"name": "a", "site": "ayr", "streams": {"load": {"period": "1s", "hold": "1s"}}}]}`, http.StatusOK, true, "")
			time.Sleep(2 * time.Second)
			expect("/v1/query", question(0), http.StatusOK, true, "series")

			cluster.Isolate(0) // so that questions keep their slots
			ctx, stop := context.WithCancel(t.Context())
			var asking sync.WaitGroup
			for i := range 200 {
				asking.Go(func() { send(ctx, flood, "/v1/query", question(100+i)) })
				time.Sleep(10 * time.Microsecond)
			}
			time.Sleep(20 * time.Millisecond)
			expect("/v1/query", question(1), http.StatusTooManyRequests, true, wire.CodeOverloaded)
			expect("/v1/query", question(2), http.StatusTooManyRequests, false, wire.CodeOverloaded)
			expect("/v1/query", question(3), http.StatusTooManyRequests, false, wire.CodeOverloaded)
			expect("/v1/time", "", http.StatusMethodNotAllowed, true, "use GET")
			stop()
			asking.Wait()
			cluster.Heal()
			time.Sleep(2 * time.Second)
			expect("/v1/query", question(4), http.StatusOK, true, "series")
		})
	}
}
