package raftgroup

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/raft"
)

// Raft sends its heartbeats without touching the disk, so a leader whose disk hangs would keep the
// lead and commit nothing. Such a node therefore stops speaking as the leader, and the others elect one.

const (
	// writePatience is how long a write may take, and bytesPerSecond how slowly a large one may go on top.
	writePatience  = 2 * time.Second
	bytesPerSecond = 1 << 20
)

var errStalled = errors.New("this node's disk has not finished a write for seconds, so it gives up the lead")

// writeTimer times writes that come one at a time.
type writeTimer struct {
	deadline atomic.Pointer[time.Time] // of the write that is under way
	last     time.Duration
}

// time runs a write. It may take twice as long as the last one, so that where every disk is slow,
// one of them can still lead.
func (w *writeTimer) time(bytes int, write func() error) error {
	began := time.Now()
	w.deadline.Store(new(began.Add(max(writePatience, 2*w.last) + time.Duration(bytes)*time.Second/bytesPerSecond)))
	defer w.deadline.Store(nil)
	err := write()
	w.last = time.Since(began)
	return err
}

func (w *writeTimer) overdue() bool { return w.overdueBy(0) }

func (w *writeTimer) overdueBy(d time.Duration) bool {
	deadline := w.deadline.Load()
	return deadline != nil && time.Since(*deadline) > d
}

// stalled tells whether a write to Raft's log, or of a committed change to the ledger, is overdue.
func (g *Group) stalled() bool { return g.logWrites.overdue() || g.machine.writes.overdue() }

// voteTimer times the writes of terms and votes, which a heartbeat may make beside Raft's main loop.
type voteTimer struct {
	mu sync.Mutex
	writeTimer
}

// Hangs tells whether such a write, or one of a term or vote, has been overdue for some time.
func (g *Group) Hangs(d time.Duration) bool {
	return g.logWrites.overdueBy(d) || g.machine.writes.overdueBy(d) || g.voteWrites.overdueBy(d)
}

// timedLog is a log store whose appends are timed.
type timedLog struct {
	*logStore
	writes *writeTimer
}

func (l timedLog) StoreLogs(entries []*raft.Log) error {
	bytes := 0
	for _, entry := range entries {
		bytes += len(entry.Data)
	}
	return l.writes.time(bytes, func() error { return l.logStore.StoreLogs(entries) })
}
