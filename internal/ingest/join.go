package ingest

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// smallWrite is the greatest cost of a write that is joined with others. Two hours of one machine fit.
	smallWrite = 4096
	// joinedShare divides what such a write takes of its lane's window. It spends much of its turn
	// gathering, and the more that gather, the less each costs.
	joinedShare = 4
	// aloneUpTo is how many small writes may be on their way before the next ones are joined.
	aloneUpTo = 4
	// A write waits for company for at most half the time that origins lately take, within these limits.
	// So the busier the nodes are, the fewer messages they get.
	leastJoinWait, mostJoinWait = 10 * time.Millisecond, 60 * time.Millisecond
	// joinGap without a new write ends the wait: those who wait may be all the writers that there are.
	joinGap = 3 * time.Millisecond
)

// joiner sends a lane's small writes off together, so that they share calls to origins, frames between
// replicas and syncs. Those then follow time, and not the number of agents.
//
// While few writes are on their way, each goes at once. Otherwise they gather until those are done and
// no more are coming, or until the wait is over. Each keeps its own shard writes, so it has its own batch in the
// replica, its own verdicts, and its own failure.
type joiner struct {
	// send dispatches some jobs, and finishes each.
	send func([]*job)
	// usual is the lane's moving average of origins' time to reply.
	usual *atomic.Int64
	// beat takes the writes of a crowd instead.
	beat beat

	mu        sync.Mutex
	underWay  int
	gathering []*job
	// first and last are when the oldest and the newest of gathering came.
	first, last time.Time
	timer       *time.Timer
}

// save returns when the writes have their verdicts, and tells when they were sent off.
func (j *joiner) save(ctx context.Context, writes []shardWrite) (sent time.Time, err error) {
	done := make(chan error, 1)
	own := &job{writes: writes, finish: func(err error) { done <- err }}
	if ctx.Value(unhurriedKey{}) == nil || !j.beat.takes(own) {
		j.gather(own)
	}
	select {
	case err := <-done:
		return own.sent, err
	case <-ctx.Done(): // the others go on, and so does this one: nothing was promised
		return time.Time{}, shardUnavailable(writes[0].shard, "the sender has left")
	}
}

func (j *joiner) gather(own *job) {
	finish := own.finish
	own.finish = func(err error) {
		j.finished()
		finish(err)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.last, j.gathering = time.Now(), append(j.gathering, own)
	if len(j.gathering) > 1 {
		return
	}
	j.first = j.last
	if j.underWay < aloneUpTo {
		j.release()
	} else {
		j.review()
	}
}

func (j *joiner) finished() {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.underWay--; j.underWay == 0 {
		j.review()
	}
}

// review releases what has gathered if that is due, and otherwise sets the timer. j.mu is held.
func (j *joiner) review() {
	if len(j.gathering) == 0 {
		return
	}
	longest := min(max(time.Duration(j.usual.Load())/2, leastJoinWait), mostJoinWait)
	wait := time.Until(j.first.Add(longest))
	if j.underWay == 0 {
		wait = min(wait, time.Until(j.last.Add(joinGap)))
	}
	switch {
	case wait <= 0:
		j.release()
	case j.timer != nil:
		j.timer.Reset(wait)
	default:
		j.timer = time.AfterFunc(wait, func() {
			j.mu.Lock()
			defer j.mu.Unlock()
			j.review()
		})
	}
}

func (j *joiner) release() {
	j.underWay += len(j.gathering)
	go j.send(j.gathering)
	j.gathering = nil
}
