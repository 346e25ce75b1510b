package client

import (
	"context"
	"io"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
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
	// A node is far if its quickest reply takes farBy more than twice that of the nearest. Calls then
	// pass it by, and a probe measures it again after each remeasureEvery.
	farBy          = 25 * time.Millisecond
	remeasureEvery = time.Second
)

const (
	// stayAway is about how long a producer avoids a node that failed it. That doubles for a node
	// that was outrun again, up to maxOutruns times.
	stayAway   = 30 * time.Second
	maxOutruns = 5
)

// node is what a client knows of one node's health. All calls share it, so a
// node has at most one probe in flight.
type node struct {
	client *Client
	base   string
	// flying counts the calls that wait for it.
	flying atomic.Int64

	mu      sync.Mutex
	suspect bool
	// heard is when the node last replied to anything.
	heard   time.Time
	probing bool
	probed  time.Time
	// trips holds the latest probes' round trips. The least of them is used, so that
	// a reply held up by a freeze does not slow down the discovery of the next.
	trips []time.Duration
	// replies holds how long the latest calls and probes took. Heavy calls make the most of them
	// meaningless, but the least tells how far away the node is.
	replies []time.Duration

	// retry is when a quiet producer that has left the node may next probe it.
	retry time.Time
	// outruns counts how often another node has lately been quicker, the last time at outrunAt.
	outruns  int
	outrunAt time.Time
}

// usable reports whether new calls should go to the node. It keeps checking a suspect one: often,
// or seldom for a quiet producer, of which there may be tens of thousands.
func (n *node) usable(now time.Time, quiet bool) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch {
	case !n.suspect:
	case !quiet:
		n.probeAfter(recheckEvery, now, false)
	case now.After(n.retry):
		n.retry = now.Add(scatter(stayAway))
		n.probeAfter(0, now, true)
	}
	return !n.suspect
}

// watch is called now and then while a call waits for the node, and probes it after each pause
// without a word. It reports whether the node is suspect.
func (n *node) watch(now time.Time, pause time.Duration) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	limit := probeGrace
	if len(n.trips) > 0 {
		limit += 3 * slices.Min(n.trips)
	}
	switch {
	case n.suspect:
		n.probeAfter(max(pause, recheckEvery), now, false)
	case n.probing:
		n.suspect = now.Sub(n.probed) > limit && now.Sub(n.heard) > limit
	case now.Sub(n.heard) >= pause:
		n.probeAfter(pause, now, false)
	}
	return n.suspect
}

// silence returns how long ago the node last replied to anything.
func (n *node) silence(now time.Time) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	return now.Sub(n.heard)
}

// replied notes that the node answered a call.
func (n *node) replied() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.heard = time.Now()
}

// measured notes how long a good reply took.
func (n *node) measured(took time.Duration) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.replies = append(n.replies[max(0, len(n.replies)-3):], took)
}

// distance returns the least time that the node has lately taken, if it has replied and is in good health.
func (n *node) distance() (_ time.Duration, known bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.suspect || len(n.replies) == 0 {
		return 0, false
	}
	return slices.Min(n.replies), true
}

// nextTurn returns the node with which a call begins: the next that is neither far nor slow.
func (c *Client) nextTurn(now time.Time) int {
	nearest, fewest := time.Hour, int64(math.MaxInt32)
	for _, n := range c.nodes {
		if d, known := n.distance(); known {
			nearest = min(nearest, d)
		}
	}
	far := func(n *node) bool { d, _ := n.distance(); return d > 2*nearest+farBy }
	for _, n := range c.nodes {
		if _, known := n.distance(); known && !far(n) && !n.slow(fewest) {
			fewest = min(fewest, n.flying.Load())
		}
	}
	turn := func() int { return int(c.turn.Add(1) % uint64(len(c.nodes))) }
	i := turn()
	for range c.nodes {
		n := c.nodes[i]
		if far(n) {
			n.mu.Lock()
			n.probeAfter(remeasureEvery, now, false)
			n.mu.Unlock()
		} else if !n.slow(fewest) {
			break
		}
		i = turn()
	}
	return i
}

// failed notes that the node could not be reached, or could not serve.
func (n *node) failed() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.suspect, n.probed = true, time.Now()
	n.retry = later(n.retry, n.probed.Add(scatter(stayAway)))
}

// outrun notes that another node, asked later, answered first. A node that is merely slow says that
// it is ready, so each time a quiet producer stays away for longer.
func (n *node) outrun(now time.Time) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if now.Sub(n.outrunAt) > 2*stayAway<<maxOutruns {
		n.outruns = 0
	}
	n.suspect, n.retry = true, now.Add(scatter(stayAway<<n.outruns))
	n.outruns, n.outrunAt = min(n.outruns+1, maxOutruns), now
}

// served notes that the node has served a quiet producer, which now stays with it.
func (n *node) served() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.suspect = false
}

// probeAfter starts a probe if the last began at least pause ago. n.mu is held.
func (n *node) probeAfter(pause time.Duration, now time.Time, producing bool) {
	if n.probing || now.Sub(n.probed) < pause {
		return
	}
	n.probing, n.probed = true, now
	go n.probe(now, producing)
}

func (n *node) probe(began time.Time, producing bool) {
	ctx, cancel := context.WithTimeout(n.client.life, probeTimeout)
	defer cancel()
	resp, err := n.client.send(ctx, n, &request{method: http.MethodGet, target: "/v1/ready", producing: producing})
	if err == nil {
		_, err = io.Copy(io.Discard, io.LimitReader(resp.Body, maxErrorBytes))
		resp.Body.Close()
	}
	if err == nil {
		n.measured(time.Since(began))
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
