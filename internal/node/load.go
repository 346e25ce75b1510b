package node

import (
	"math"
	"os"
	"sync/atomic"
	"time"

	"github.com/shirou/gopsutil/v4/process"

	"github.com/lacuna-archive/lacuna/internal/base/priority"
	"github.com/lacuna-archive/lacuna/internal/base/sleep"
)

// loadPeriod is the time over which a node's use of its cores is averaged.
const loadPeriod = 10 * time.Second

// measureLoad keeps n.load at the share of the node's cores that its process used in the last loadPeriod.
func (n *Node) measureLoad() error {
	self := process.Process{Pid: int32(os.Getpid())}
	for running := true; running; running = sleep.For(n.ctx, loadPeriod) == nil {
		// The figure is of one core, since the last call. Where the system gives none, status shows no load.
		if percent, err := self.Percent(0); err == nil {
			n.load.Store(int64(percent) / int64(n.cfg.Cores))
		}
	}
	return nil
}

// The load that a node tells its peers is read every tellLoadEvery. It fades by toldHalfLife, which is longer than the time
// between heartbeats, or the peers would all overshoot together.
const tellLoadEvery, toldHalfLife = 500 * time.Millisecond, 3 * time.Second

// toldLoad is the load by which peers share questions out; see journal/even-load.md. It is the mean of the process's time, which
// has all kinds of work, and of the time that questions' tasks have lasted, which grows if the host or the disk is slow.
type toldLoad struct {
	tasks atomic.Int64
	share float64 // of the cores
}

// add takes in a period in which so much time was used on each core. A period that ends late counts as busy, since
// the process was frozen or starved, and its peers would flood it if it then seemed idle.
func (l *toldLoad) add(period, used time.Duration) {
	share := float64(used) / float64(period)
	if period > 2*tellLoadEvery {
		share = max(share, 1)
	}
	l.share = share + (l.share-share)*math.Exp2(-float64(period)/float64(toldHalfLife))
}

// noteWork takes in a task of a question.
func (n *Node) noteWork(asker string, took time.Duration) {
	n.told.tasks.Add(int64(took))
	n.ledger.Worked(asker, took)
}

// tellLoad keeps the peers informed. A node begins as a busy one, since its caches are cold.
func (n *Node) tellLoad() error {
	used := func() time.Duration {
		processor, _ := priority.ProcessClock()
		return (processor + time.Duration(n.told.tasks.Load())) / time.Duration(2*n.cfg.Cores)
	}
	n.told.share = 1
	for began, before := time.Now(), used(); ; {
		n.transport.SayLoad(n.told.share)
		if sleep.Poll(n.ctx, tellLoadEvery) != nil {
			return nil
		}
		now, after := time.Now(), used()
		n.told.add(now.Sub(began), after-before)
		began, before = now, after
	}
}
