package node

import (
	"os"
	"time"

	"github.com/shirou/gopsutil/v4/process"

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
