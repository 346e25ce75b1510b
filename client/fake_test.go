package client

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"
)

// fakeNode stands in for a node, without sockets, so that tests run on the
// virtual clock of testing/synctest.
type fakeNode struct {
	mu           sync.Mutex
	dead, frozen bool
	// hangsUp sheds every handshake.
	hangsUp bool
	// stale counts the idle connections that have died without a word. Each swallows a request.
	stale int
	// distance delays every reply.
	distance time.Duration
	serve    http.HandlerFunc
	// calls holds the time of each request but probes.
	calls  []time.Time
	probes int
}

func (n *fakeNode) set(change func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	change()
}

func (n *fakeNode) asked() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.calls)
}

type fakeNetwork map[string]*fakeNode

func (f fakeNetwork) RoundTrip(r *http.Request) (*http.Response, error) {
	n, probe := f[r.URL.Host], r.URL.Path == "/v1/ready"
	n.mu.Lock()
	hangsUp, dead, serve, distance := n.hangsUp, n.dead, n.serve, n.distance
	swallowed := !probe && !dead && n.stale > 0
	if swallowed {
		n.stale--
	}
	if !probe {
		n.calls = append(n.calls, time.Now())
	} else {
		n.probes++
	}
	n.mu.Unlock()
	if dead {
		return nil, &net.OpError{Op: "dial", Err: io.ErrClosedPipe}
	}
	if hangsUp {
		return nil, &net.OpError{Op: "dial", Err: &net.OpError{Op: "remote error", Err: io.ErrClosedPipe}}
	}
	if swallowed {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	if !probe {
		serve(w, r)
	}
	pass(r.Context(), distance)
	n.mu.Lock()
	frozen := n.frozen
	n.mu.Unlock()
	if frozen {
		<-r.Context().Done()
	}
	if err := r.Context().Err(); err != nil {
		return nil, err
	}
	return w.Result(), nil
}

func (f fakeNetwork) CloseIdleConnections() {
	for _, n := range f {
		n.set(func() { n.stale = 0 })
	}
}

// pass lets virtual time go by.
func pass(ctx context.Context, d time.Duration) {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
}

// fakeCluster returns a client whose first call goes to the first node.
func fakeCluster(t *testing.T, cfg Config, size int, serve http.HandlerFunc) (*Client, []*fakeNode) {
	network, nodes := fakeNetwork{}, make([]*fakeNode, size)
	for i := range nodes {
		host := string(rune('a'+i)) + ".test"
		nodes[i] = &fakeNode{serve: serve}
		network[host], cfg.URLs = nodes[i], append(cfg.URLs, "https://"+host)
	}
	cfg.Transport = network
	c := must(New(cfg))
	c.turn.Store(uint64(size - 1))
	slices.Sort(c.home.order)
	t.Cleanup(c.Close)
	return c, nodes
}

func answering(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", MediaType)
	_, _ = w.Write(must(sampleAnswer().AppendBinary(nil)))
}

func refusing(status int, code, retryAfter string) http.HandlerFunc {
	return func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Retry-After", retryAfter)
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(ErrorBody{Error: Errorf(status, code, "no")})
	}
}

// saving passes each write to judge, and saves what that does not refuse.
func saving(judge func(*Write) []Refusal) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		write := must(new(WriteDecoder).Decode(must(io.ReadAll(r.Body))))
		result := WriteResult{Saved: int64(write.Readings()), Refused: judge(write)}
		for _, refusal := range result.Refused {
			if refusal.Run != nil {
				result.Saved -= int64(len(write.Runs[*refusal.Run].Values))
			}
		}
		if len(result.Refused) > 0 {
			w.WriteHeader(http.StatusUnprocessableEntity)
		}
		_ = json.NewEncoder(w).Encode(result)
	}
}
