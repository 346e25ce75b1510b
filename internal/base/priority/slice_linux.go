package priority

import (
	"time"

	"golang.org/x/sys/unix"
)

// promptSlice is the time slice of ordinary threads. From Linux 6.12 on, a thread that wakes takes the core at once from one with a
// longer slice. Otherwise it waits until that slice is over, for some 3 ms, however low the other's priority is.
const promptSlice = 400 * time.Microsecond

// setSlice gives the calling thread a policy and a time slice, or with 0 the system's. It leaves alone a thread that was given some
// other policy than the normal one. If the system refuses or knows no slices, waking threads merely wait longer.
func setSlice(policy uint32, slice time.Duration) {
	now, err := unix.SchedGetAttr(0, 0)
	if err == nil && now.Policy == unix.SCHED_NORMAL {
		_ = unix.SchedSetAttr(0, &unix.SchedAttr{Policy: policy, Nice: now.Nice, Runtime: uint64(slice)}, 0)
	}
}
