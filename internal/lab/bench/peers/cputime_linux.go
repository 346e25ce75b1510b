package peers

import (
	"time"

	"golang.org/x/sys/unix"
)

// processorTime returns what some processes have used, by the scheduler's own clocks. The ticks of /proc are longer than a small query.
func processorTime(pids []int) (total time.Duration) {
	const schedulerClock = 2
	for _, pid := range pids {
		var used unix.Timespec
		_ = unix.ClockGettime(int32(^pid<<3|schedulerClock), &used) // fails only if the process is gone, which its queries show
		total += time.Duration(used.Nano())
	}
	return total
}
