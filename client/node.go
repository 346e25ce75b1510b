package client

import (
	"context"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"
)

// How a slow call is told from a frozen node. Once a call has waited for
// quietLimit, the client asks its node whether it is ready, and again after each
// further quietLimit. A node that is working on a heavy call says so at once. One
// that does not is suspect, and only then is the call sent to another node too.
const (
	quietLimit = 40 * time.Millisecond
	// probeGrace is how much longer than three round trips a probe may take.
	probeGrace   = 100 * time.Millisecond
	probeTimeout = 3 * time.Second
	// recheckEvery spaces the probes of a suspect node.
	recheckEvery = 250 * time.Millisecond
)

// node is what a client knows of one node's health. All calls share it, so a
// node has at most one probe in flight.
type node struct {
	client *Client
	base   string

	mu      sync.Mutex
	suspect bool
	// heard is when the node last replied to anything.
	heard   time.Time
	probing bool
	probed  time.Time
	// trips holds the latest probes' round trips. The least of them is used, so that
	// a reply held up by a freeze does not slow down the discovery of the next.
	trips []time.Duration
}

// usable reports whether new calls should go to the node. It keeps checking a suspect one.
func (n *node) usable(now time.Time) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.suspect {
		n.probeAfter(recheckEvery, now)
	}
	return !n.suspect
}

// watch is called now and then while a call waits for the node. It reports
// whether the node is suspect, and when it was last heard.
func (n *node) watch(now time.Time) (suspect bool, heard time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	limit := probeGrace
	if len(n.trips) > 0 {
		limit += 3 * slices.Min(n.trips)
	}
	switch {
	case n.suspect:
		n.probeAfter(recheckEvery, now)
	case n.probing:
		n.suspect = now.Sub(n.probed) > limit && now.Sub(n.heard) > limit
	case now.Sub(n.heard) >= quietLimit:
		n.probeAfter(quietLimit, now)
	}
	return n.suspect, n.heard
}

// replied notes that the node answered a call.
func (n *node) replied() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.heard = time.Now()
}

// failed notes that the node could not be reached, or could not serve.
func (n *node) failed() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.suspect, n.probed = true, time.Now()
}

// probeAfter starts a probe if the last began at least pause ago. n.mu is held.
func (n *node) probeAfter(pause time.Duration, now time.Time) {
	if n.probing || now.Sub(n.probed) < pause {
		return
	}
	n.probing, n.probed = true, now
	go n.probe(now)
}

func (n *node) probe(began time.Time) {
	ctx, cancel := context.WithTimeout(n.client.life, probeTimeout)
	defer cancel()
	resp, err := n.client.send(ctx, n, &request{method: http.MethodGet, target: "/v1/ready"})
	if err == nil {
		_, err = io.Copy(io.Discard, io.LimitReader(resp.Body, maxErrorBytes))
		resp.Body.Close()
	}

	n.mu.Lock()
	defer n.mu.Unlock()
	n.probing = false
	n.suspect = err != nil || resp.StatusCode >= http.StatusInternalServerError
	if err == nil {
		n.heard = time.Now()
		n.trips = append(n.trips[max(0, len(n.trips)-3):], n.heard.Sub(began))
	}
}
