package node

import (
	"net"
	"net/http"
	"time"
)

// Closing an idle connection breaks a request that is on its way. Closing one after a reply that says so breaks
// nothing. So near the limit, replies end their connections, and newcomers find room.

const (
	// abandonedAfter is how long a connection must have been idle to go before one that is in use.
	abandonedAfter = 75 * time.Second
	// mostKeptFree bounds the places that are kept free, which are otherwise an eighth.
	mostKeptFree = 256
)

// part has a server's replies end their connections while too many are kept. It follows tellProgress.
func (cs *connections) part(server *http.Server) {
	handler := server.Handler
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if cs.mustPart(underlying(r.Context().Value(connKey{}).(net.Conn)), time.Now()) {
			w.Header().Set("Connection", "close")
		}
		handler.ServeHTTP(w, r)
	})
}

// mustPart tells whether a connection is to end with its request. Those that have made none do not count, or a crowd
// that waits for handshakes would push out those in use.
func (cs *connections) mustPart(c *clientConn, now time.Time) bool {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if cs.idle.Len()+cs.active.Len()-cs.parting <= cs.limit-min(cs.limit/8, mostKeptFree) || c.state != &cs.active || c.parting {
		return c.parting
	}
	if oldest := cs.idle.Front(); oldest != nil && now.Sub(oldest.Value.(*clientConn).since) > abandonedAfter {
		return false
	}
	c.parting = true
	cs.parting++
	return true
}
