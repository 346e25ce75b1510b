package ingest

import (
	"context"
	"sync"
	"time"
)

// beatEvery is the most that a write waits for the rest of a crowd. A crowd brings over two in that time.
const beatEvery = 20 * time.Millisecond

type unhurriedKey struct{}

// Unhurried marks the context of a write whose sender makes few. Holding that back for a moment delays no other.
func Unhurried(ctx context.Context) context.Context {
	return context.WithValue(ctx, unhurriedKey{}, true)
}

// beat sends the small writes of a crowd off together. It goes by the wall clock, so those that other nodes
// have taken reach a replica at the same moment, and share its syncs too.
type beat struct {
	// send dispatches some jobs, and finishes each.
	send func([]*job)

	mu        sync.Mutex
	gathering []*job
	// gap is a moving average of the time between writes, of which the latest came at last.
	gap  time.Duration
	last time.Time
}

// takes keeps a job for the next beat, if there is a crowd.
func (b *beat) takes(j *job) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	now := time.Now()
	if since := now.Sub(b.last); since > 4*beatEvery {
		b.gap = beatEvery
	} else {
		b.gap += (since - b.gap) / 8
	}
	b.last = now
	if b.gap >= beatEvery/2 {
		return false
	}
	b.gathering = append(b.gathering, j)
	if len(b.gathering) == 1 {
		time.AfterFunc(beatEvery-time.Duration(now.UnixNano())%beatEvery, b.release)
	}
	return true
}

func (b *beat) release() {
	b.mu.Lock()
	jobs := b.gathering
	b.gathering = nil
	b.mu.Unlock()
	b.send(jobs)
}
