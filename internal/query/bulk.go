package query

import (
	"context"
	"sync/atomic"
	"time"
)

const (
	// askedFor is how long after its share of a question a node expects more.
	askedFor = 2 * time.Second
	// longestRest is more than a page's work. One that took longer has waited, and so has rested already.
	longestRest = 50 * time.Millisecond
	// mostTurnWait keeps a page that hangs at a slow replica from stopping all other bulk reads.
	mostTurnWait = 5 * time.Second
)

// bulkPace holds a node's bulk reads to half a core while questions are being asked. A low priority is not enough:
// the cores that they take when idle still share caches, memory and the garbage collector with the others.
type bulkPace struct {
	turn  chan struct{}
	asked atomic.Pointer[time.Time]
}

func newBulkPace() *bulkPace { return &bulkPace{turn: make(chan struct{}, 1)} }

// question notes that the node has a share of one.
func (p *bulkPace) question() { p.asked.Store(new(time.Now())) }

// await returns when a page may be fetched. Call done once it has been. The next page then waits as long again.
func (p *bulkPace) await(ctx context.Context) (done func()) {
	if asked := p.asked.Load(); asked == nil || time.Since(*asked) > askedFor {
		return func() {}
	}
	ctx, cancel := context.WithTimeout(ctx, mostTurnWait)
	defer cancel()
	select {
	case p.turn <- struct{}{}:
	case <-ctx.Done():
		return func() {}
	}
	began := time.Now()
	return func() { time.AfterFunc(min(time.Since(began), longestRest), func() { <-p.turn }) }
}
