package client

import (
	"fmt"
	"time"
)

const (
	// A producer's request gets stuckAfter, and the time that its body takes on the slowest of links. A backlog
	// gets longer: nodes hold it back, and live readings pass it.
	stuckAfter, backlogStuckAfter = 10 * time.Second, 90 * time.Second
	slowestByteTime               = time.Second / 8000
)

// leaveIfStuck gives up a producer's attempt whose connection may have died without a word, which probes on
// other connections cannot show. Each attempt that is given up doubles the next one's time, so a slow node is served in the end.
func (k *call) leaveIfStuck(i int, now time.Time) {
	a, since := &k.attempts[i], k.attempts[i].began
	if !k.req.producing || k.req.once || a.stuck != nil {
		return
	}
	if k.quiet {
		k.client.home.mu.Lock()
		l := *a.link
		k.client.home.mu.Unlock()
		if since = l.since; l.connecting || l.queued {
			return
		}
	}
	limit := stuckAfter
	if k.req.paced && !k.req.prompt {
		limit = backlogStuckAfter
	}
	limit = (limit + time.Duration(len(k.req.body))*slowestByteTime) << min(a.timeouts, 4)
	if now.Sub(since) > limit {
		a.stuck = fmt.Errorf("a request to %s has had no reply for %v", k.client.nodes[i].base, limit.Round(time.Second))
		a.timeouts++
		a.cancel()
		k.client.http.CloseIdleConnections() // whatever killed one connection has probably killed the others
	}
}
