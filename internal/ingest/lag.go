package ingest

import (
	"sync"
	"time"
)

const (
	// Backlog waits while replication lags by more than maxLag, because lag is what a query's barrier
	// waits for. It waits no longer than lagWait, so that slow or frozen peers slow backlog down but do
	// not stop it. What then piles up in the gate gets 429 there.
	maxLag  = 100 * time.Millisecond
	lagWait = 150 * time.Millisecond
	// For the slower of a shard's two peers, backlog pauses only once in pauseEvery times its lag, or lagWait if that
	// is more. That lets a sound one catch up, and a sick one, which cannot, costs little. It pulls what it missed
	// later.
	pauseEvery = 3
	// maxOwed bounds the backlog that is saved on only two disks in this way, as forwardedBytes counts
	// it: about 50 million readings. The count begins again once no peer has lagged for levelAfter.
	maxOwed    = 2 << 30
	levelAfter = 10 * time.Second
)

// lagBrake holds backlog back while peers lag.
type lagBrake struct {
	mu sync.Mutex
	// paused is when the last pause for a slower peer began, and lagged when one was last seen to lag.
	paused, lagged time.Time
	owed           int64
}

// await returns when some bytes of backlog may be written.
func (b *lagBrake) await(r Replica, bytes int64) {
	for deadline := time.Now().Add(lagWait); b.holds(r, bytes, deadline); {
		time.Sleep(watchEvery)
	}
}

func (b *lagBrake) holds(r Replica, bytes int64, deadline time.Time) bool {
	quicker, slower := r.Lags()
	if slower <= maxLag {
		return false
	}
	now := time.Now()
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.lagged) > levelAfter {
		b.owed = 0
	}
	if b.lagged = now; now.Sub(b.paused) >= pauseEvery*max(slower, lagWait) {
		b.paused = now
	}
	if now.Before(deadline) && (quicker > maxLag || b.owed > maxOwed || now.Sub(b.paused) < lagWait) {
		return true
	}
	b.owed += bytes
	return false
}
