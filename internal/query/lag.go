package query

import (
	"math"
	"time"
)

// In a large cluster a node's own requests are too small a part of another's work to show how busy that is, and
// every wide question waits for the slowest of its homes. So each node notes by how much the others lag behind
// the first to answer the same question, and passes some of a lagging home's shards to their second warm replica.

const (
	// lagHalfLife lets a node that is no longer asked, or no longer late, have its shards back.
	lagHalfLife = 4 * time.Second
	// lagReplies is about how many replies a lag is the mean of.
	lagReplies = 3
)

func (l *nodeLoad) lagAt(now time.Time) time.Duration {
	return time.Duration(float64(l.lag) * math.Exp2(-float64(now.Sub(l.lagged))/float64(lagHalfLife)))
}

// noteLag takes in how long after the first request of a wide question the one to a node has ended.
func (r *router) noteLag(node string, lag time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	l, now := r.load(node), time.Now()
	before := l.lagAt(now)
	l.lag, l.lagged = before+(lag-before)/lagReplies, now
}

func (r *router) lag(node string) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	if l := r.nodes[node]; l != nil && l.lag > 0 {
		return l.lagAt(time.Now())
	}
	return 0
}

// relieves tells whether a shard should go to its second warm replica, given the lags of its home and of that.
// The further they are apart, the more shards go, up to half. All nodes send the same shards first, so that few
// are cached twice.
func relieves(shard int, home, second time.Duration) bool {
	_, order := math.Modf(float64(shard) * math.Phi) // evenly spread, whatever the stride of a home's shards
	return float64(home-second-homePatience) > 2*order*float64(home)
}
